protocols:
  - name: stream
    codec: binary
    transport: tcp
    ports: ["7000", "7010-7019"]
    byte_order: big
    magic: {offset: 0, hex: "4b4d"}
    header_size: 10
    header: &header
      length: {offset: 2, size: 2}
      type: {offset: 4, size: 1}
      source: {offset: 5, size: 1}
      destination: {offset: 6, size: 1}
      call_id: {offset: 7, size: 2}
      sequence: {offset: 9, size: 1}
    messages: &messages
      - id: 1
        name: Report
        kind: event
        fields:
          - {name: level, offset: 10, size: 2, signed: true}
          - {name: state, offset: 12, size: 1, bits: {offset: 4, size: 3}, values: {5: Jammed}, failure_values: [Jammed]}
          - {name: label, offset: 13, size: 6, string: true}
      - {id: 20, name: Ask, kind: call}
      - {id: 21, name: Answer, kind: reply}
  - {name: no-magic, codec: binary, transport: tcp, ports: ["7001"], byte_order: big, header_size: 10, header: *header, messages: *messages}
  - {name: datagram, codec: binary, transport: udp, ports: ["7002"], byte_order: big, header_size: 10, header: *header, messages: *messages}
  - name: unframed-datagram
    codec: binary
    transport: udp
    ports: ["7003"]
    byte_order: big
    header_size: 10
    header: {type: {offset: 4, size: 1}, source: {offset: 5, size: 1}, destination: {offset: 6, size: 1}, call_id: {offset: 7, size: 2}, sequence: {offset: 7, size: 2}}
    messages: *messages
  - name: http
    codec: http1
    transport: tcp
    ports: ["80"]
    messages:
      - {name: Get, kind: call, path: "/{item}"}
      - {name: Ok, kind: reply, status: ["200"], fields: [{name: item, header: Item}]}
  - name: rasta
    codec: rasta
    transport: udp
    ports: ["8888"]
    check_code: A
    safety_code_size: 0
    type_byte_order: little
    messages:
      - {id: 1, name: Command, kind: call, fields: [{name: position, offset: 43, size: 1}]}
      - {id: 2, name: Status, kind: reply}
      - {id: 3, name: PositionStatus, kind: reply, fields: [{name: position, offset: 43, size: 1}]}
      - {id: 4, name: PositionFailure, kind: reply, failure: true, fields: [{name: position, offset: 43, size: 1}]}
      # The low byte of route is the padding of the receiver's name.
      - {id: 5, name: RouteCommand, kind: call, fields: [{name: route, offset: 42, size: 2}]}
      - {id: 6, name: RouteStatus, kind: reply, fields: [{name: route, offset: 42, size: 2}]}
      - {id: 7, name: RouteFailure, kind: reply, failure: true, fields: [{name: route, offset: 42, size: 2}]}
  - name: json
    codec: http1
    transport: tcp
    ports: ["81"]
    messages:
      - name: Post
        kind: call
        fields: [{name: route, json: /route}, {name: stop, json: /stops/1/x~1y}, {name: ok, json: /ok, failure_values: ["false"]}]
      - {name: Result, kind: reply, status: ["200"], fields: [{name: ok, json: /ok, failure_values: ["false"]}]}
  - {name: opaque, codec: opaque, transport: tcp, ports: ["6379"], messages: [{name: Request, kind: call}, {name: Response, kind: reply}]}
  - {name: grpc, codec: grpc, transport: tcp, ports: ["9000"], proto_files: [store.proto]}
