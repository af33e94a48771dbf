# One future timestamp made an import wait beside a live agent

**Found by** an independent tester (a model) of the operator's tools: `operator-future-packet-hangs-import`; also in `170a731`.

**How it showed.** A capture ended with one packet an hour ahead. Its import retried for as long as the host's agent ran, up to that hour.

**Cause.** The packet's tile contested the open span of a running agent. Status 409 makes an import wait until the agent's watermark passes that time.

**Fix.** If such a range ends over 10 s in the future, the import claims only the time before the agent's span or over 10 s below its watermark, and later segments are `not_owned`. The import stores the rest and exits 2.

**Test.** `TestImportOfFutureTimeDoesNotWaitForARunningAgent` failed before. The tester's script and its control pass.

**An incomplete first fix**, found by an independent tester (a model) of the cluster's fixes, applied only to a range that started in the future.
`TestImportThatEndsInTheFutureStoresTheTimeBeforeARunningAgent` failed with it.

**Recent downtime** (`future-import`), found by an independent tester (a model) of the change. Such an import did not fill downtime of the last 10 s. Only its claim is now truncated, and it takes downtime in its whole range.
`TestImportThatEndsInTheFutureFillsRecentDowntime` failed before, and the tester's script passes.

**A mixed cluster.** A collector of an earlier release still answers 409, which ended each attempt. The uploader now tries the other collectors for such an import (`TestFutureImportSkipsCollectorsThatMakeItWait`).
Beside two collectors of `170a731`, the import was still retrying after 35 s, and now exits 2 within a second. With no upgraded collector it waits, as in that release.
