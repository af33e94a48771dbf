# 7.7: spans were misread without a warning

**Found by** independent testers (models): four inputs of the field tester, and `clients-spans-client-only-error-is-success` and `clients-spans-matched-to-other-http-protocol`
of the tester of clients. Each gave a wrong rule and no warning.

| input | cause | fix (`learn/profile`) |
|---|---|---|
| Retries in one client span became parallel calls | Every attempt had the times of the client span | Each attempt gets a client span of its own. Attempts that overlap stay parallel, with a warning. |
| A span reported at its start replaced the final one | The first of equal ids was kept | The one that ends last is kept. |
| A root that is its own parent vanished with its trace | Only trees under roots were read | It is a root. Longer cycles give a warning. |
| Starts in whole milliseconds made calls parallel | Any overlap counted | In such a service, calls that overlap by less than 1 ms are put in sequence if their parent is long enough, with a warning. |
| A refusal that only the client span marks was a success | Only the server's status was read, and a reply was guessed for an undescribed HTTP status | Either status counts, unless the client gave up. An undescribed status is a hidden type, with a warning. |
| An HTTP span got the type of another protocol | The first protocol with a matching path won | The span's port selects the protocol, or else the ports of the receiver's class. |

**Test.** Six rows of `TestSpanSemantics`, `TestSpanThatIsItsOwnParentIsARoot` and `TestStartsInWholeMillisecondsMakeNoCallsConcurrent` failed before. The four inputs and both scripts hold.

**Cost.** Models that are built from such spans change. **Left.** With truncated starts, two calls that start in one millisecond are ordered by their ends, and all delays are only accurate to 1 ms.
