# Learning rules from a profile

## Problem

The solver needs, per handler, a program with counts, delays and field relations. Static structure may be absent, and the
test environment is small: a few hundred activations a handler, few failures, often one peer where production has several.

## Alignment

A depth-first parser with branch and bound matches an activation's messages to steps. Parallel branches are parsed in
program order, each with its own clock, so interleavings are never enumerated. Ambiguous activations are parsed twice more with
the delay and branch statistics of all parses. The same parser validates mined rules and scores repairs.

The first version had only a per-activation work budget. On 20 random profiles of at most 400 actions, single-edit repair then
took about 9 minutes. Abandoning a parse once it strands an earlier message, together with a work budget for each repair, brought that to
12 s. The two were not measured apart.

## Mining

A prefix tree accepts only the combinations that it saw, and a state-merged automaton has no parallel step, so
neither was built. The miner reads all activations from left to right and emits blocks. Optional steps stay independent;
the solver's decision contexts (previous message, failure state) recover most of their correlation.

The measure is the share of non-trivial production activations that parse. Reading the failures on development seeds (0 to 2
and 11 to 18) led to these changes:

| failure | change | unparsed before |
|---|---|---|
| The test environment had no peer of a class that production lists. | Optional copies of plausible messages to that class. | 150 of 150 in one rule; then 0 |
| One message type was sent to all peers and later to one; it became a loop bounded by the test environment's peer count. | Fanout is decided per burst where the type as a whole is not one. | 180 and 98 in two rules |
| The failure reply was never profiled, and an event separated it from its call in the protocol file. | Guess by name prefix too, and skip events. | 3 of 133, 2 of 204 |
| A call that never failed in the profile was retried. | One unprofiled retry. | 1 to 3 in each of six rules |
| An event in a parallel branch always came first, so it looked sequential. | Rank correlation between its delay and the next gap. | 6 of 345, 4 of 165 |

The last change did **not** fix the two rules that prompted it. It works on a constructed case in which both delays vary
alike, and probably fails where the event's delay varies much less than its rival's. [Held-out seeds](#held-out-seeds) has the result on other seeds.

What remained on the development seeds was mostly timeouts and failure events that the profile never had, and rare optional messages.

**Rejected: even odds for the copies to unprofiled peer classes.** The profile could not take those steps, so its zero counts
are no evidence. Without the counts, in the `no-structure` scenario (18 hosts, seeds 3 to 6), `exact` went from 53, 49, 36 and 29% to 64,
49, 37 and 46%, but `root-cause` fell from 100, 99, 100 and 100% to 90, 87, 84 and 89%. The likely reason is that the many equally
probable paths push rare hidden failures out of the solver's beam. The counts stay.

## Field flow

Equality rates mislead: two independent fields that are 0 in 94% of messages agree in 89%. Each match therefore counts by the
inverse frequency of its value at that component, which also gives no weight to constants and instance ids. Clusters merge
only if replaying the profile with one variable predicts as well as with two; that replay also finds values that are fresh in
each iteration. Fields of failures alone never form a trace-wide variable, because a test trace rarely has two failures and a storm does.

Models from 10,000 test-environment messages were compared with models from 100,000 production messages, on 12 random
applications (seeds 20 to 31). Of 1,022 sent fields, 1,009 had the same kind of binding, 10 lacked a lookup, 2 had a false
lookup and 1 lacked a trace-wide variable; none had a false copy. Lookups are since also tested across instances, which needs
fewer samples: 9 are still missed.

## Checking a model

The first threshold for unexplained traffic, 5% of a flow, gave a finding under a current model (7 of 106 messages, with 0.6%
unexplained overall), because one run that the solver misses leaves all its messages unexplained. Requiring three separate tiles
did not remove it. The threshold is now 10%.

## Speed

At 600 hosts, 9 of the first 11 s of a build were spent in the YAML library, which rescans the document for each value with a
text unmarshaler. Host addresses now decode from the syntax node.

## Held-out seeds

Share of production activations that parse under rules mined from a test environment, without structure. Each cell is
ten seeds on 12 hosts, and counts only activations that send a call or an event
(`go test ./internal/model/learn -run - -bench HeldOut -benchtime 1x`):

| application | 3,000 profiled messages | 10,000 | 100,000 |
|---|---|---|---|
| signalling | 99.93% | 99.97% | 100.0% |
| random | 99.69% | 99.73% | 99.78% |

The remainder is mostly failure paths, so its share of failing traces is larger.

## Detailed rules: what is learned, as of `5f4e611e`

| the build | when |
|---|---|
| fails | A deployed class is in no other input and nearly has the name of one that is, or a component id does not fit in the header. |
| warns | A component's `peers` hold no receiver for a call of its rules, a peer's class has no rule, activations need paths that the static handler lacks, a call graph is ignored or forbids nothing, a class is taken for a proxy, a message cannot be observed, or a declared resource explains less than half of its conflicts. |

Rules are then named `Planner@1.5/SetRoute`. A release that lacks a handler in both inputs gets that of another, except for timers. Components without a `release` get their rules from all

A class that has no spans of its own and no static handler is a **proxy** if its `peers` handle messages that it can receive: those of the protocol on its
`ports`, or those that its callers send. Without `peers`, it forwards the requests with which the profile's traces start. It needs no rule; the build lists it in a warning.

A proxy forwards each request to one peer and returns that reply. After a call without a reply it sends 502, 503 or 504, and rarely it replies by itself. A caller that lists the
proxy sends through it. A call that nothing else handles is taken to be rewritten to one that has the same fields and starts traces. Write handlers for a component that does more.

Each class must be in the deployment or the profile. Each type must be in the protocol or the profile, be both sent and
received in this file, or answer a call that the protocol lacks. A reply that only this file names counts as a failure if a caller's case for it sends a
failure, or if its handler returns after it and has a known successful reply; `reply: {message, failure}` overrides that, and `fields` gives it a field.

| kind | mined if |
|---|---|
| lock | The same call's success, a key and one or more releasing messages explain 90% of the failures, and it rarely succeeds while the lock is held. |
| breaker | The failure skips a call that the handler otherwise makes, and follows failures of that call much more closely than other requests do. |

A test environment rarely opens a breaker. One is therefore *presumed* where a choice just before a call can reply with a failure and return, unless the
profile has such replies without earlier failed calls. An answer uses it only if the component's last two or more calls got no reply.

A Graphviz `digraph` adds the calls that the profile lacks. A node stands for a class if an identifier in its id or label is the class name,
and for a handler if a later identifier is a trigger, optionally after `on` or `handle`: `RouteManager`,
`RouteManager::onSetRoute(int)`, `(*site.Point).MovePoint`. Letter case, `-` and `_` are ignored. Paths through all other
nodes count as edges.

- An edge between two handlers that the profile never took becomes a rare optional step before the reply.
- No step is guessed between two classes of the graph without an edge.
- The graph is ignored, with a warning, if it lacks an edge that the profile takes, or if every class reaches every other. That is usual for the output of
  a compiler or of Go's `callgraph`, which cannot follow remote calls. The model is then the same as without `--structure`.

| situation | result |
|---|---|
| A static handler parses its activations. | It keeps all its paths. |
| Some activations do not parse. | A warning. The handler gains an optional step, a longer loop, a fanout, a timeout or a branch. If most still fail, it is mined instead. |
| No static handler. | It is mined: sequences, optional steps, alternatives, cases, early returns, loops, parallel branches, fanouts and timeouts. |
| A call got no reply, and its activation continued. | A timeout if such calls end at one time after their send, and otherwise `aborted`. Three activations can change a stated timeout, with a warning. |
| An activation lacks a required call while another's is in flight, or continues just after another's call. | A shared call: single flight or a batch. |
| A mined handler never took a failure path. | It may send its failure reply between any two steps, with any unused failure event, and retry once. |
| Production lists more peers than a mined sender had. | One receiver and all receivers of a class are equally likely. Peers of another class may, rarely, get a message that they handle. |
| Neither input has a message's handler. | A warning, and a rule that only replies. |
| Two fields agree far more often than by chance, or have one name and the profile does not contradict it. | They hold one variable. |

A reply that nothing shows is guessed from callers' cases, from the same call in other classes, from its name,
and from the order of `protocol.yaml`; list each call's replies after it. Mining cannot find a message
that the profile never has. Such traffic appears as `unmodeled`, and `model check` reports it.
