protocols:
  - name: services
    codec: grpc
    transport: tcp
    ports: ["9000-9009"]
    proto_files: [routes.proto]
