hosts:
  - {name: office, addresses: ["127.0.1.1"], captured: false}
  - {name: front, addresses: ["127.0.1.2"]}
  - {name: back-1, addresses: ["127.0.1.3"]}
components:
  - {id: 1, name: client, class: Client, host: office, peers: [nginx]}
  - {id: 2, name: nginx, class: Proxy, host: front, ports: [8080], peers: [timetable]}
  - {id: 3, name: timetable, class: Timetable, host: back-1, ports: [8082], peers: []}
