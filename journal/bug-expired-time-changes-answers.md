# Expired or distant time changed complete answers (5.1)

**Found by** independent testers (models) of storage, history and queries.

**How it showed.** Once the time after a hold had expired, answered calls were `unanswered` at confidence 1. Once earlier time had expired, a
refusal was shown under another train's request, and `--field` found nothing. A lost reply lay 13.8 s after its call with long captures and 0.58 s
after it with short ones. Every answer was `complete`.

**Cause.** The engine knew two kinds of absent coverage, transient and final, and treated all final time beyond 350 ms like time that was never
captured: it ended a search and was not named. Expired time is final too. `listMissing` also dropped distant `not_understood` time, and a selection
named nothing for a reply without a call. The search for a lost reply passed over the first hole for a spare one at any distance.

**Fix.**
- `Missing.IsUnreadable` (transient or expired) replaces "transient" in every dependency of `observe`. The transient paths were already tested against the
  whole captures, so expired time now has the same guarantee, also at a peer.
- `not_understood` time is named if it ends the search for a reply, or lies before a reply without a captured call.
- `--field` names the time that may hold the call of a reply. `--failures` names time that was never captured if that leaves a call undecided; it was
  `complete` without the call.
- A spare hole takes precedence over the first only within 1.5 s of it.

**Tests.** `TestRemovedRangeIsNamedOrIrrelevant` is the seeded property test; on 170a731 it fails for `long-activations`. A first version with windows
spread evenly over the capture passed on 170a731, so it now puts them 1 to 9 s from the removed range. Scripted packets: `TestCallIsNotUnansweredIfItsReplyMayLieInMissingTime`,
`TestFieldFilterNamesTheTimeThatMayHoldTheCall`, `TestRunBesideAReplyToAnExpiredCallIsPartial` and `TestLostReplyLiesInTheFirstHole`.

**A regression.** With this fix and that of late datagrams, the case `partition-delayed-proposal-undoes-later-change` got a partial answer 2 s inside a hold without a margin.
`readBoundaryHoles` searched 1 s back for copies in repaired tiles, and the repair of each searched 1 s further. It now reads the same tiles as the decoder (`readContext`;
`TestSearchForLateDatagramsDoesNotReachDistantExpiredTime`).

**Cost.** More answers beside expired time are partial. The search for an earlier transmission reaches 125 s back on an idle connection, so the default
margin of a hold is 3 minutes instead of 1. A trace on such a connection can be partial in an older hold: its first transmission may really lie in the expired time. A `--failures` window with a call that is still open when the capture files end is partial.

**Left.** Time that was never captured still ends the search for a distant call without making the *other* runs of that tile partial, as documented.
Naming it would make a host's whole tile partial for each reply to a call from before the capture.
