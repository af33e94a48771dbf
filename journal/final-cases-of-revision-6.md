# The regression cases on solver revision 6

An independent tester (a model), who wrote none of the code, ran the cases of `../shared/cases` on `9505b1a3`, with `run-cases --jobs 5 --timeout 400` and `GOMAXPROCS=4`.
Two sets ran at once on 32 shared cores. The load average reached 175 in the first run, beside CI, and was about 25 to 50 in the second. The second run repeated each case that had not held, once.

| set | first run | second run | held in either |
|---|--:|--:|--:|
| round 5 | 129 of 133 | 3 of 4 | 132 |
| round 3 | 151 of 164 | 0 of 13 | 151; one more in a third run, with a longer timeout |
| round 5, `--control` | 132 of 133 | 0 of 1 | 132 |
| round 3, `--control` | 160 of 164 | not run | 160 |

Three results are regressions from the release `43e9737f`. All three show on `9cb19daf` too. None is fixed, and each is now among the known issues.

## Cases that do not hold

The earlier builds ran once each, with their own simulators.

| case | both runs | `9cb19daf` | `43e9737f` | verdict |
|---|---|---|---|---|
| `known-49-loss-at-both-taps-leaves-no-gap` | A call in a loss of 5 MiB or 5,000 datagrams leaves a `complete` answer without a gap or `possible_loss`. | same | holds | **Regression**, issue `5.7`. Bisected to `2cd4cfa1`. By reading, `listUnprovenLoss` takes any later message to the callee as proof, although so large a jump counts as a new connection. |
| `known-19-offline-query-slow-under-wide-skew` | 54 and 48 s; 124 and 121 CPU s | 49 s; 131 CPU s | 22 s; 62 CPU s | Issue `superlinear-queries`, and a **regression** to twice the processor time. Not bisected. |
| `known-stopped-agent-taints-other-traces`, `--control` | 11 of 26 answers are partial. | 9 of 26 | holds, 0 of 26 | **Regression**, issue `stopped-agents`. The replay drops about 3 s before each host's first packet, and answers up to 6.2 s later name that [hole](bug-hole-passes-for-start-of-capture.md). Exchanging the simulators changes nothing. The earlier builds ran a copy of the script that also prints `missing`. |
| `known-stopped-agent-taints-other-traces` | 19 of 20 answers are partial. | 18 of 20 | 18 of 20 | Issue `stopped-agents`. While its control fails, a fix for stopped agents alone may not make it hold. |
| `known-04-failure-storm-collapses-cluster` | 46 and 84 of 120 queries are refused. | 101 | 99 | Issue `10.5`. The counts depend on the machine's load, and do not rank the builds. |
| `known-06-fresh-queries-refused-under-skew` | 41 and 14 of 120 queries are refused. | 112 | 49 | Issue `10.5`, likewise. |
| `known-52-wrong-outcome-at-decoder-limits` | A late reply is `unanswered`. | fails | fails | Issue `long-calls`. |
| `engine-corrupt-datagram-fails-query` | Exit status 3 | fails | fails | It demands `complete`, but a datagram that differs between the taps makes the answer partial. `TestDatagramThatDiffersBetweenTheTapsIsOneMessage` |
| `operator-cluster-of-two-does-not-recover` | The set-up fails, also in the control. | same | same | It demands the automatic recovery that was [removed](catalog-data-loss.md). `TestClusterOfTwoTakesBackItsDisk`, `TestOneOfTwoVotersContinuesOnlyAfterARecovery` |
| `query-search-complete-before-stopped-finding` | The set-up fails, also in the control. | same | same | It demands `complete` 24 s after the stop. A copy that waits longer holds: partial after 45 s, and complete with the finding after 55 s. `TestScanNamesTheUnflushedRangeThatDecidesASilence` |
| `engine-unmodeled-step-under-another-component` | The set-up fails. | same | same | It needs its seed's earlier workload, and holds with the simulator of `0770c182`. `TestSenderOfAnUnmodeledStepHasReceivedItsParent` |
| `history-lost-reply-depends-on-distant-time` | The set-up fails, also in the control. | same | same | Likewise, and holds with that simulator. Nearest test: `TestSearchForLateDatagramsDoesNotReachDistantExpiredTime` |
| `query-trace-ids-across-model-publication` | The set-up fails, also in the control. | same | same | Likewise, and holds with that simulator. No test of the same promise was identified. |
| `query-search-cause-of-refused-connection` | The set-up fails. | same | same | Likewise, and holds with that simulator. No test of the same promise was identified. |
| `review-expired-imports-slow-watermarks` | Timeout after 400 s, with no refusal until then | not run | not run | The script states that it takes 7 to 10 minutes. A third run, with `--timeout 600` on a quieter machine, held in 354 s. `TestListReadableIsLinearInTheExpiredImports` |

## Cases that held only in the second run

Each failed in its set-up while CI ran.

| case | first run |
|---|---|
| `connectors-grpc-idle-watch-is-unanswered` | Two calls exceeded their deadline, instead of one. |
| `connectors-lost-reply-with-failure-value-blames-caller` | The script did not count its six refusals. |
| `connectors-grpc-replay-exhausts-collector-memory` | 462 calls were sent, of the 1,200 that it needs. |

## Not run

- Any commit after `9505b1a3`, among them `b60b2e1a` and `b61705b3`.
- A second run of the four failed controls of round 3, and those controls on the earlier builds.
- The web cases and the inputs of `field2`, which `run-cases` does not run, and the scripts in `tests/cases`.
- The tests that the table names. They were found by their names.
