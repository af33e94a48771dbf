# RaSTA statuses got the wrong command, or none

**Found by** independent testers (models) of the clients and of the core; two were leads of the bug list.

| How it showed | Cause | Fix |
|---|---|---|
| The statuses of two open commands were swapped, at confidence 1. | The latest open command always won. | Equal fields decide. Otherwise commands that were open together and are all answered get their statuses in order, at a confidence of 0.8. |
| An unsolicited status answered a command that had been superseded. | The age of the wrong command was tested. | A command is superseded when the next one is sent. |
| With the fast copy of a command missed, its status was an `unknown` event and the command `unanswered`. | Telegrams were ordered by capture time. | They are ordered by their sequence and confirmation numbers, and a reply is sought up to 2 s before its call. |
| A status that only the slow channel delivered had a false gap. | It was recovered from the sender's tap. | It is not, unless the host confirmed exactly that PDU before its slow copy. |
| A failure status whose command was missed lost its type. | Only its description as an event was used. | It is a reply without a call, which proves a lost one if there is a hole. |
| A missed retransmission request or response doubled or discarded telegrams. | Both were required. | Any PDU that confirms the request follows the response, and a retransmitted PDU repeats an unconfirmed one with its bytes. |

First-in-first-out alone was rejected: one unanswered command would shift every later status, and a tile's result would depend on its whole past.

**Tests.** `TestStatusesOfOpenCommands`, `TestStatusAnswersACommandOfWhichTheTapHasOnlyTheSlowCopy` and `TestRetransmissionNeedsNeitherOfItsControlPDUs`.
`TestStatusAnswersOnlyAConfirmedCommand` expected a status without a command to be an untyped event, which was the bug. It now expects a typed reply
without a call, and still checks which status has the command.

**Cost.** A tile with a status reads 2 s before its command. One with several open commands waits for the next 2 s. The flags of an event in a delta changed.
