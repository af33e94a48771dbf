# A finished import became silent

Found by an independent tester (a model) of the operator's tools.

- **How it showed.** After the end of an import had expired and every collector had been replaced, `status` showed its host as `silent`.
- **Cause.** `finished` required a watermark at the end of the epoch, and a new collector has none for deleted segments.
- **Fix.** An ended epoch is also `finished` if no collector remembers an upload of it, and all its time above the watermark has expired.
- **Test.** `TestExpiredImportIsFinishedAfterEveryCollectorIsReplaced` failed before.
- **Cost.** An interrupted import also becomes `finished` once its undelivered time has expired, and its collectors have restarted or been replaced.
