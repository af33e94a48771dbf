protocols:
  - {name: grpc, codec: grpc, transport: tcp, ports: ["9001"], proto_files: [rail.proto]}
