# Bug 8.3: the wrong model answers

**Found by** independent testers (models) of the parts history, query, operator and clients.

**How it showed.** A publication changed complete searches of the up to 10 s before it. A search by a name that only one of two models has stayed
`not_indexed`, or was refused. A timeline right after a publication was complete and empty. Printed trace ids did not open after a model with
another host list.

**Cause.** A search took each 10 s block from the model at the block's end. `timeline`, `/site` and `/rules` read the local catalog without confirming it.
A trace id holds the index of its host in the model that printed it. A version was recognized only for the publishing and the running release, so a link
that the third release printed for a model of the second, or for capture files, failed after an upgrade.

**Fix.**

- `splitByModel` cuts the window at the publications themselves, and the background indexer uses the same function. A finding comes from the model at its own
  time, as `explain --trace` does. The result lists `models` if there are several, and the page links each finding under its own. A name that a model lacks matches
  nothing there. Time before every model is `not_understood`, no longer `not_indexed`.
- `Service.FindModel` confirms the catalog, and a timeline pins the version that it found.
- The id format is unchanged. If the id's host does not hold the message, its time and hash are sought on every host. If the model at that time cannot decode
  it, a collector tries the other published models, latest first.
- `Model.ListVersions` gives the version under every solver revision.

**Tests.** `internal/frontend/httpapi/models_test.go` (five tests) and `TestModelOfAnEarlierSolverRevisionIsFoundByEveryVersion`. All failed before the fix.

**Cost.** A block that holds a publication is built twice. An id that matches nothing costs one tile of each host under each published model, for at most 4.5 s.
`/site` and `/rules` take a round trip, and answer 503 without a catalog majority.

**Left.** `explain` and `timeline` of a window across a publication use the model at its start, as documented. An id from there opens under the later model.

**A publication while a timeline waits.** An independent tester (a model) of the core found that a timeline kept the model that it chose before it awaited the agents (`core-timeline-ignores-publication-during-wait`).
For a window that starts near the present or later, it now confirms the model afterwards, and is built again under a new one. `TestTimelineUsesTheModelThatIsPublishedDuringItsWait` failed before.
