# `model publish --from` ignored a POSIX rule in TZ

**Found by** an independent tester (a model), on the clients.

**How it showed.** With `TZ=CET-1CEST,M3.5.0,M10.5.0/3`, the model applied from two hours after the given time.

**Cause.** `parseModelStart` used `time.Local`, which is then UTC.

**Fix.** It uses `timespec.ParseLocation`, like the other commands.

**Test.** `TestModelStartFollowsAPOSIXTimeZone`.
