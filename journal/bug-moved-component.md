# 7.1: a moved component ended queries in an error

**Found by** an independent tester (a model), of the engine: `engine-moved-component-fails-query`.

**How it showed.** A component ran on a host that `deployment.yaml` does not list for it, beside one of its peers. Every query of its traces ended with
`fails check cross_host_inferred`.

**Cause.** The rule was written twice. The solver places a component where the packets show it, and the final check allowed an inferred step only on the
hosts that the deployment lists.

**Fix.** The check also accepts a host that the trace states as an undeclared placement of that component. It still rejects an inferred step between two hosts,
and one on a host that neither the deployment nor the trace names, so a reader always sees the `Moved:` mark.

**Test.** `TestAnswerReportsEachViolation` (`engine/check`): "inferred beside a moved component" failed before; two further rows have a placement of another
component or host, and are still rejected. The case and its control hold.

**Cost.** None. **Left.** The packet that shows the move can belong to another trace, so the check cannot verify an undeclared placement from the answer alone.
