handlers:
  - class: Gateway
    trigger: SetRoute
    steps:
      - call:
          to: Timetable
          message: CheckTrain
          timeout_ms: 100
          cases:
            - {when: NotFound, steps: [{reply: NotFound}, {return: true}]}
            - {when: timeout, steps: [{choice: [[{reply: GatewayTimeout}], [{reply: BadGateway}]]}, {return: true}]}
      - call:
          to: RouteManager
          message: SetRoute
          timeout_ms: 400
          cases:
            - {when: Conflict, steps: [{reply: Conflict}, {return: true}]}
            - {when: Unavailable, steps: [{reply: Unavailable}, {return: true}]}
            - {when: timeout, steps: [{reply: GatewayTimeout}, {return: true}]}
      - reply: Ok
  - class: Gateway
    trigger: ReleaseRoute
    steps:
      - call: {to: RouteManager, message: ReleaseRoute, timeout_ms: 400, cases: [{when: timeout, steps: [{reply: GatewayTimeout}, {return: true}]}]}
      - reply: Ok
  - class: Gateway
    trigger: ShowRoute
    steps:
      - call:
          to: RouteManager
          message: ShowRoute
          timeout_ms: 400
          cases:
            - {when: Unavailable, steps: [{reply: Unavailable}, {return: true}]}
            - {when: timeout, steps: [{reply: GatewayTimeout}, {return: true}]}
      - reply: Ok
  - class: Timetable
    trigger: CheckTrain
    steps:
      - choice: [[{reply: Ok}], [{reply: NotFound}], [{return: true}]]
  - class: RouteManager
    trigger: SetRoute
    steps:
      - call: {to: RouteCache, message: LookUpRoute, cases: [{when: RouteMissing, steps: [{reply: Unavailable}, {return: true}]}]}
      - call: {to: LockTable, message: Reserve, cases: [{when: RouteHeld, steps: [{reply: Conflict}, {return: true}]}]}
      - parallel:
          - [{call: {to: PointDriver, message: ThrowPoint, fanout: all}}]
          - [{call: {to: FieldController, message: CheckSection, timeout_ms: 60}}]
      - choice:
          - [{reply: Ok}, {send: {to: Journal, message: Audit}}]
          - [{call: {to: LockTable, message: Release}}, {reply: Unavailable}]
  - class: RouteManager
    trigger: ReleaseRoute
    steps:
      - call: {to: LockTable, message: Release}
      - reply: Ok
      - send: {to: Journal, message: Audit}
  - class: RouteManager
    trigger: ShowRoute
    steps:
      - call: {to: RouteCache, message: LookUpRoute, cases: [{when: RouteMissing, steps: [{reply: Unavailable}, {return: true}]}]}
      - reply: Ok
  - class: RouteCache
    trigger: LookUpRoute
    steps:
      - choice:
          - [{reply: RouteData}, {return: true}]    # a hit, or a follower of a read that succeeds
          - [{reply: RouteMissing}, {return: true}] # a follower of a read that fails
          - []
      - call:
          to: Store
          message: ReadRow
          timeout_ms: 25
          cases:
            - {when: ServerError, steps: [{reply: RouteMissing}, {return: true}]}
            - when: timeout
              steps:
                - call:
                    to: Store
                    message: ReadRow
                    timeout_ms: 25
                    cases:
                      - {when: ServerError, steps: [{reply: RouteMissing}, {return: true}]}
                      - {when: timeout, steps: [{reply: RouteMissing}, {return: true}]}
      - reply: RouteData
  - {class: LockTable, trigger: Reserve, steps: [{choice: [[{reply: Reserved}], [{reply: RouteHeld}]]}]}
  - {class: LockTable, trigger: Release, steps: [{reply: Released}]}
  - {class: Journal, trigger: Audit, steps: [{choice: [[], [{call: {to: Store, message: AppendBatch, timeout_ms: 200}}]]}]}
  - {class: Journal, trigger: "timer:flush", steps: [{choice: [[], [{call: {to: Store, message: AppendBatch, timeout_ms: 200}}]]}]}
  - class: PointDriver
    trigger: ThrowPoint
    steps:
      - choice: [[], [{reply: BreakerOpen}, {return: true}]]
      - call:
          to: FieldController
          message: MovePoint
          timeout_ms: 100
          cases:
            - {when: ServerError, steps: [{reply: ThrowFailed}, {return: true}]}
            - {when: timeout, steps: [{reply: ThrowFailed}, {return: true}]}
      - reply: Thrown
  - {class: Store, trigger: ReadRow, steps: [{choice: [[{reply: Ok}], [{reply: ServerError}]]}]}
  - {class: Store, trigger: AppendBatch, steps: [{reply: Ok}]}
  - class: FieldController
    trigger: MovePoint
    steps:
      - choice: [[], [{return: true}]]
      - call: {to: PointMachine, message: Drive, cases: [{when: Obstructed, steps: [{reply: ServerError}, {return: true}]}]}
      - reply: Ok
  - {class: FieldController, trigger: CheckSection, steps: [{choice: [[{reply: Ok}], [{reply: Conflict}]]}]}
  - {class: PointMachine, trigger: Drive, steps: [{choice: [[{reply: Driven}], [{reply: Obstructed}]]}]}
