protocols:
  - name: http
    codec: http1
    transport: tcp
    ports: ["1-65535"]
    messages:
      - {name: Get, kind: call, method: GET, path: "/{path...}"}
      - {name: Head, kind: call, method: HEAD, path: "/{path...}"}
      - {name: Post, kind: call, method: POST, path: "/{path...}"}
      - {name: Ok, kind: reply, status: [200], fields: [{name: length, header: content-length}]}
      - {name: NoContent, kind: reply, status: [204]}
      - {name: NotModified, kind: reply, status: [304]}
      - {name: NotFound, kind: reply, status: [404], failure: true}
