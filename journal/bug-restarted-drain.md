# A restarted drain retired without copying

Found by an independent tester (a model) of the operator's tools.

- **How it showed.** Three draining collectors started 5 s before the others. Each retired at once, and 956 of 965 acknowledged segments were lost.
- **Cause.** The first check of all partitions was scheduled by a change of the list of live storage members. With none alive, that list equalled its initial value,
  and an empty queue passed for a finished drain.
- **Fix.** The first check is unconditional, and is repeated once the catalog is current. A collector proposes its retirement only right after it has confirmed
  its catalog and found the other collectors unchanged since that check.
- **Test.** `TestDrainingCollectorThatStartsAloneChecksItsPartitions`.
- **Cost.** None.
