# Live answers stayed partial for 40 s after a reply that every tap missed

**Found by** a model, from two cases whose set-up often failed: `history-publish-rewrites-past-search` and `partition-spooled-time-reported-as-lost`. It is a regression of the fix of 5.2.

**How it showed.** Under ordinary tap loss, a search or a `--failures` query named the agent's watermark for about 40 s. 170a731 took 5 to 8 s.

**Cause.** Only a lost reply of an observation shortened the search. A call gets none if its hole follows over 500 ms later, or if an earlier hole went to calls
that were merely slow. The storm workload has 1 to 4 such calls in 30 s, and every finding whose run holds one waits for it.

**Fix.** `isReplySent` (`observe/replyproof.go`) ends the search once the connection shows that the reply was sent: by order on HTTP, and by counting bytes on `binary`. It first tries after 2 s,
and then at 1.5 times the previous age, so the result does not depend on when it is computed. 170a731's rule, any hole with a spare reply, was not restored: a stalled call takes the hole of an older one.
In 120 s of `storm` (12 hosts, seed 7), about 30 calls waited; 2 still do. Comparing sums of bytes, and not numbers of replies, left 8.

No dependency of a search was dropped. A late reply adds tiles to its run, and `reconcileParts` can then choose a path with other timeouts.

**Tests.** `TestReplyThatItsConnectionProvesLostIsNotAwaited` failed before. `TestLostReplyToAnotherCallProvesNoLoss` guards stalled calls.
A first version kept an answered call open if the taps had missed only its end, and the history case still failed in 2 of 18 runs (`TestAnsweredCallWhoseEndWasMissedDoesNotCompeteForAHole`).

**Two regressions**, found by an independent tester (a model) of the change. A lost reply that was larger than the captured ones counted as two, and a lost event as one, so a slow call got a false gap.
A hole now counts only if replies of the captured sizes to the open calls can fill it (`TestLargerLostReplyProvesNoSecondOne` and `TestLostEventProvesNoReply` failed before).

The second stays open as `slow-reply-gap`, if the event has the size of a reply and the flow had no other in 40 s. Until the late reply, those captures equal the ones of a lost reply, and `170a731` is wrong
there too. The fix was kept, since the wait followed ordinary tap loss, and this needs a rare event, its loss at every tap, and a call that is slower than all of its type.

**Cost.** A proof on `binary` reads the host's observations of the preceding 40 s, and names what of them is unreadable. It does not see a call from before the first captured one of its connection. If the reply to such a call
is lost while another stalls for longer than all of its type, the stalled one gets a false gap.

**Left (`awaited-reply`).** Calls A and B are open at a hole of one reply. Either A's reply was lost and B's comes 10 s later, or the reverse; the captures are identical until then, so both wait.
`TestLostReplyBesideAStalledCallIsNotAwaited` is expected to fail. Replies of several sizes do the same: in the workload of the partition case, three calls are open at 75 missed bytes, and replies have 18 to 38. That is three
replies, or two and a stalled call. 2 of 50 tile phases wait for it, where 12 waited before, and the case's set-up failed in 2 of 22 runs. It demands that the query be complete at once; its replacement
demands that only of the spooled time, and then waits for the rest. Losses on UDP, on a flow that also carries events, and those without a hole are awaited too.
