protocols:
  - {name: opaque, codec: opaque, transport: tcp, ports: ["9001"], messages: [{name: Request, kind: call}, {name: Response, kind: reply}]}
