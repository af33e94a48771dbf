# A transfer after a burst took the agent to three times its memory limit

Found by an independent tester (a model) of the clients: `clients-agent-retains-sealed-packets`. After 1 s of small datagrams, a transfer at 60 MB/s took 733 MiB, against a limit of 256.

**Cause.** The sealer continued in the array from which it had cut a segment, while its capacity lasted. The sealed entries were never cleared, so the array kept their data alive, and no limit counted it.

**Fix.** The unsealed rest moves to a new array at each cut. Clearing the sealed entries instead is not possible, since the writer still reads them.

**Test.** `TestSealerKeepsNoSealedPacketAlive` holds a weak pointer to a sealed packet; it failed before. The case now peaks at 51 MiB.

**Cost.** One allocation for each segment with packets, which steady traffic had before too.
