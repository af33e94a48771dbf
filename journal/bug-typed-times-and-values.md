# Bug 9.3: a time or a value selects something else than the user typed

**Found by** independent testers (models) of the parts clients and field inputs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Times of day in a `--queries` file differed from the flags; an absent `start` meant 1970. | The file had its own rule, and the system's clock. | Both use `Parser.ParseEnd`, and the end of the captures. Both keys are required. | `TestTimesOfAQueriesFileMeanWhatTheFlagsDo` |
| `--end` was a day late before a clock change, and `--around` a day early in a repeated hour. | Wall clock readings were compared. | `findWallTime` compares instants. | `clock_change_test.go` |
| A POSIX rule in `TZ` meant UTC. | Package time ignores it. | It is loaded as the footer of a zone file. | `TestSystemZoneMayBeAPOSIXRule` |
| The JSON number `1.0` matched nothing in a text field. | Its spelling was compared. | A number with several spellings is refused. | `TestTimesOfAQueriesFileMeanWhatTheFlagsDo` |
| `status --timezone` printed UTC. | The zone was not passed on. | It is. | `TestClusterCommands` |
| The API dropped a filter with `;` or a bare `%`, and 404 and 405 were plain text. | `URL.Query` discards its error. | `api.ServeWellFormed` refuses the request, in JSON. Malformed chunks give 400. | `TestMalformedRequestsGetAnErrorInJSON` |

Each test failed before the fix.

**Cost.** `status` prints the system's zone by default, as its help says. **Left.** Status 431 comes from net/http and is plain text. An HTTP query without `start` still starts in 1970.
