# A reply that arrived just inside expired time was a capture loss

Found by an independent tester (a model) of the core, under load at a boundary of expiry.

- **How it showed.** A reply was sent 120 µs before the end of a hold and took 150 µs. After the expiry its trace had a `capture_loss` gap on the receiver, whose tap had lost nothing. The answer was `partial`.
- **Cause.** The receipt was recovered from the sender's tap. Its estimated time was covered, and the gap ignored that its own range reached into the expired time.
- **Fix.** An observed message has no gap on a tap whose packets the answer names as missing within the gap's range.
- **Test.** `TestReceiptThatMayLieInAbsentCoverageIsNoCaptureLoss` failed before.
- **Left.** A message that is delayed into missing time by more than the uncertainty of its transit still gets the gap (an expected failure in that test). The captures are identical to those of a message with the usual transit that the tap missed.
