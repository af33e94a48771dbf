protocols:
  - name: http
    codec: http1
    transport: tcp
    ports: ["8080-8084"]
    messages:
      - {name: SetRoute, kind: call, method: POST, path: "/routes/{route}/trains/{train}"}
      - {name: ReleaseRoute, kind: call, method: DELETE, path: "/routes/{route}/trains/{train}"}
      - {name: ShowRoute, kind: call, method: GET, path: "/routes/{route}"}
      - {name: CheckTrain, kind: call, method: POST, path: "/checks/{train}"}
      - {name: ReadRow, kind: call, method: GET, path: "/rows/{route}"}
      - {name: AppendBatch, kind: call, method: POST, path: /batches}
      - {name: MovePoint, kind: call, method: POST, path: "/points/{point}"}
      - {name: CheckSection, kind: call, method: POST, path: "/sections/{section}"}
      - {name: Ok, kind: reply, status: ["200"]}
      - {name: NotFound, kind: reply, status: ["404"], failure: true, fields: [{name: reason, header: X-Reason}]}
      - {name: Conflict, kind: reply, status: ["409"], failure: true, fields: [{name: reason, header: X-Reason}]}
      - {name: ServerError, kind: reply, status: ["500"], failure: true, fields: [{name: reason, header: X-Reason}]}
      - {name: BadGateway, kind: reply, status: ["502"], failure: true, fields: [{name: reason, header: X-Reason}]}
      - {name: Unavailable, kind: reply, status: ["503"], failure: true, fields: [{name: reason, header: X-Reason}]}
      - {name: GatewayTimeout, kind: reply, status: ["504"], failure: true, fields: [{name: reason, header: X-Reason}]}
