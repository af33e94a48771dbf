# Testing the cluster in virtual time

**Problem.** The collector's tests took 90 to 109 s on four cores, nearly all of it timers, and failed on starved machines. No test could cut a link without namespaces and root.

| Option | Result |
|---|---|
| `synctest` bubbles in one process | Not built. Pooled zstd coders hold channels, and a channel that leaves its bubble is a fatal error. The agent's tests empty the pools, which forbids `t.Parallel`. |
| One subprocess for each test, with one bubble | Chosen. The package takes 14.5 s (three runs in 43.6 s), with unchanged assertions. Tests of real sockets, TLS and proxies stay in real time. |
| A deterministic scheduler | Not built: it needs a fork of the runtime, or of `net/http` and Raft. |

**Changes of the product.** A `Network` in `collector.Config` and `api.Client`; five locks that are held across a timer became `wait.RWMutex`, since a wait for a `sync.Mutex` stops
virtual time; and models have zstd coders of their own.

**Seeded schedules.** Seeds 1 to 20 found one such lock and no violation. One takes about 10 s of processor time, most of it solving.

**The race detector.** With Go 1.26.8, five long tests ended with a SIGSEGV on the stack of the scheduler, only under `-race`. The cause is not traced. With one thread for each subprocess, the package passed.

## A crash under the race detector

The coordinator's admission tests crashed once in CI with SIGSEGV in `timer.maybeRunChan`. They slept until a past instant on many goroutines, and each `select` then ran its expired timer itself.
I infer that these runs share one race context in a bubble. `wait.Sleep` now creates no timer for a duration that has passed. Repeated under `-race` for 50 s in two processes, those tests ended early after 31 and 5 passes before,
and passed 335 times in each after. Whether the subprocesses of `RunVirtual` still need one thread was not tested.
