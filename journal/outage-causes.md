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
