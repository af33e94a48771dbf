hosts:
  - {name: office, addresses: ["127.0.2.1"], captured: false}
  - {name: front, addresses: ["127.0.2.2"]}
  - {name: data, addresses: ["127.0.2.3"]}
  - {name: core, addresses: ["127.0.2.4"]}
  - {name: east, addresses: ["127.0.2.5"]}
  - {name: west, addresses: ["127.0.2.6"]}
components:
  - {id: 1, name: desk, class: Desk, host: office, peers: [gateway]}
  - {id: 2, name: gateway, class: Gateway, host: front, ports: [9000], peers: [timetable, interlocking]}
  - {id: 3, name: timetable, class: Timetable, host: data, ports: [9001], peers: []}
  - {id: 4, name: interlocking, class: Interlocking, host: core, ports: [9002], peers: [locks, points-east, points-west]}
  - {id: 5, name: locks, class: Locks, host: core, ports: [9003], peers: []}
  - {id: 6, name: points-east, class: Points, host: east, ports: [9004], peers: []}
  - {id: 7, name: points-west, class: Points, host: west, ports: [9004], peers: []}
