# Search index

## Problem

A search must list an hour of failures at 600 hosts in under a second. Decoding that hour on demand would take two to three
core-hours, so something has to be derived at ingest, and cheaply: it competes with ingest and queries.

Two things make a plain per-host list wrong. Both taps see each failure, and either may miss it. And with 0.5% tap loss, about one
call in 200 has no reply at one tap, which is more than the real failures of the stand-in application.

## Options

Only the last was built. The costs of the others are estimates from the measured decoding rate, not measurements.

| Option | Why not |
|---|---|
| Index the observations that queries use, with recovery from the peer's tap. | Exact, but nearly every tile has a hole, and each hole reads peers' tiles from other collectors: an estimated three to ten times the decoding. |
| Index each tap alone, count a message at its sender, and excuse an open call if the flow has a hole. | Counts fall short by the tap loss, a host whose agent is down has no failures, and a lost UDP reply on a quiet flow reveals no hole. |
| Keep per-host entries, and join them when searching. | An hour is a million entries. |
| Per-host entries, joined once into a site-wide block of 10 s. | Chosen. |

An entry is computed where its slot is stored, from the host's own tap. Beside failures and unpaired calls and replies, it holds
four bytes per answered call. That set separates "the other tap saw the call and its reply" from "the other tap saw
neither", which look alike in a list of open calls. The rollup reads further slots only for the hosts with an undecided call.

A block records the missing coverage that it depends on, in place of a final flag. With a flag, one dead agent would make every later
block provisional, and every search would rebuild them all.

## Results

On `kilnsim simulate --provoke` (60 hosts, 0.7% of packets lost by taps), the index has 1,054 findings and no unanswered call.
With `--scenario controller-death` it has 536 unanswered calls and 44 resets. The processes there restart after 200 ms, below the
threshold of a stopped periodic message, so that kind is tested on constructed taps. Pausing a host's process during `kilnsim demo`
gave one stopped heartbeat, and pausing another host's agent gave a missing range and no stopped message. docs/benchmarks.md has the times.

- Decoding is 86% of the time to build entries, and the rollup under 2% of the total.
- Rows are grouped by kind, type and component, with the counts ahead of them, so an unfiltered search reads rows only for the
  page that it lists. On an hour that is about a tenth of the time of a search that reads every row.
- A wrong guess: the row scan looked bound by varint decoding. Two fifths of its time came from the workers' state lying side by side in one slice.
  Allocating it per goroutine, and nothing else, took a field search of one hour from 405 ms to 240 ms (one run each, on a loaded machine).
- A search up to the present builds its last block on demand. On the six-host demo that took 0.4 to 2 s, because each read of an
  unflushed tile asks every collector. Reading a whole slot in one call took it to 0.09 to 0.37 s. It was not measured with more hosts.

- With 72 h of blocks, a search copied each block's missing ranges several times. For 6,480 blocks with such ranges it took 6.8 s and
  1,058 MiB. Blocks with equal relative ranges now share them: 1.4 s and 536 MiB (one run each; the scrubber's limit changed in between too).
  That change reused two routes, and an older collector read the new times as absolute and answered `complete`; they have new paths.
- The taps were joined within 1 s, against the documented 2 s, so a failure was counted twice at 1.5 s of skew. The rollup now classifies only those
  records outside the block that match one inside, so it still reads one slot on either side.
- A live search called a call unanswered, with the status `complete`, while the reply was not yet flushed. It now names that range.

## Falling behind at 600 live hosts

In the 600-machine run the queue grew by one block for each block captured. All collectors waited for one build, which read its slots
one after another, each as slowly as the slowest collector. The likely cause is that a build took its whole 10 s, so no block got its
second build. Slots are now read concurrently, and three blocks can be in progress.

Concurrent slots alone were timed on 12 machines of 4 cores, with 12 s of 300 hosts imported, alternately. The last block was written
6.5, 8.3 and 8.0 s after the import before, and 6.7, 5.8 and 6.8 s after; about 5 s of that is the settle delay. That idle cluster did not
reproduce a 10 s build, so the cause is unconfirmed, and the live run was not repeated.

## Left out

Blocks are not replicated: after the loss of a collector its twelfth of the index is rebuilt, newest first, and is `not_indexed`
until then. There is no column per field, so a field search of all 72 hours takes seconds.

## Entries from observations

The first option above is now the design. Collectors compute every observation at ingest anyway, so the index's own decoding had become
the duplicate: 841 ns a packet. It was also a second opinion. It knew nothing of translated addresses, unreadable traffic or refused
connections, and its own pairing called a call unanswered that a query found answered.

An entry now decides each call with the engine's `FindReply`, and the rollup only removes the second tap's copy. That deleted the
unpaired records, the holes and the four bytes per answered call, whose unaligned search could hide a finding. Entries became small
enough to keep with their segments, so any collector rebuilds a block without decoding, and a block whose owner cannot write it moves
to the next collector.

One result changed: a reply that the network lost makes its call `unanswered`, as in `explain`.

## The live edge at 600 hosts

After a restart of all collectors, the last seconds stayed `not_indexed` for minutes. Reading the code gave four causes; none was isolated on the
600-host cluster. The runs below are replays of 60 hosts (seed 77) on three local collectors, with one agent stopped and all three killed for 5 s.

| cause | change |
|---|---|
| A search built its blocks oldest first, two at a time, and each solved the restart's gap. The newest block never got a turn. | Blocks of the last 30 s have a class of their own, which waits for the passes and solves at most 8 entries of a slot. |
| That solving ran above the passes, which then skipped tiles and made the next gap. | Older blocks are solved at the priority of the backfill. |
| "Now" lay 5 s behind the clock, but the entries of its lookahead came up to 1 s later, so each search computed them for all hosts. | "Now" is the last slot boundary 4.5 s behind the clock. |
| A collector that stopped between a slot's decisions and its entry left an entry that no background build computed. | An entry whose decisions are stored is computed, and a block that lacks entries is retried. |

The first search after the restart then took 3.9 s, waiting for the backfill, and lacked only the stopped agent. The next eleven took 49 to 100 ms.

- **Validity.** An entry carried the version of the whole site for 42 s either way. One agent that registered therefore outdated 25,000 entries, and
  each step of expiry 12,000. It now carries the spans that it read, from the engine's recorder. A block has the version of the whole site over the hull of
  those spans; a fixed 42 s became wrong once the search for the original of a retransmission read further back. Rebuilding a block from entries takes 70 ms for 8 s of 600 hosts.
- **Open calls.** On four real collectors the index cost 1.03 cores, of which 0.37 was entries computed a second time. We suspected runs that had not
  ended. A log showed lost replies instead: the search for one looks seconds ahead, so one entry in seven was born stale. An entry now lists its open
  calls, and an update repeats only their searches. In 20 s profiles of one collector, that work fell from 0.36 and 0.27 s to 0.09 s of about 12.
- **Cost.** On four real collectors the whole index took 1.09 cores before and 0.68 after, in one profile each. `search --since 1m` took 0.34 s there, and 0.60 s a minute
  after a cold restart. The lag reached 17.6 s, since a block waited a second after its last entry; it no longer does, and that was not measured again.
- **A wrong first version** renamed every transient range of a stale entry to `not_indexed`, also those of the stopped agent, and so made two searches
  in twelve name time that was indexed. Only the ranges that have changed are renamed.
- **Many stale blocks.** Each dependency was compared with every changed range of its host, so a search of 72 h in which all blocks were stale missed its 9 s. It is now a binary search.
- **The silence shortcut** is gone. One poll of the watermarks for each request answers for running and stopped agents alike.
- **Not done.** A quarter of a core still decodes the decisions that the pass has just encoded, to find the causes. A search of 72 h reads every block's
  summary, which takes 40 s of processor time; merged summaries of half an hour would remove that.

## The first page of capture files

Indexing 8 s of 600 hosts takes 40 s of processor time, so no tuning gives a whole first block in 1 s. One slot with its lookahead is still half of
that. A search with a short wait therefore first rolls up one tile, and stores it as a block that lacks the rest: 0.9 s instead of 10.9 s on eight
cores. An exact first page would need 1 s more of every host for stopped messages, and 2 s of some peers for the other tap's copy; it is provisional instead.

## Each run assembled once

The entries of a slot assembled a run again for each of its failures, and each fork of the ledger read its tiles again. Both are now shared. At 40 hosts (seed 4410, one run each)
the entries are equal, and take 3.1 s of processor time in a storm instead of 8.25 s: about 16% of the pass instead of 31%. Healthy traffic takes 0.52 s instead of 0.81 s.
Assembling only the runs with irregular calls in later tiles saved 9%, but lost 3 of 435 timeouts, and was not kept.

## Detailed rules: findings, as of `5f4e611e`

| `--kind` | Finding |
|---|---|
| `failure` | A failure message that either tap captured. |
| `timeout` | A call with a reply whose trace states a timeout. Also one whose reply took over twice the longest timeout that the model has for it, or over that timeout if the caller has no capture, or sent its own reply or an unmodeled message meanwhile. Of a timeout that varies, the upper end counts in the first case and the lower end otherwise. |
| `unanswered` | A call without a reply, although its tap kept capturing for at least 1 s and no loss can hold the reply (it is sought for at most the model's longest activation). Also a call or connection that was refused, aborted or unreachable. |
| `reset` | A TCP reset, or a RaSTA disconnection request. A client that resets an HTTP connection whose calls are answered, as HAProxy does, only closes it. Repetitions on its flow within 100 ms count once. It has no trace. |
| `stopped` | The last message that a regular timer sends directly, before a silence of four periods and at least 1 s at a tap that captured it. The period must be at most 5 s, and near the profiled one. A sender that can address a peer on its own host instead must have been on the wire for 16 periods, or be silent for at least 16 (28 if two thirds of its peers are local, 39 for three quarters). Messages that the sequence numbers show as lost are no silence, if the timer resumes within the model's longest activation; a live search is partial until then. It is `possible` if enough is lost to hold them, if no tap captures anything meanwhile, or if one end appears on the other's host within the silence, or lists that host as a standby and sends nothing from its own. RaSTA heartbeats are not covered. |
| `slow` | Only with `--slower-than DURATION`, and instead of the others: a call between hosts whose reply took longer, at the time of that reply and by its caller's tap if there is one. The search reads the captures of each host and 10 s that has such a call; what it cannot read in time is `not_searched`. |

On a cluster, each finding comes from the model that applies at its own time, which is also the one that opens its trace. A filter needs its names in one
model of the window, and matches nothing under the others. Time to which no model applies is `not_understood`.

A result is `partial` if it lacks coverage on which it depends:

| Time | Counts if it is |
|---|---|
| The window | missing for any reason |
| The 2 s before and after it | expired, or can still arrive |
| What a finding in the window depends on: the call of a reply, the chain of causes, the search for a reply, the silence after a periodic message | missing for any reason, except before a host's first capture or after its last |

In its missing ranges, the host `*` means every host, and the thousandth range of one host and reason extends over all later ones.

For a name that the model never puts on the wire, `--type` and `--component` also select the findings whose hidden origin it is.

A cluster indexes findings in blocks of 10 s. A search builds any block that is absent or outdated, and waits 6 s for it. What is not ready by then, or
not read within 9 s, is `not_indexed`; building continues, so repeat the search. The 4 s beside expired time may be named `expired`.
