protocols:
  - name: bus
    codec: binary
    transport: tcp
    ports: ["7000"]
    byte_order: big
    magic: {offset: 0, hex: "4b4d"}
    header_size: 16
    header:
      length: {offset: 2, size: 2}
      type: {offset: 4, size: 2}
      source: {offset: 6, size: 2}
      destination: {offset: 8, size: 2}
      call_id: {offset: 12, size: 4}
    messages:
      - {id: 1, name: SetRoute, kind: call, fields: [{name: route, offset: 16, size: 8}]}
      - {id: 2, name: RouteSet, kind: reply}
      - {id: 3, name: RouteRefused, kind: reply, failure: true, fields: [{name: reason, offset: 16, size: 1, values: {3: Locked}}]}
  - name: http
    codec: http1
    transport: tcp
    ports: ["8080"]
    messages:
      - {name: GetTrain, kind: call, method: GET, path: "/trains/{train}"}
      - {name: Ok, kind: reply, status: ["200"]}
      - {name: NotFound, kind: reply, status: ["404"], failure: true}
      - {name: ServerError, kind: reply, status: ["500-599"], failure: true}
  - name: administration
    codec: http1
    transport: tcp
    ports: ["9090"]
    messages:
      - {name: Administer, kind: call, method: GET, path: "/trains/7"}
      - {name: Administered, kind: reply, status: ["200"]}
