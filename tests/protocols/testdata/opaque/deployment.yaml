hosts:
  - {name: office, addresses: ["127.0.1.1"], captured: false}
  - {name: front, addresses: ["127.0.1.2"]}
  - {name: back-1, addresses: ["127.0.1.3"]}
  - {name: database, addresses: ["127.0.1.4"], captured: false}
  - {name: back-2, addresses: ["127.0.1.5"]}
components:
  - {id: 1, name: client, class: Client, host: office, peers: [planner]}
  - {id: 2, name: planner, class: Planner, host: front, ports: [8080], peers: [redis, postgres, nginx]}
  - {id: 3, name: redis, class: Redis, host: back-1, ports: [6379], peers: []}
  - {id: 4, name: postgres, class: Postgres, host: database, ports: [5432], peers: []}
  - {id: 5, name: nginx, class: Nginx, host: back-2, ports: [8443], peers: []}
