# A component's name is its SCI name. A host lists the address of each redundant channel.
hosts:
  - {name: interlocking, addresses: ["192.0.2.20", "192.0.2.148"]}
  - {name: controller, addresses: ["192.0.2.10", "192.0.2.138"]}
components:
  - {id: 1, name: IXL01, class: Interlocking, host: interlocking, peers: [W17, S04]}
  - {id: 2, name: W17, class: Point, host: controller, peers: [IXL01]}
  - {id: 3, name: S04, class: Signal, host: controller, peers: [IXL01]}
