# A healthy caller on a host without a tap was a confident incident

Case `followup-caller-without-tap-is-failing`, found by an independent tester (a model) of incidents. While `printer-1` was paused, its callers on two hosts with `captured: false` were `failing` at 0.98, without `may_follow`.
`mayFollow` took a host's calls for unseen only if it had a missing range, and a host without a tap has none. The release had the same gap, but its rate threshold hid these incidents at ordinary rates.

| option | verdict |
|---|---|
| Count a host without a tap as missing in `mayAwaitUnseenCall` | Not built. It halves the confidence of every stalled database without a tap, which `TestSilenceOfAHostWhoseCaptureIsMissingIsUncertain` forbids. |
| Let its fault follow the faults that the model lets it call (`mayMeetByUnseenCall`) | Chosen. The callers have `may_follow` and 0.491, and the printer has 0.991. The control has only the printer, at 0.992. One run each. |

Of two faults with unseen calls, only the later one could follow the other. A caller whose first symptom precedes that of its callee without a tap would then have stayed confident, so the order now decides only if each can call the other.

`TestHostWithoutTapMayFollowOnlyFaultsThatItCanCall` has five rows. Three fail without the fix: a failing caller, a silent one, and one whose callee has no tap either. Its first draft gave the site no replies, so no refusal was an incident.
No seed was tuned on and no format changes. The processor time was not measured: the new code runs only for pairs of incidents.

What remains, from reading the code: if a callee without a tap has only callers without a tap, its fault is no incident, and theirs have nothing to follow and keep their confidence.
