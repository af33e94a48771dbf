hosts:
  - {name: office, addresses: ["127.0.1.1"], captured: false}
  - {name: front, addresses: ["127.0.1.2"]}
  - {name: back-1, addresses: ["127.0.1.3"]}
  - {name: back-2, addresses: ["127.0.1.4"]}
components:
  - {id: 1, name: client, class: Client, host: office, peers: [nginx]}
  - {id: 2, name: nginx, class: Proxy, host: front, ports: [8080], peers: [planner]}
  - {id: 3, name: planner, class: Planner, host: front, ports: [8081], peers: [timetable, fleet]}
  - {id: 4, name: timetable, class: Timetable, host: back-1, ports: [8082], peers: []}
  - {id: 5, name: fleet, class: Fleet, host: back-2, ports: [8083], peers: []}
