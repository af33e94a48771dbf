# Pages and reports of an outage misled

Found by an independent tester (a model) that used the pages in Chromium; the ids are its own.

| id | fault | cause and fix |
|---|---|---|
| WEB3 | A report said "1 incident" of four, under the name of a request. | The list was filtered before it was counted. It now says "1 of 4", and has the incident's title. |
| WEB5 | An open bar ran minutes past the last packet. | It ended with the window, and now ends with the captures. |
| WEB6 | The example of a cause ignored the page's filters. | It built its own parameters. Both requests now use `buildSearchParameters`. |
| WEB9 | "0 incidents" while the index was being built. | An empty result with `not_indexed` shows only that notice. |
| WEB11 | The timing had no label. | It has one. |
| WEB12 | A double click downloaded twice. Coverage lost its form in an outage, and a trace offered another model. Shared values lacked their names. | A busy link ignores clicks. The form precedes the request. The offer needs a status below 500. A symptom stores the name. |

Tests: `TestPagesOfAnOutageDoNotMislead`, all of whose checks failed before, and `TestSymptomKeepsTheNamesOfItsValues`. The label of the timing has none.

## Still open

A later change put `incident.txt` into a bundle (WEB3) and the window into the link to a trace (WEB12), with two more checks in that test. `bug-incident-beside-another-fault.md` has WEB4 and a part of WEB5.

- WEB5: a fault that leaves a success in each of its seconds is still open 1.4 s after its end.
- WEB8: an example trace can state another of its failures as its cause. The index does not know which one a trace states. Examples now avoid requests that met another fault before; that was not measured.
- WEB10: Coverage mentions differences of milliseconds between the ends of the captures. Hiding the note below 50 ms was tried, but `TestPagesClaimOnlyWhatTheResultHolds` requires it there, so it stays.
- WEB11: the timing can follow another branch than the failed one, and repeat a line. That is the engine's (`TestTimingOfAFailedRequestHasItsFailedCall`, expected to fail).
