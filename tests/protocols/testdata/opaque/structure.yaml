resources:
  - name: route-lock
    kind: lock
    class: Planner
    key: route
    acquire: [SetRoute]
    release: [ReleaseRoute]
    conflict: [{message: SetRoute, outcome: Conflict}]
