# Beyond the skew limit, one answer has a message twice

**Found by** the fault checker, at seed 94045: a query of a whole day, with one clock 2.5 s ahead.

**How it shows.** The answer is partial and names `clock_skew`. The sender's and the receiver's copy of a message are steps of two traces, which the checker reports as `message_in_two_traces`.

**Cause.** Copies that are over 2 s apart are not joined, as the manual states, and a window longer than the skew selects both.

**Open.** No fix was attempted, and the checker is unchanged. `TestMessageIsInOneTraceBeyondTheSkewLimit` is expected to fail.
