# A window query of files is slow under wide skew

**Found by** an independent tester (a model), who reproduced an observation of stitching.md.

**How it showed.** With half of 600 hosts 2.5 s ahead, a window of 2,000 messages took 18 s and eight times the processor time of one without skew.

**Cause.** The skew test takes under a tenth of that time. The query reads several seconds of every host, which are 3 GiB of stages. The stages had ten sixteenths of a cache of 2.3 GiB, while the share
of the solutions was nearly empty, so each tile was parsed four times.

**Fix.** For capture files the stages may take what the other two caches leave unused (`cache.Cache.BorrowCapacity`), which alone gives about 10 s. The cache has 5 MiB a host instead of 4, still at most 3 GiB.
The query takes 6.0 and 7.2 s against 13.8 and 16.7 s, in alternate runs on four cores, with the same answer. A query of 34 s of 40 hosts without skew is unchanged.

**Test.** `TestSkewedQueryOfFilesRepeatsNoTileThatFitsTheCache` fails without the borrowing.

**Cost.** That query's peak memory is 4.5 GiB instead of 3.6.

**Limit.** The case has 7 s of captures. With more hosts or longer captures, what a query reads under such skew can still exceed the cache; that was not measured.
