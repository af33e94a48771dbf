# A complete search omitted or doubled a stopped periodic message

**Found by** an independent tester (a model) of the core (`core-search-omits-stopped-500ms-heartbeat`), and one of the clients (`clients-search-omits-stopped-at-500ms`). A sweep over periods and skews for its test showed the other three rows.

| How it showed | Cause | Fix |
|---|---|---|
| Stops of a 500 ms heartbeat were omitted, as was any stop after two or three fast messages. | Messages within 500 ms form one activity. If the last one was shorter than that, the period was measured from the activity before it. | A message of the stream at the same tap, 0.75 to 2 periods earlier, also shows the period. |
| A stop of 1.5 s was omitted under 800 ms of skew. | The silence was measured on the union of all taps' raw times, which skew shortens. | A silence at both the sender's tap and a receiver's counts too, unless another host sends the stream. |
| A short series under 1.5 s of skew gave two findings. | Each tap's copy ended an activity. | One message gives one finding. |
| Under exactly 500 ms of skew, a timer that is slower than in the profile stopped. | Two copies passed for a series. | A series must be longer than the distance at which copies merge. |

**Tests.** `TestStopIsFoundAtAnyPeriodJitterAndSkew` and `TestSkewHidesNoShortStop` failed before the fix.

**Cost.** The blocks of the index are computed again.
