# A response that was cut after 256 MiB was a success

Found by an independent tester (a model) of decoding: `decoding-cut-large-response-is-success`. A server closed after 300 MB of 500 MB, and a complete answer blamed its caller.

**Cause.** `getResponseDeadline` stopped waiting at 256 MiB, without a cause. That limit bounded memory before replays had a budget.

**Fix.** The limit is deleted. Later tiles are condensed, and a replay beyond the budget states a cause. A cause at 256 MiB was the alternative, but it would make every large download partial.
Condensing hides the chunks, so it now keeps the last payload of each tile, which shows whether they end with an empty line.

**Test.** `TestEndOfLargeResponseDecidesItsOutcome`, with whole and cut bodies of 360 MB in both framings, failed before. The case holds.

**Cost.** The tile in which a large response starts reads all of its tiles, as that of a smaller one does. A condensed tile keeps up to one more segment in each direction. No time was measured.
