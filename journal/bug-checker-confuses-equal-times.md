# The fault checker required a message from before the window

Found by a maintainer (a model), in the fault schedule of seed 97003.

- **How it showed.** `selected_absent` for one event. Its receiver had captured it 8.5 µs before the window, and its ACK 0.4 µs within it, so the answer was right.
- **Cause.** Both packets have one time in the fixture. The checker mapped that to the replay time of the last one.
- **Fix.** It keeps all replay times of a fixture time, and requires a message if the window holds them all. The same history then has no violation.
- **Test.** `TestAcknowledgementWithTheSameFixtureTimeSelectsNoMessage` fails if only the last time counts.
- **Second reader.** An independent tester (a model) confirmed the times, and that this is the only one of 9,197 selected messages that changes. A message just within the start of a window is
  no longer required if an earlier packet of its fixture time lies before that.
