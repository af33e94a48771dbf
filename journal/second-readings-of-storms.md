# Second readings of the tests since `c668fca4`

Each changed test and checker was compared with its old form. Old overload tests were run against the new admission.

| test | change | verdict | reason |
|---|---|---|---|
| OverloadRefusesNoQueryAtItsTimeout | deleted | restored with mark 10.5 | Not fixed: 12 of 12 queries time out, as before. Slow reads saturate no core |
| Tenfold overload, flood | shorter; more slow results allowed | restored | They pass |
| Queue refusals, LargeQueriesDelayNoSmallOne | deleted | restored | They pass |
| QueriesThatCanFinishAreAnsweredBesideTimeouts | deleted | restored | It passes on one core |
| Refusals after over 1 s | none to 60 of 240 | restored with mark 10.5 | 10 take up to 4.7 s; see [admission.md](admission.md#restored-tests) |
| QueriesThatAwaitOneStall | 5 and 8 s to 2 and 5 s, at a lower rate | restored | Only 59 and 16 of 60 were answered; fixed |
| SlowFreshQueryIsAnsweredUnderLaterWatermarks | deleted | restored | A lone query with a hung read timed out instead of restarting; fixed |
| Thrashing cost, demotion, shortfall, restart times | deleted | justified | Deleted code; no load now grows costlier with concurrency |
| Fault checker, `wrong-missing` | equal range to any overlap | narrowed | Bounds may differ only if another host's absent range is named |
| Fault checker, reduced answers | skipped most checks | partly restored; **weaker** | Model version and named ranges are checked again. Bytes and deletions are not |
| Scorer, unexpanded steps | accepted in any partial answer | narrowed | They need `not_searched` or `CauseOnly` |
| Oracle, `isEndUnproved` | any refusal excuses two outcomes | narrowed | Only a lost refusal gives identical captures |
| Oracle, `mayAwaitMissedReply` | any tap loss excuses `pending_handshake` of any host | narrowed | The caller's tap must lack that host's refusal. `unresponsive` is justified by identical captures |
| MarshallingKeepsConnections | buffer not overwritten | justified | Aliasing is documented; the one caller never reuses the buffer |
| PromisesHoldUnderSeededFaults | seeds draw other faults | as strict | The old three schedules also pass |
| CalibrationUnderAborts, 8811 | three ceilings dropped | restored | They pass |
| ExchangeThatItsCallerMissed | window 1 s shorter | restored | The old rows pass |
| Wrapping datagrams, restarted sender | expected failure to `partial` | justified | Identical captures |
| Cut captures, 9.4 | real files | justified | The rule needs the host's traffic |
| Marks 4.3, 5.7, 7.3, `lost-heartbeats` | moved | stricter | The old inputs pass |
| Other new marks | added | as strict | They cover only new assertions |
| `knownMisses`, packet loss, late copies, presolver | marks removed, limits tightened | stricter | No floor fell |
| Unexplained failed call, reflected codec | other expectation | justified | New behaviour; the confidence bound stays |
| BenchmarkGroupOfAStorm | symptoms joined by block | smaller input | Its times are not comparable with earlier ones |
| Simulator, fixtures, ported fakes | options, signatures | as strict | No default workload is easier |
