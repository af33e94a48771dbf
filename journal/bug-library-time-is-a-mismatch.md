# A healthy service had a `timing` mismatch under the model of its own spans

**Found by** an independent tester (a model) of the clients and connectors: `clients-own-spans-give-timing-mismatch`.

**Cause.** Spans of a Node gateway show about 70 µs from a request to its call. In nine recordings, the packets show medians of 0.83 to 1.26 ms (the first captured call). Accepting, parsing and writing lie outside the spans.
The test allowed one profiled transit for that, which was 0.34 to 0.54 ms.

| option | result |
|---|---|
| A larger constant | Not built. It would hide short calls of fast programs, and fit no slower runtime. |
| Test only components with others on their host | Not built. It would miss a release whose new callee the deployment lacks. |
| Two transits: the whole time of a round trip outside both handlers, since spans do not show how it divides | Below the medians above, in most recordings. |
| **That, and as much again after a request, for accepting its connection** | No mismatch of the gateway in the eight recordings that were checked for it. The script had 53 of 600, and the others up to 243 of 250. |

The allowance applies only to long intervals. One recording has two instances of a class that really take 8 ms and 30 ms, and the slower one is still marked. `tests/adoption` finds its added and removed calls
of 1 ms within its unchanged limits.

**Test.** `TestTimeInLibrariesIsNoSignOfAMismatch` failed before.

**Cost.** An added hidden call is missed if the interval still lies within the allowance. That grows with the profile's network latency. The "Measured delays" of `model check` keep their allowance of one transit.
