# Evidence bundles and the web interface

## What a bundle holds

A bundle must reproduce an answer byte for byte, a partial one too, while the cluster keeps receiving data.

- *The trace's packets alone* cannot: a step's confidence depends on the concurrent requests that compete for it.
- *A fixed margin around the trace* misses the searches that the data drives, such as the call of a late reply.
- *Record what a new engine reads* (chosen). Each tile is read once and kept, so the answer and the stored captures cannot
  disagree. The recomputed answer is compared with the cluster's, which makes every export a test of determinism.

The price is size. One failure over some 45 hosts of a 60-host simulation gave a bundle of 24 MB with 586,026 packets, against 80 KB as pcapng.
Coverage and drop counts go in the manifest, because pcapng cannot say why a range is missing.

Member hashes do not cover a ZIP archive's headers, so the archive comment holds a digest of every earlier byte. Signing was
left out: a key on the exporting machine proves little, and a digest recorded elsewhere serves the same end.

## Equal bundles

Two speed changes left answers equal but made the set of tiles that a query reads depend on timing: speculative prefetching, and
skipping the second lookup of a joined message. Two exports of one query then differed, which `TestBundle` showed in 11 of 20 runs, and
`verify` could have read a tile that the export had not. `query.Options.ReproducibleReads` turns both off for `export` and `verify`.

| Turned off | Queries whose three exports differ, of 24 | Time of the 72 exports |
|---|--:|--:|
| Neither | 17 | 17.2 s |
| Prefetching | 1 | 16.1 s |
| Both (chosen) | 0 | 16.5 s |

The queries are 15 ms windows at tile boundaries in the files of `kilnsim simulate --hosts 12 --host-rate 600 --scenario clock-steps
--duration 12s --seed 5`, with the builds alternating on four shared cores. `TestBundle` alone passed without the second change. The
cost for an export from a distant cluster, where prefetching saves round trips, was not measured.

## Sequence diagram

A failing trace of the stand-in has about 160 steps on 45 hosts. At a readable width per component, the diagram is several
screens wide and its arrows start out of view. So it opens on the path to the cause (12 of 158 steps and 8 lanes in
docs/images/trace.png), gives lanes only to the components shown, and repeats each step as text in a column that does not scroll.
Only the rows in view are in the document: fewer than 60 of 2,002 in the test. A printed report would therefore lose rows, so it
prints the text form.

The report loads the interface's own modules as data URLs through an import map, which avoids a bundler and a second diagram.
The first attempt was blocked by its own content security policy: html/template treats an import map as HTML rather than as a script,
and escaped it, so its hash differed. Only the browser test showed that. Screenshots showed two more faults: labels cut without an
ellipsis, which turned a train number into another number, and lane headings cut just before the instance number.

## Checker

The checker shares no code with reconstruction. Checking 2,000 traces of 150 steps takes 78 ms on one core
(`go test ./internal/check -bench . -cpu 1`); it splits traces over goroutines, and compares whole messages only if two hashes collide.
A message is identified by its wire key together with its capture time, since sequence numbers wrap within one answer.
