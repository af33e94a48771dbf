protocols:
  - name: http
    codec: http1
    transport: tcp
    ports: ["8080-8083"]
    messages:
      - {name: GetTrain, kind: call, method: GET, path: "/trains/{train}"}
      - {name: PlanJourney, kind: call, method: GET, path: "/plans/{train}"}
      - {name: FindTimetable, kind: call, method: GET, path: /timetable, fields: [{name: train, query: train}]}
      - {name: ReserveVehicle, kind: call, method: POST, path: /reservations, fields: [{name: train, header: X-Train}]}
      - {name: Ok, kind: reply, status: ["200"]}
      - {name: ServerError, kind: reply, status: ["500-599"], failure: true}
