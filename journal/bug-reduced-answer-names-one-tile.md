# A reduced answer named too little time

Found by independent testers (models) in two runs under faults; there is no script.

**Symptom.** An answer that was reduced to its causes lacked packets up to 104 ms outside its `not_searched` ranges.

**Cause.** `nameOmissions` named the tile of each unexpanded call's send time. The receiver's run continues after that tile, and its clock can differ.

**Fix.** It names the receiver from the send time to the model's longest activation, with 2 s of skew on either side. Ending at the reply was not built, since an event has none and a run can continue after it.
As for any other missing tap, the hosts that the receiver calls in turn are not named.

**Test.** `TestOverloadedCollectorStatesTheCauseAndNamesWhatItOmits` now compares each omitted packet of the receiver with the ranges, and failed on two. **Cost.** None.

**The checker of the fault schedules** still expected the one tile, so it reported 36 to 64 `wrong-missing` violations in each run that had reduced answers. Its own test builds those answers from the checker's ranges, and so could not notice.
It now requires the range above, which contains the earlier one.
