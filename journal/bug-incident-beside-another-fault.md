# A fault beside another was no incident

Found by independent testers (models) of the pages (WEB4) and of known issues (`incident-grouping`, `incident-extent`).

Tuned on 56 workloads of 12 hosts and both applications, with 128 faults: seeds 1 and 2 of every outage scenario at 500 messages/s, and at 1,000 seeds 62001 to 62003 of `outage-mix` and 62001 of three others.
The first four changes below were measured together: 116 faults were named before and 120 after, with no false incident. The last column says which fault each one gained.

| cause | change | gain |
|---|---|---|
| A path fault took every timeout of its host's calls, also just after it had ended. | The callee's entry records a reply that it sent late on an unblocked flow. Another host's fault does not explain those. | WEB4, with 22 of its 34 requests |
| A hung component was absorbed as waiting, because its backlog met another fault once it resumed. | It must call into that fault in the first half of its silence. | 2 hosts, one of them under the wrong component |
| A slow one was absorbed although it recovered while its calls went on failing. | Those calls must not continue at half their rate. | 1 |
| A dead host and a link that failed 0.17 s apart were one incident. | Hosts are not joined if the capture of only one continues. | 2 more are exact |
| A component with under 10 refusals in a block had no symptoms, even if it refused every call. | They are kept if they are most of its work. | `TestRarelyCalledComponentThatFailsEveryCallIsAnIncident` |
| A total outage of under 3 s stayed open for 1.5 s. | One second without a success shows that it is total. | `TestShortFaultHasEndedOneSecondAfterItsLastFailure` |
| A request that met suspect A, then another fault, then suspect B of the first incident counted twice. | A symptom stores the last four suspects of its requests, not one. | 140 and 99 requests for a truth of 98 and 58 are now within 10% |

A caller that is no longer absorbed has `may_follow` and half the confidence, since a wait can still be the reason.

Keeping rare refusals at first broke `limits-wrong-coverage-and-incident-after-1000-holes`, whose timetable refuses its only call every 6 s for 110 minutes, and which expects no `failing` incident. That incident was arguably true. Such sparse
refusals now need an earlier success in the window (`TestSparseRefusalsWithoutAnEarlierSuccessAreNoIncident`). The cost: that fault of a rarely called component leaves the alert after 15 minutes. `7b392ee0` never listed it.

## What failed

- Counting a silence after a burst of unanswered calls towards the second that a fault must last. It was built for a component with 25 timeouts in 0.5 s whose callers then met other faults, and gained nothing: that one is hidden, so its host's messages are its successes.
- The symptoms of one blocked interval are joined, so their times are spread evenly. One hung component, whose calls precede and follow its hang, therefore stays absorbed.

## Counts

The ground truth counts the traces with a failure message, and counts one for each interruption of a flapping link. Counted once, and with the tolerated timeouts that an incident includes, the rest of the error has three causes:

- A request that meets two faults counts for both in the truth, while the captures often show only the first. That gives ratios down to 0.4.
- The branches of a request are joined only through runs that have a failure. Events that reach a hung component through healthy hosts count separately: 399 for 151. Joining them needs the runs of healthy messages on other hosts, and was not built.
- A hidden call that times out without a failure message is in no symptom.

The second is `TestRequestWhoseEventsMeetAFaultCountsOnce`, which is expected to fail. The first and third were inferred from the truth's counts, and not traced request by request.

## Tests and cost

`TestRelatedFaults` has five more cases, `TestReplyIsLateAtTheCalleeUnlessItsFlowHasQueuedIt` and `TestRequestKeepsTheSuspectsBeforeItsLastOne` are new, and two expected failures now pass.
An entry has a wait for each received call that it answered late by itself, and a symptom up to three more suspects and a flag. Neither size was measured.

## Unused seeds

Seeds 104001 to 104008 of the random application and 104001 and 104002 of the signalling one, in every outage scenario and `no-fault`: 12 hosts at 1,000 messages/s, 219 faults. Both programs read the same files.
"Now" has other changes of the engine too, and precedes the bound by the median in `bug-incidents-of-abandoned-calls.md`.

| | named | exact | false incidents | of those, at 0.9 or more | counts within 5%, of the exact | stated over true requests: 10%, median, 90% |
|---|--:|--:|--:|--:|--:|---|
| `7b392ee0` | 211 | 196 | 4 of 213 | 3 | 52 | 0.74, 1.02, 1.64 |
| now | 215 | 203 | 6 of 221 | 3 | 65 | 0.68, 1.01, 1.49 |

Each random seed has 95% to 100% named. The 98.2% misses the target of 99%, and the counts miss theirs by far. The two new false incidents have `may_follow`, at 0.49 and 0.50. The three confident ones are the same in both programs, all of seed 104008, and were not examined.
Of the incidents below 0.6, 6 of 9 are right; from 0.6 to 0.97, 20 of 20; from 0.97 to 0.99, 43 of 46; and above, 146 of 146. The confidence was not fitted to that.

Four of those workloads were at first wholly or partly `not_indexed`: the solver read blocks at the time 0, which made each entry's provenance invalid. They were measured again with that read removed.
