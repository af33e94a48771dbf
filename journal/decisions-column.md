# Encoding a tile's decisions

**Problem.** Decisions are stored for 72 hours in three copies, so the target was 0.3 bytes a message. A tile of an average host has
about 800 events, which is little data for an adaptive model.

| option | verdict |
|---|---|
| Store only the owner of each event, and parse each run again at query time | Not built. It loses the tile's calibration and the odds of origins. It is what quiet runs do now, since they have neither. |
| Varints and zstd, or static tables (FSE) | Not built. A record has about 200 bytes, so tables and framing would exceed it. |
| **An adaptive binary range coder, with predictions from the program and the events** | Built, as one function for both directions. |

A move's *shape* is predicted by the two that last followed the same move under the same caller; a new shape is coded as its difference
from the program text. A message is coded as its rank among the unowned ones of its type, after the previous reply or send. Replies
cost nothing. Confidences have 30 levels.

`SolveTile` returns the encoded form and decodes it on first use, so no test has to keep two forms equal. An event of another tile is
a tile offset and an index, resolved only when its run is assembled.

| workload, 30 hosts | bits an event |
|---|--:|
| signalling, seed 1 | 2.03 (0.32 bytes a message) |
| its storm | 4.4 |
| random 7001, 7004, 7005 | 2.4, 3.6, 5.1 |

Decoding takes 115 to 150 ns an event on an idle core. Rounding changed `stated-cause` and `exact` by nothing that could be measured.

The runs are decoded only if the header does not settle a lookup; see [stored queries](stored-query-cost.md).

**Not built:** decoding single runs. Ranks depend on the runs before, so that needs restart points, at which the models lose what
they have learned.

**Wrong guesses.** A flag for runs that are certain in all respects was expected to save a tenth of the bytes and saved 1%: the adaptive
models had already made those decisions nearly free. The first version kept the previous tile's cursor, which only a pooled decoder
exposed.

**Later.** A run whose shapes repeat one of the last eight of its program now takes one symbol, and the expected message one bit. That gave
1.92 bits an event instead of 2.02, and decoding about 1.25 times as fast; see [solver-tile-index.md](solver-tile-index.md).
