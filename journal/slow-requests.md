# Requests that are slow, but do not fail

## Finding them

`search --slower-than` takes any duration, and a site has 500,000 calls a second.

| option | result |
|---|---|
| Index every call above a fixed floor | Not built. Route requests usually take over 100 ms, so any useful floor stores a large share of all calls, and a lower duration has no answer. |
| Index the calls above their type's 99th percentile | Not built. A search for 100 ms would silently omit the calls that usually take that long. |
| Read all captures of the window | Not built. An hour of 600 hosts is about 2,000 times the limit of a query. |
| Index one number for each host and block, its longest latency, and read the captures of those above the duration | Chosen. It costs ingest one subtraction a reply. A rare delay reads a few blocks, and a common one is `partial` at the deadline. |

A finding has the time of the reply, since that is where its latency is known without a search.

## Where the time went

The model has the delay before each send, so the critical path can be compared with it interval by interval. The times of hidden steps are estimates that
spread a delay over all of them. Intervals are therefore joined up to the next instant that a tap measured, and name every component within.

`timing` is part of the answer, because a client of a cluster has no model, and the text, the page and the report must agree.

## Wrong guesses

- That every absent usual message is informative. Each failure reply then listed its successful twin, nine lines for one trace. Replies are left out.
- That loop bodies could be ignored. The model wraps most calls in a presumed retry, so no call was usual.
- That a queued message's send time was marked as estimated. It was not, and the time in a blocked flow counted as network transit.
