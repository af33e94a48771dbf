# A voter with two addresses never became ready (regressions of the fixes of 3.1 and 3.4)

**Found by** an independent tester (a model) of the catalog's fixes.

**How it showed.** (1) All collectors restarted with DNS names in `--advertise` instead of IP addresses, and never elected a leader. (2) A voter that returned from
a temporary address to its first one stayed `not_ready` for as long as the leader's process led.

**Cause.** (1) Votes were refused to a candidate at another address than the recorded one, as long as that responded. (2) The address book kept the temporary address for good,
and was refreshed only without a majority.

**Fix.** (1) A candidate is accepted if the same process responds at both addresses. (2) The book holds only voters whose move the log has not recorded, and is refreshed every 2 s while it has one.

**Tests.** `TestVoterMayBeACandidateAtASecondAddressButItsCopyMayNot`, `TestVoterIsFoundAtItsRecordedAddressAgain`.

**Cost.** Two probes for each vote request from an unrecorded address.
