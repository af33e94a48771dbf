protocols:
  - name: web
    codec: http1
    transport: tcp
    ports: ["8080"]
    messages:
      - name: SetRoute
        kind: call
        path: /set
        fields: [{name: route, json: /route}, {name: train, json: /train/number}]
      - {name: ReleaseRoute, kind: call, path: /release, fields: [{name: route, json: /route}]}
      - {name: Ok, kind: reply, status: ["200"]}
      - {name: Conflict, kind: reply, status: ["409"], failure: true}
      - {name: Unavailable, kind: reply, status: ["503"], failure: true}
  - name: cache
    codec: opaque
    transport: tcp
    ports: ["6379"]
    messages: [{name: CacheRequest, kind: call}, {name: CacheResponse, kind: reply}]
  - name: database
    codec: opaque
    transport: tcp
    ports: ["5432"]
    messages: [{name: Query, kind: call}, {name: Rows, kind: reply}]
  - name: tls
    codec: opaque
    transport: tcp
    ports: ["8443"]
    messages: [{name: Request, kind: call}, {name: Response, kind: reply}]
