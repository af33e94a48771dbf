# A close after a half-close made the caller the cause, at confidence 1

Found by an independent tester (a model) of the clients and connectors: `tests/cases/clients-half-closed-abort-blames-caller`. A gateway half-closes after each request, and the server closes one in ten after 2 ms without a reply.

## Cause

A close within 5 ms of a half-close may answer a cancellation, so no abort is decoded, and the call has the candidates `unanswered` and `aborted`. The solver sees only an open call with a stated timeout of 300 ms.
It cannot derive a failure after 3 ms from that, and the candidate `aborted` did not enter the confidence of the cause.

## Options

| Option | Result |
|---|---|
| Decode an abort | Not built. A caller that cancels and fails by itself gives the same packets, and nginx would be blamed (`pairing-and-idle-holes.md`). |
| Learn from the caller's other connections that it always half-closes | Not built. It would settle the case, but a connection is decoded alone. |
| State both causes | Chosen. A failure that follows a call with the candidate `aborted` has the confidence 0.5, and that call as its other candidate, as after an opaque reply. |

## Test

`TestFailureAfterAPromptCloseOfAHalfClosedCallHasBothCauses` had 0.9998 and no candidate without the fix. The case holds, with its control; its six causes went from 1 to 0.5. The first candidate is still the caller.
