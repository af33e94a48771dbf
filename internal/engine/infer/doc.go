// Package infer reconstructs what happened inside one host from the messages that it sent and received.
//
// A run is an inbound call, an inbound event or a timer, with everything that it causes on the host. Replies pair
// with their calls exactly. What remains to decide is which run sent each outbound call and event, and by which hidden
// path. Solver.SolveTile decides that for one tile, and Solver.FindRun assembles one run from the decisions.
//
// # Solving a tile
//
//  1. Scope (scope.go, lookahead.go, lookback.go). The window holds the tile and its two neighbors, later tiles while
//     competing calls are open, and earlier ones from which a long run can reach it. Package program links the rules
//     for the components and peers that the packets show. Each tile is indexed once for its three windows (tilecache.go).
//  2. Lattices (build.go, package lattice). A beam search executes the handler of each trigger over the window and
//     records its legal runs, scored by branch probabilities, delays, field values and receivers. A run that
//     fails can also have failures that its rules lack (unprofiled.go, downtime.go and silent.go in package lattice).
//  3. Calibration (calibrate.go, faults.go, associate.go, order.go). The probable edges fit the tile's own delays,
//     fault rates, key functions and service order, which rescore the lattices.
//  4. Assignment (search.go, package assign). Prices on events couple the lattices. Each takes its best path, and
//     exchanges between runs improve the result.
//  5. Outages (outage.go). If the assignment shows a blocked flow (blocked.go), a stalled component (stalls.go) or a timeout
//     that the model lacks (timeouts.go), the tile is solved again with that.
//  6. Widening (widen.go, waiting.go). Runs without a plausible path, and runs near an unexplained message, are searched again,
//     and last with waits of any length. What is left is unmodeled.
//  7. Confidence (confidence.go, origins.go, followers.go, omissions.go, truncation.go). The other paths of a run and
//     the rejected exchanges give each step's probability. It is capped where alternatives may exist that nothing
//     weighed.
//  8. Decisions (extract.go, column.go). The chosen paths are encoded against the tile's events.
//
// Leaf runs (leaf.go) and quiet runs (quiet.go) compete for no event, so the tile skips them and FindRun solves them alone.
//
// # Assembling a run
//
// FindRun follows links to the tile in which the run starts, and collects from each later tile the events that it gave
// the run (assemble.go). Usually one tile saw exactly those, and its path is used; otherwise they are parsed again
// (reconcile.go). Replaying the path yields the steps with their times, fields and causes (replay.go, propagation.go).
//
// # Invariants
//
//   - Results are pure functions of the model and the observations. Scores are fixed-point, no product is fused with a
//     sum, no map order or wall clock has an effect, and parallelism changes nothing. Any change of results needs a
//     new model.SolverRevision.
//   - Only the tile of an event decides its run, so every event is in exactly one run, and each event of a run yields
//     the same Run.
//   - A Solution is its encoded form, so a stored and a computed one cannot differ.
//   - The model never overrules a packet: a message that no rule explains becomes an unmodeled step.
//   - Work is counted in executed states and follows the traffic, not the limits that a model states. A search that is
//     cut short lowers the confidence.
//
// The constants are in the tuning.go files. journal/solver.md has the designs that were rejected.
package infer
