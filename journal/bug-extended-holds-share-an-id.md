# Two extended holds shared an id

Found by an independent tester (a model) of the cluster's fixes. It is a regression of [an unreleased fix](bug-hold-margin.md).

- **How it showed.** An operator held a range, held it again with an earlier start, and released the first id. No hold remained, and the packets expired.
- **Cause.** `hold` replaced each by a hold from the acquisition of the same lock, and the id derives from the range.
- **Fix.** A hold is extended under the id of its requested range (`extended_start`). `hold` releases nothing, and a repetition keeps the extension.
- **Test.** `TestExtendedHoldsKeepTheirIDs` failed before.
- **Cost.** A collector of an earlier release ignores the parameter, so a hold through it has only the default margin.
