# An answered call became a certain failure, or its reply a gap (5.2)

**Found by** independent testers (models) of the agent, the engine and queries.

**How it showed.** A call was `unanswered` at confidence 1 if its reply fell into a reported ring overflow, if the only tap missed a reply on an idle
connection, or after a transient ICMP error. A reply that came 3 s late was replaced by a gap if another exchange was lost nearby.

**Cause.** `FindReply` took "no hole in two adjacent tiles" for proof, never considered drop counts, ended at any ICMP error, and ended 2 s after any
hole on the flow, whatever that hole held.

**Fix.**
- After a failed search for a reply or a call on TCP, the sequence numbers on both sides of each idle time are compared (`observe/idle.go`). The port filters
  locate those times, so the packets of a busy connection are not read.
- A drop that is located within a tile can hold a reply if the connection has no later packet, and the peer has no tap or dropped at that time too.
- An ICMP error ends no search on TCP. On UDP it does if the call is the only datagram that it can concern. Otherwise it, like a close by the caller and
  then the callee, only lets the end of the captures count as proof.
- Each hole has an *occupancy*. One that is exactly the replies to lost calls holds no other reply. If one is too short for the open calls, their
  replies are sought for the whole longest activation.

**What failed.** Searching the whole 40 s whenever the *estimated* number of messages was too small made 2 of 27 failure queries of
`TestQueriesOfReplayedHistory` partial: about a tenth of the lost replies of the `full` scenario lie in such holes. So did a fixed age of 50 ms, since
`SetRoute` takes 100 to 200 ms. An estimate now counts only against a call that was overdue for its type.

**Tests.** `TestMissedMessageOnAnIdleConnectionIsAGap`, `TestReportedDropCanHoldAReply`, `TestICMPErrorDoesNotEndTheSearchForAReply` and
`TestLossOfAnotherExchangeHoldsNoReply`.

**Cost.** The outline of a delta has one more byte for each hole. On a live cluster, a trace whose reply was lost in a contested hole, a burst, a drop or an
idle time is partial until 40 s are flushed; it was 2 s. [bug-lost-reply-is-awaited.md](bug-lost-reply-is-awaited.md) shortens that.

**Left.** A call that stalls exactly when a hole with messages of several sizes opens can still get a false gap, if its reply is over 1.5 s late
(`TestHoleWithMessagesOfSeveralSizesHoldsNoReplyThatComesLater`, an expected failure). In that test the hole holds a reply and an event of a reply's size. Until the late reply, its
captures equal those of two lost replies. Treating every hole as contested was tried, and the test still failed. The drop
count of a pcapng statistics block is only `possible_loss`: a first version measured the length of a drop, but such a count arrives in pieces of one tile, and
would have hidden the unanswered calls of a quiet file.

## The backward search (`core-slow-reply-paired-with-invented-call`)

An independent tester (a model) of the core found the same rule in `findCall`: after 1 s, any burst before a reply passed for the loss of its call, although
the captured call lay further back. The search now ends early only for a call id below 32 bits, and only at a hole on the call's flow.
`TestBurstNearASlowCallInventsNoMessage` shows it. A lost call that its neighbours' ids do not locate now costs a search of the whole longest activation.
