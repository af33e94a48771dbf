hosts:
  - {name: front, addresses: ["198.51.100.2"]}
  - {name: core, addresses: ["198.51.100.3"]}
  - {name: data, addresses: ["198.51.100.4"]}
  - {name: east, addresses: ["198.51.100.5"]}
  - {name: west, addresses: ["198.51.100.6"]}
  - {name: office, addresses: ["198.51.100.1"], captured: false}
components:
  - {id: 1, name: desk, class: Desk, host: office, peers: [gateway]}
  - {id: 2, name: gateway, class: Gateway, host: front, ports: [8080], peers: [timetable, route-manager]}
  - {id: 3, name: timetable, class: Timetable, host: front, ports: [8081], peers: []}
  - id: 4
    name: route-manager
    class: RouteManager
    host: core
    ports: [8082]
    peers: [route-cache, lock-table, journal, driver-east, driver-west, field-east]
  - {id: 5, name: route-cache, class: RouteCache, host: core, peers: [store]}
  - {id: 6, name: lock-table, class: LockTable, host: core, peers: []}
  - {id: 7, name: journal, class: Journal, host: core, peers: [store]}
  - {id: 8, name: driver-east, class: PointDriver, host: core, peers: [field-east]}
  - {id: 9, name: driver-west, class: PointDriver, host: core, peers: [field-west]}
  - {id: 10, name: store, class: Store, host: data, ports: [8083], peers: []}
  - {id: 11, name: field-east, class: FieldController, host: east, ports: [8084], peers: [machine-east]}
  - {id: 12, name: machine-east, class: PointMachine, host: east, peers: []}
  - {id: 13, name: field-west, class: FieldController, host: west, ports: [8084], peers: [machine-west]}
  - {id: 14, name: machine-west, class: PointMachine, host: west, peers: []}
