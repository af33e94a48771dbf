# Hidden, false and doubled connection attempts (bugs 6.3, 6.5)

Found by independent testers (models) of the agent, the engine, field inputs and the clients.

| How it showed | Cause | Fix |
|---|---|---|
| One drop in a dumpcap file hid all its connection timeouts | Any drop near the first SYN left the attempt without an outcome, and without a step | A repeated SYN proves that the caller had no answer. A single SYN beside a drop makes the tile `not_understood` |
| A `connect()` of 130 s was two failed calls | The previous SYN was searched for 17 s | It is searched as far as any retransmission, 125 s |
| A SYN repeated after 3 s, or after an RST, gave a failure beside the successful call | The outcome was decided after 1.25 s, or at the first RST | It is decided after 4 s, or 0.6 s after the last RST |
| A failed TCP Fast Open was `aborted`, or two calls | The payload of the SYN counted as an established connection | It counts only if the attempt succeeds |

- **Tests.** `TestRepeatedSYNIsATimeoutDespiteDrops`, and the cases of `TestFailedConnectionsBecomeEventsAtBothTaps`.
- **Cost.** A timeout is final 4 s after its SYN, and a refusal 0.6 s after its RST.
