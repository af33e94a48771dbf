# A full disk with a hold never shrank (bug 1.6)

Stated as a limit in [expiry.md](expiry.md), and reproduced by an independent tester (a model) of the known issues.

- **How it showed.** Another program filled the reserve. Every partition had a held record, nothing was deleted, and ingest never resumed.
- **Cause.** Compaction copied all kept records before it deleted anything.
- **Fix.** If that fails for lack of space, it deletes the index file, and moves the kept records in batches from the end of the data file, which it truncates
  after each. That needs space for one record. Punching holes frees little where small records of several hosts interleave.
- **Test.** `TestCompactionNeedsSpaceForOnlyOneRecord`, with a power loss after each possible number of operations.
- **Cost.** None unless the disk is full.
