# The documents contradicted each other (bug 11.6)

Found when the promises were listed. The cause was one fact stated on two pages. No test reads the prose.

| id | resolution |
|---|---|
| K1 | Both known failures were bugs (5.1 and 5.7). The README's known issues are the only list of broken promises. |
| K2 | P7 says that a `not_searched` range, which makes an answer partial, depends on the deadline. |
| K3 | More interruptions are awaited (5.7). The rest is a known issue: a paused tap on a host that leaves no sign gives the captures of an idle host. |
| K4 | P2 says that a resend may be written again and is served once. A message that appears twice is bug 6.6. |
| K5 | Skew that passed for loss was bug 5.5. |
| K6 | The agent's page says when packet times differ from the clock, and where the packets of a second pass are. |
| K7 to K9, K15 | The interface specification now agrees with the manual. |
| K10 | Repair runs at a third of its speed beside queries. The 4 minutes follow from the rate, and the 4.5 were measured under queries. |
| K11 | The cluster's page names refused segments among the causes of exit status 2. Transient faults no longer exit with it (4.2). |
| K12 | The table of alerts has the conditions of `alerts.yaml`. |
| K13 | The changelog's sentence names the limit on a query's window. |
| K14 | All three pages give both limits of a model. |
