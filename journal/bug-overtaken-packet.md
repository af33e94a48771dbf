# A packet that the network delayed by 1.2 s was in two traces

**Found by** an independent tester (a model) of the operator's tools (`delayed-datagram-fails-query`). `170a731` has it.

**How it showed.** A datagram that both taps held was two steps with false gaps, or ended the query in an error.

**Cause.** The receiver recovered it from the sender's tap, since it sought its own copy for only 1 s. Copies are joined over 2.1 s.

**Fix.** That search covers 2.1 s too, unless the sequence number has 8 bits and so can have wrapped.

**Test.** `TestOvertakenDatagramWithAWideSequenceIsOneStep` failed before. The case and its control hold.

**Cost.** The tile of an isolated datagram that its receiver's tap lacks is final about 1 s later.

**Left** (`overtaken-packet`, an expected failure in that test). A delay of over 2 s still gives two steps. One of the tester's ten simulated packets also still ends its query in an error: a TCP segment
that the script moves 1.2 s later in the receiver's capture, while its acknowledgement stays. That was not traced, and has no test.
