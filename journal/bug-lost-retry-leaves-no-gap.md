# A lost UDP retry with the same call id left no gap

**Found by** an independent tester (a model) of the changes. It was a regression of the fix for repeated replies.

**How it showed.** On an idle flow, the tap missed a retry that reused its call id. Its nested call and its reply were two traces without a gap.

**Cause.** The second reply passed for a repetition of the first. Idle times of a UDP flow were not searched for lost calls.

**Fix.** `findLostRetry` lets the sequence number of the caller's next datagram decide. If none follows within 8 s, the reply belongs to the captured call.

**Tests.** `TestLostRetryWithTheSameCallIDIsAGap` failed before. `TestReplyToARetransmittedDatagramAwaitsNoLaterCall` guards retransmissions between captured hosts.

**Cost.** A live answer about a second reply awaits that datagram for up to 8 s, if the replies differ in type or pass only one tap. Equal replies in two taps await nothing, so a retry that both
taps missed on an idle flow is then only the `possible_loss` of 5.7.

**Regression.** Another independent tester (a model) of the changes found `second-udp-reply-invents-gap`: without any loss, a second reply of another type had a `capture_loss` gap if the caller
was then idle for 8 s. The first fix took the other type for proof of a lost call. That rule is removed; `TestSecondReplyOfAnotherTypeIsNoGap` failed with it.

**Left** (`idle-udp-retry`). A callee that replies twice, and a retry that every tap missed, give the same datagrams on that flow until the caller sends again. The first is assumed, so the case of
`TestLostRetryWithTheSameCallIDIsAGap` without a later datagram is expected to fail. A datagram after more than 8 s would decide, but is not awaited, since each live answer about a second reply would wait as long.
