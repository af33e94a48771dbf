# An overloaded search called captured time `not_captured`

Case: `limits-overloaded-search-names-captured-time-not-captured`. Found by an independent tester (a model) of the system's limits.

**Symptom.** A search that started just before its deadline had no finding, and named its whole window as never captured.

**Cause.** No collector's progress arrived in time, so no host had an extent. `listUncaptured` asked only the hosts with an extent, and defaulted to `not_captured`.

**Fix.** A search whose deadline has passed after it gathered the extents gets 503. `listUncaptured` asks every captured host of the model, so the final reason comes from a read, and a read that the deadline ends gives `not_indexed`.
An error from `GetExtents` for too few responses was not built: with one collector down a search must still work, and the reads already tell `unavailable` from `not_captured`.
The metric of open incidents keeps its last value after such a failure, so that an overload resolves no alert.

**Test.** `TestUnknownExtentsDenyNoCapture`. **Cost.** For time that no host has captured, one more listing for each host without an extent.
