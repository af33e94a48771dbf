# Under skew, a hole soon after two hosts' first traffic is not named

**Found** by an independent tester (a model) of the last fixes, on capture files. With 1.9 s of skew and a hole of 3 s, a request in the hole is `complete` with two of its four steps. `9cb19daf` does the same.

**Probable cause**, from the output: the join has no clock yet, so it recovers the messages at the unshifted time, which is covered. The lookup then never reaches the hole.

**Open**, under 5.5. No fix was tried. `tests/cases/last-skewed-first-traffic-hides-hole` shows it.
