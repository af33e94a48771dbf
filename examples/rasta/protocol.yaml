# EULYNX SCI telegrams for points (SCI-P) and light signals (SCI-LS) over RaSTA.
protocols:
  - name: sci
    codec: rasta
    transport: udp
    ports: ["8888-8889"]
    check_code: A
    safety_code_size: 8
    type_byte_order: little
    messages:
      - {id: 0x24, name: CheckVersion, kind: call}
      - id: 0x25
        name: VersionResult
        kind: reply
        fields: [{name: result, offset: 43, size: 1, values: {1: Mismatch, 2: Match}, failure_values: [Mismatch]}]
      - {id: 0x21, name: RequestInitialisation, kind: call}
      - {id: 0x22, name: InitialisationStarted, kind: reply}
      - {id: 0x23, name: InitialisationEnded, kind: event}

      - sci_protocol: 0x40
        id: 0x01
        name: MovePoint
        kind: call
        fields: [{name: position, offset: 43, size: 1, values: {1: Right, 2: Left}}]
      # The first status after a command is its reply. Any other is the event with the same id.
      - sci_protocol: 0x40
        id: 0x0B
        name: MoveAccepted
        kind: reply
        fields: &position
          - name: position
            offset: 43
            size: 1
            values: {1: Right, 2: Left, 3: NoEndPosition, 4: Trailed}
            failure_values: [Trailed]
      - {sci_protocol: 0x40, id: 0x0B, name: PointPosition, kind: event, fields: *position}
      - {sci_protocol: 0x40, id: 0x0C, name: MovementFailed, kind: event, failure: true}

      - sci_protocol: 0x30
        id: 0x01
        name: IndicateAspect
        kind: call
        fields: &aspect [{name: aspect, offset: 43, size: 1, values: {1: Stop, 4: Proceed, 255: Dark}}]
      - {sci_protocol: 0x30, id: 0x03, name: AspectIndicated, kind: reply, fields: *aspect}
      - {sci_protocol: 0x30, id: 0x03, name: SignalAspect, kind: event, fields: *aspect}
