# A proxy's third attempt split its trace

**Found by** a model, from a lead.

**How it showed.** After two refused connections, the second was a trace of its own, with the type `connection`.

**Cause.** The solver allowed one repetition that no rule shows. A proxy such as nginx tries each of its back ends.

**Fix.** An HTTP call may have as many attempts as it has remote receivers, up to 8. Allowing that for every codec cost random `refusals` 3 of 821 exact traces, so the others keep two.

**Test.** `TestProxyRepeatsARefusedCallForEachOfItsReceivers` failed before. It uses generated packets, not nginx.

**Left.** A repetition after a failure reply needs a step in the rule. Without one it is an `unmodeled` trace, and the request's confidence is at most 0.6.
