# Wrong causes in outages, by class

**Problem.** The known issues `aborted-unsent-call` and `outage-targets`. Each wrong answer was classified by where its path leaves the true one, and each backlog was compared with the true
times of its writes. Figures are right causes of 100 failures, from `kilnsim simulate --hosts 12 --host-rate 1000 --queries 100`. `s` is the signalling and `r` a random application.

**Tuning seeds:** 101 to 103 of both applications, and 50001 of `host-reboot`, random, which shows the first issue.

## Aborted unsent calls

| change | `host-reboot` r 50001 | wrong hosts | wrong confident causes |
|---|--:|--:|--:|
| Before | 72 | 22 | 2 |
| The callers that a reset resumes wait in a queue of unknown length | 76 | 15 | 2 |
| An abort gives the reason field an unknown value; the first of two resets is the cause | 86 | 8 | 2 |
| Each connection to the peer can have aborted the call | 85 | 9 | 2 |
| Blocks are loaded after the lookahead, in which they can end | 87 | 7 | 0 |

Three wrong guesses preceded the reason for the confident errors, although each was a defect too.

## The order of a backlog

One write that the drafts lack shifts a third of the equal messages on average. With none lacking, 24 of 91 were still wrong: a floor of 2% on absent and on unknown writes lets
the many shifted alignments outweigh the one true one.

| change | workloads | before | after |
|---|---|--:|--:|
| Fit the rates of both errors to each backlog, with a discount on their counts | 3 of `link-interruption`: wrong pairs of 3,937 | 899 | 800 |
| Each packet that can cause a message and has no write is a candidate for one | `link-interruption` s 103; from spans | 86; 62 | 94; 64 |
| Square the odds of a drafted write; a retry that no rule has is a guess | the same | 94; 64 | 92; 65 |
| All three | `link-interruption` s 102; from spans | 97; 84 | 99; 94 |

An optional call without fields, beside equal ones, remains undecided.

A later step, on `link-interruption` r 102, had one backlog of 486 messages with five invented writes at its end. Classes that start with many absences keep them, so the five were placed among
the certain writes. Doubting the writes during the transmission, and starting the others at 0.998, took its wrong pairs from 401 to 229.

## Timeouts under a model from spans

Timeouts were revealed for a component and type, from about one second of captures, and never for a hidden call around a stuck one. Now the failures of each type and sender select one call of one handler,
by the spread of the wait from its start. A wait cannot vary much less than the hidden steps before the call.

| change | `host-death` r 101, r 102; s 103 | `hidden-hang` r 103 |
|---|---|--:|
| Before | 54, 60; 96 | 50 |
| Fit the failures of each kind; look ahead from a stuck call for its failure event; reports in timers | 52, 56 | 63 |
| One site for each handler; the floor on the spread; reports only in the handlers that fit | 57, 90 | 77 |
| Failure replies reveal timeouts too | 59, 93; 76 | 88 |
| Of concurrent calls, one whose captured calls have shown the wait goes first | 60; 96 | |

| further change | workload | before | after |
|---|---|--:|--:|
| The unexplained rest of a fanout is a symptom of a blocked flow | `host-death` s 102, spans | 95 | 99 |
| Measured together: timeouts before the first solution; a burst of failures reveals none; an undelivered datagram reply can expire; a bounded scan of the backlog | `host-reboot` r 103, spans: causes; CPU seconds | 71; 36 | 84; 9 |
| The same | `field-links` r 102, spans | 40 | 47 |
| A quiet host looks back twice as far (with the former) | `field-links` s 102, of 68 | 59 | 62 |
| Measured together: the block of another flow explains a lost reply; an answered call pays for its expiry | `flapping` s 103, `field-links` s 103 from spans: wrong hosts | 4, 17 | 2, 13 |
| An unpaired write gets a block whose backlog has such messages | `link-interruption` s 101: wrong hosts | 7 | 0 |
| The failure after a timeout dates an unsent call (with the first attempt below) | `link-interruption` r 103 | 90 | 96 |
| A failed call goes before a refused event; two events share a refused connection; no confident hidden guess beside a failed connection | `failover` r 9837, 8 hosts: causes of 200; wrong confident ones | 184; 5 | 194; 0 |

## Not kept

| attempt | result |
|---|---|
| A run whose trigger arrives in a burst may start after a queue of unknown length | At most 2 more causes in three workloads with an overload. The drafts still leave 509 messages of that tile unexplained. |
| A hidden failure that propagates another has any reason code | No change in the case that suggested it (`visible-hang` r 104, spans). |
| A call that stays overdue may expire before its callee's usual duration | 72 and 72 in that workload. |

## What remains of `outage-targets`

| class | example |
|---|---|
| The overload after a recovery: hundreds of requests queue for 50 ms, and their equal calls have only their order | 13 of 100 in `link-interruption` s 101, which fell from 91 to 87 during this work. It needs an alignment of a component's queue like that of a backlog. |
| Writes of timers and optional writes without fields shift a backlog | 11 in `link-interruption` r 105 |
| An unsent call without a key has two dead receivers, or nested calls start together | 7 and 21 in `host-death` r 101, spans. The captures are equal. |
| A datagram that its sender's slow link loses names the receiver | 7 in `field-links` r 102. Not attempted. |
| Equal failure events after one reset are not ordered by their writes | 4 in `host-reboot` r 50001 |

Seeds 104 and 105, and 9837 of `failover`, were also tuned on.

## Later changes

| change | result |
|---|---|
| The timeouts of a run with an unsent message are no sign of a stall | `host-death` r 101: wrong hosts 20 to 15. Eight other workloads: causes 724 to 725, wrong hosts 32 to 30. |
| All failures count as trials of a chance wait | False timeouts in TestOwnFailureTakesNoSuccessfulCallOfAnEqualRequest: 159 to 0. |

The faulty host of `link-interruption` in TestAccuracyInOutages passed at e1ee7ec8 and is 79 of 80 again. The cause was not traced.

## Held-out seeds

At e1ee7ec8, on seeds from 31001. The run was stopped before it had eight seeds, and has no paired baseline. One of 1,038 confident causes was wrong.

| scenario | model | right causes, % | wrong hosts |
|---|---|---|---|
| `host-death` r | structure | 75, 73, 99, 95 | 34, 35, 0, 4 |
| `host-death` r | spans | 65, 36, 73, 83 | 37, 58, 0, 10 |
| `host-death` s | spans | 85, 99, 96 | 12, 1, 0 |
| `host-reboot` r | structure | 88, 76, 75 | 19, 27, 8 |
| `link-interruption` s | structure | 91, 85, 78 | 0, 2, 0 |
| `link-interruption` s | spans | 76, 74, 66 | 9, 4, 1 |
| `link-interruption` r | structure | 88, 89, 78, 86 | 5, 6, 1, 4 |
| `link-interruption` r | spans | 69, 52, 52, 63 | 12, 46, 2, 7 |
| `hidden-hang` r | structure | 97, 98, 99, 98 | 0, 3, 1, 0 |
| `hidden-hang` r | spans | 79, 54, 34 | 1, 45, 5 |
| `field-links` s | structure | 93, 94, 91 | 4, 13, 3 |
| `field-links` r | structure | 61, 91, 60 | 21, 4, 7 |

## Unused seeds 52001 to 52008

The table of docs/accuracy.md is of `31844a8f`, before the bound on chains of unsent calls. Without that bound, random `link-interruption` and `flapping` of seed 52003 had not ended after ten minutes.
With it they take 13 and 15 s, and the first has a query that fails its own check. Against seeds 51001 to 51008 on `c668fca4`, host deaths and reboots are better, and random switches and slow dependencies 15 to 18 points worse.
That is the applications, and no regression: on the same seeds, `c668fca4` has 55.9 for switches (seven finished; now 59.4 on eight) and 75.8 for slow dependencies (now 76.1).

## Classes from the true writes of each backlog

Each backlog was compared with the simulator's writes, and each stated timeout with the true one. **Tuning seeds:** 70001 to 70007, and 52001 to 52004 from spans for the confident errors.
Each row is one change, measured against the state before it.

| class | change | workload | before | after |
|---|---|---|--:|--:|
| A backlog that crossed a tile boundary ended there: the next tile took its first part for new writes | A prompt payload does not synchronize the tracker | `link-interruption` s 70001: causes; right hosts | 90; 80 | 91; 93 |
| A write's receiver and fields are a function of its key, which the alignment did not know | Learn that function from the 2 s before the block, and during it | `link-interruption` s 70001, `flapping` s 70001, `switch-interruption` s 70001 | 91, 83, 91 | 99, 92, 94 |
| | | `link-interruption` s 70002 and 52004, spans | 68 to 71, 51 | 94, 82 |
| | | `field-links` s 70001, of 54 (with the first change) | 45 | 43 |
| An idle host passed for a paused process, so calls that were answered in 1 ms had timed out | A pause that no overdue call confirms gives a timeout 0.1 instead of 0.8 | `field-links` s 70001: causes of 54; false timeouts | 43; 21 | 47; 4 |
| The round trip of a slow link passed for a timeout | More late replies than failures refute a timeout that only failures show | `field-links` s 70003, spans: false timeouts | 153 | 136 |
| The last tile of a long run had not read the replies to its concurrent calls, and assumed their timeouts | Such a view is not complete, so the run is parsed again | `field-links` s 70003, s 70004, r 70006, spans: false timeouts | 136, 58, 47 | 8, 1, 2 |
| For the same reason that tile found no path | It reads the tiles in between if they hold at most about 4,000 events | `field-links` r 70002 of 100, s 70001 of 54 | 74, 47 | 83, 52 |
| Confident: of two concurrent calls with revealed timeouts, the retries of one were unsent | A revealed timeout on TCP does not order them | `link-interruption` s 52001, spans: wrong confident causes | 1 | 0 |
| Confident: the wait from a periodic timer's call to its alarm is known only modulo the period | At most 0.5 | `field-links` r 52004, spans: wrong confident causes | 4 | 0 |

A violation in `field-links` r 70007 had another cause. After a timeout a sender repeats only its first segment, and the decoder took the segment that followed the acknowledgement for a new message.

| not kept | result |
|---|---|
| Weigh candidate writes by whether the draft explains their trigger | 38% of those after an unexplained trigger near the end of a block are real, and under 2% of those in explained runs. One backlog of 164 messages became right, but the causes of eleven workloads did not rise. |
| No penalty for lacking a timeout in a run that succeeds (a wrong guess at the false timeouts) | No change. |

What remains is mostly undecidable by order alone: a backlog without fields in which timers or optional steps have written, an unsent call with two dead receivers and no key, and the overload after a recovery.
One of 7 confident causes of `flapping` r 52001 from spans exchanges two equal requests that are 90 µs apart (known issue 7.5).
In `host-death` r 71036, two causes at 0.995 name an unsent call where the hidden call around it timed out first. That call lies in a branch that the profile never took (0 of 240), with a shorter timeout than its profiled twin. The packets are equal.
In `outage-mix` s 71070, two at 0.998 name an unsent call to an instance on a silent host, where the request had called another instance on its own host, which hung at the same time. Neither call has a packet.
No fix was attempted for that one. Both are expected failures of `confident-outage-causes`.

**Unused seeds 72001 to 72008**, paired with `5f4e611e` (`--hosts 12 --host-rate 400 --queries 60`). Right causes in percent, with the range:

| workload | before | after |
|---|--:|--:|
| `link-interruption` s | 95.6 (87–100) | 96.7 (88–100) |
| `field-links` s | 93.3 (87–100) | 97.8 (90–100) |
| `link-interruption` r | 59.2 (20–90) | 59.4 (20–90) |
| `field-links` r | 49.2 (17–94) | 49.4 (17–96) |
| `flapping` r, spans (seven seeds; the eighth ended with an error before) | 46.0 (18–67) | 47.4 (20–68) |

Random applications hardly gain. Violations fell from 5 to 1. That one, of `field-links` r 72007, was fixed afterwards: an acknowledgement of the sender had ended the search for the first transmission.
