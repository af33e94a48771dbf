# Two extended holds shared an id

Found by an independent tester (a model) of the cluster's fixes. It is a regression of [an unreleased fix](bug-hold-margin.md).

- **How it showed.** An operator held a range, held it again with an earlier start, and released the first id. No hold remained, and the packets expired.
- **Cause.** `hold` replaced each by a hold from the acquisition of the same lock, and the id derives from the range.
- **Fix.** A hold is extended under the id of its requested range (`extended_start`). `hold` releases nothing, and a repetition keeps the extension.
- **Test.** `TestExtendedHoldsKeepTheirIDs` failed before.
- **Cost.** A collector of an earlier release ignores the parameter, so `hold` creates a second hold for the extension.

A model that read that change found two more bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| During an upgrade, a hold that was repeated with `--margin` through an old collector lost its extension. | That collector replaces the hold of the same id. | No collector extends a hold until all are upgraded, so `hold` creates the second hold. | `TestHoldIsNotExtendedWhileAnEarlierReleaseCanShortenIt` |
| The second hold outlasted the release of the first. | Nothing related them. | `hold release` also deletes the holds whose note `hold` has generated for that id. | `TestReleaseIncludesTheHoldThatReplacesAnExtension` |
