# A wrapped sequence number beside missing time fails the query

**Found by** an independent tester (a model) of the core; also in `170a731`.

**How it showed.** While one host was unflushed, a window query over a busy UDP flow ended in an internal error.

**Cause.** The final check took two one-sided steps with one sequence number for the two ends of one message, unless gaps explained both. A missing range is no gap, and the number had wrapped.

**Fix.** `unpairedSighting.mayEqual` requires the same type and fields, and accepts a missing range of the peer as the reason for an absent end. Two ends within one tile's length are still a violation.

**Test.** `TestWrappedSequenceNumbersBesideMissingRangesAreSeparateMessages` ended in the error before the fix. The tester's script and its control pass.

## The wrong join

**How it showed.** That test had fewer traces than messages: a receiver's message whose copy lay in the missing time was joined to the sender's older one with that number.

**Cause.** A lookup took the nearest readable datagram, also with other fields, although missing time could hold a better one. If both true copies were missing, the two lookups confirmed each other.

**Fix.** `query/wrapped.go` rejects a datagram with other fields if the tap lacks time within the skew, and one with equal fields if the tap lacks nearer time and that datagram
evidently repeats often enough. The answer names that time. The stitcher does not join two ends that both rejected their match.

**Test.** The first test now counts its traces. `TestSkewedDatagramsBesideMissingRangesJoinOnlyTheirOwnCopies` failed before too.

**Cost.** A datagram with a corrupt field, under a skew above 20 ms and within 2 s of missing time, is two steps of a partial answer.
**Left.** Wholly equal datagrams that are under 250 ms apart at the two taps are still joined by time.

## Equal datagrams under skew (known issue 5.5)

`TestEqualDatagramsWithAWrappingSequenceAreJoinedUnderSkew` sends 1,000 equal datagrams whose number wraps after 1,024 ms, to a clock that is 900 ms ahead. In a second situation that clock is 124 ms behind,
1,256 are sent, the network loses the first 256, and the sender's tap misses the last 256. A model generated both, and the captures of both hosts were identical. The first situation needs less loss and so is
more probable, but only the ends of the flow show that. IP identifications, where a sender sets them, could tell the two apart; they are not decoded, and that was not tried.
