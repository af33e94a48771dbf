# Both holders withheld an acknowledged backlog segment

Found by an independent tester (a model) of the cluster's fixes. It is a regression of [an unreleased fix](bug-backlog-served-from-one-copy.md).

- **How it showed.** One of three collectors was full, and the link between the others was down. An import exited 0, but its time was `unavailable` until the link returned.
- **Cause.** Each holder assumed that a member that was down for it had not stored the write. The third collector had sent it to both.
- **Fix.** A member is excluded only if the heartbeats of all running collectors, at least two, list it as unreachable.
- **Tests.** `TestMemberIsUnreachableOnlyIfEveryRunningCollectorReportsIt` covers that rule; only the tester's script cuts a real link. The subtest "peer stops before" of
  `TestBacklogWithOneCopyIsNotServed` now waits for those heartbeats, since until then the holder cannot tell a stopped peer from a cut link.
- **Cost.** An only copy that is written within 2 s after a collector's failure can be served.
