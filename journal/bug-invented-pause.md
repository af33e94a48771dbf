# A call that was answered in time is shown as a timeout

**Found by** the test that compares the timeouts of traces with findings (bug 8.4).

**How it showed.** A call with a timeout of 498 ms had its reply after 75 ms in both taps. The trace stated `timeout` and a stall of the caller, which was busy throughout.

**Cause.** A run that no tile sees whole is parsed again from its own messages alone. The silences between those passed for pauses of the process, in which a timer can beat a reply.

**Fix.** That parse also gets the host's tiles after each reply. A message of the component between the reply and the timeout rules the pause out (`hasOtherSend`).

**Test.** The first workload of `TestEachTimeoutOfACompleteTraceIsAFinding` had three such timeouts. On twelve workloads (seeds 9731 and 9732), `stated-cause` and `exact` are unchanged.
