# A binary message that its receiver abandoned was a gap

Found by an independent tester (a model) of the clients; the event by reading the code.

- **How it showed.** A callee stalled for 1.3 s within a reply. The caller timed out at 1 s and closed, and the rest arrived. The answer was `complete`, with a `capture_loss` gap
  and no reply, although both taps had every byte. An event that a reset cut was a gap too.
- **Cause.** The wait for the rest of a message ended at the receiver's FIN. Only calls and replies could count as cut, and a reply was unread only if its first byte was.
- **Fix.** The wait passes the FIN. A message of any kind is cut if no packet shows further bytes. A binary reply whose last byte gets only an RST is discarded, so its call is a `timeout`.
- **Tests.** `TestBinaryMessageThatItsReceiverAbandonsIsNotLost`, which includes real tap loss and a half-close, and `TestBinaryEventThatACloseCutsIsNotLost`.
- **Cost.** After the receiver's FIN, a window with an unfinished message is complete only at the sender's close, at an RST or after `--max-activation`.
