# Unread JSON responses exhausted a collector

Case: `limits-slow-search-readers-exhaust-collector`. Found by an independent tester (a model) of the system's limits.

**Symptom.** Clients asked for pages of 10,000 findings and did not read them. The collector grew by 1 GiB for each 100 clients, and exited at about the 600th under a limit of 4 GiB.

**Cause.** `api.WriteJSON` held the result and its encoding for up to the five minutes of `SendTimeout`, under no budget. The earlier fix for slow readers covered only answers, exports and models.

| option | verdict |
|---|---|
| Reserve in `WriteJSON` itself | Not built. Heartbeats, catalog messages and upload results use it, and a reader could then get them refused. So could the response to a change that is already made. |
| A budget for each route | Not built: ten routes at 256 MiB each exceed the stated heap. |
| Searches, incidents and timelines share the budget of the exports; all other `GET` results share a second one | Chosen. Unread pages cannot get the list of holds or the roster refused. |

**Fix.** `SendBudget.WriteJSON` encodes first, so that only the bytes stay alive, and reserves them. A body of up to 64 KiB costs about as much as its connection, and is never refused.
`status` needed nothing: `LimitReads` already bounds its concurrency, and its send time to 30 s.

**Tests.** `TestUnreadSearchResultsAreBounded` and `TestUnreadListingsAreBounded`. Without the reservation both get status 200 where they expect 503.

**Cost.** One copy of each body. While 256 MiB are unread and younger than 10 s, a further large page gets 503.
