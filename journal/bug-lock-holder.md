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
