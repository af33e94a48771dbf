# A cache of a few MiB made an idle cluster refuse queries

**Found by** an independent tester (a model) of the core.

**How it showed.** With `--cache-size 2MiB --presolve none`, 20 failure queries of six imported hosts had not ended after 60 s. With 16 MiB they took 3.2 s, and with 64 MiB 1.3 s.

**Cause.** The stages of a tile read those of its neighbours many times, at five levels. A cache that is smaller than one derivation evicts them meanwhile, and each level multiplies the work.

**Fix.** A collector's cache has at least 64 MiB, which is 4% of what its heap may take beyond the cache anyway. Pinning the results of each derivation was not built: a search
over minutes must be able to drop what it has read, so that needs a limit too, and a limit that all derivations share is a cache of that size. Refusing the flag would stop an upgraded collector.

**Test.** `TestTinyCacheMultipliesNoWork` reads 215 tiles without the fix, and 44 with a large cache. A host whose tiles take several MiB still needs more than the minimum.
