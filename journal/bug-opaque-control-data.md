# `opaque` confused messages with tickets and with the end of a session (bugs 13.3 and 13.4)

Found by an independent tester (a model) of the connectors, with libpq, Redis, nginx, Node.js and Go.

| Case | How it showed | Cause |
|---|---|---|
| `connectors-postgresql-tls-close-is-failure` | Each of 40 orderly closes was a failed call, and the server an incident. | Terminate and the alert are one burst of 51 bytes, and the limit of 32 included the records' overhead. |
| `connectors-opaque-last-short-request-absent` | An answered `GET` was absent in 40 of 40 traces. | Any short burst before a close was dropped, answered or not. |
| `connectors-tls-equal-replies-taken-for-tickets` | The first two responses vanished. | Any two records of one size were tickets. |
| `connectors-tls-resumed-ticket-hides-hang` | 7 or 8 of 8 hung calls had a reply. | A single record never was one. |
| `connectors-tls-missed-reply-is-unanswered` | 10 of 10 missed responses were a certain `unanswered`. | The tickets, the hole and the alert were one burst, so the hole was not reported. |

## The end of a session

`announcesClose` measures the content, and requires that the client's FIN acknowledges nothing after the command. That was the case's suggestion, and my first version.
It left 1 and 2 of 40 PostgreSQL closes `aborted` in two runs. My wrong guess was that a client always closes before the server reacts: on one machine, the woken server runs first, and its alert or FIN precedes the client's by up to 4 ms.
So a prompt alert of the server counts too, since one that dies sends none. Without TLS, its prompt FIN counts only after a command of at most 6 bytes, which has no argument. After a longer one the call is `aborted`.

## Tickets

`opaque/tickets.go` reads what the clear part of the handshake shows:

| Evidence | Reading |
|---|---|
| A record follows the server's Finished in its own flight, as with Go. | That was the ticket, and no more follow. |
| The ServerHello has `pre_shared_key`. | The first record is a ticket. |
| The first record acknowledges no request. | It is a ticket. |
| Two records have one size, and no request was sent in reaction to the first. | Both are tickets. |
| None of these, and the client neither closes at once after a sole record nor calls again within 1 s. | It is the reply, marked as unfinished, so the call has both outcomes unless its run resumes. |

The two tickets may acknowledge different bytes, since the request can arrive between them. Requiring equal numbers, as the case suggests, gave the study eight wrong causes.
A tile whose replay starts within the handshake, or at a possible ticket, now demands the earlier tiles. A burst of tickets ends at a hole.

The study proposed to split all records before forming bursts. That was not built: a condensed tile lacks most record headers, and only the edges of a connection have control data.

## Tests

`TestOpaqueTellsControlDataFromMessages` has 14 conversations, each with a tile boundary at every packet of its start and at both taps; 11 fail without the fix.
`TestLaterCaptureOfARealClientGivesTheSameOutcomesOrADoubt` has recordings of the four real clients. Before the fix they had, for calls and replies, 40 and 40 of 80 (Redis), 160 and 122 of 120 (PostgreSQL),
14 and 11 of 14 (Node.js), and 78 replies for 72 (nginx). The five cases hold, with their controls.
One of five runs of the control of `resumed-ticket`, at a load average of 70, had one wrong cause at 0.5. Its call was rightly `unanswered`, and the capture was not kept.

## What remains

Multiplexing within an opaque connection is not detected, so calls to a hung server that follow each other within 5 ms are one. Two splits were considered and not built: at writes of equal size, and after 5 ms of short writes.
Each would turn a healthy upload in small writes into many calls, and at 200 calls a second the second splits few. A server that sends one ticket after a full handshake gives its first call the ticket's time.
