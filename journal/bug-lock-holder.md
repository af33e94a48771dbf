# 7.4: the stated holder had released its lock, and a shared lock had none

**Found by** independent testers (models), of the engine and of queries: `engine-wrong-lock-holder-when-key-field-renamed`, `query-lock-holder-under-other-field-name` and
`engine-shared-lock-holder-not-found`.

**How it showed.** `held_by` named, at 0.996, a request whose lock had been released, if the release and the next acquisition carried the key under another field name. With `opposing` and
`owner`, it had no target once the later of two owners had released the lock.

**Cause.** The search examined only events with the key under a name that the refused request used, and took the rest for absent. It also assumed one holder for each key.

**Fix** (`stitch/resource`).
- It examines every event that has the key in any field, as the lock index already did.
- The model's data flow tells which triggers can reach an acquisition without carrying its key. Their runs are examined too, up to 16 acquisitions with an unknown key. If the known holder was released, the
  latest of them is stated, with 0.5 divided by their number. If a release can be invisible as well, by such a trigger or a timer, the known holder has at most 0.5.
- Another owner's acquisition does not end a hold on a shared lock, and a released one does not end the search. Of several holders the latest is stated.

**Test.** `TestHolderWhoseRequestHasTheKeyInAnotherFieldOrNotAtAll` and `TestSharedLockIsHeldUntilEachOwnerReleasesIt` (`engine/stitch`) failed before. The three cases and their controls hold.

**Cost.** A search solves more runs where other fields often have the key's value. Lock indexes give unknown keys an id of their own, so the format of derived records changes.

**Left.** A profiled table from a wire field to the key is not used to name the key; such a holder has at most 0.5. Without `owner`, one release ends every hold of a key.

## Detailed rules: the search for a holder, as of `5f4e611e`

A holder is searched for on the lock's host and its component's declared hosts, backward to the last acquisition, for at most two hours or the lock's expiry, and up to a hole of 10 s in
the captures. Of several owners that share a lock, the latest is stated. On capture files the cost grows with the age of the lock. `missing` lists the holes between the two requests, which halve the confidence.
A request between them that every tap missed limits it to 0.98. A holder on another host has at most 0.9, and a `send_time` that is off by that host's skew.
It is also sought on each host on which the callers' taps show the component while it is silent for 500 ms. Of more than 4 such taps, or without their lock indexes, only the latest 512 host-seconds
are read, and unread silence limits the confidence to 0.98.
