# Bug 2.7: expired imports make the poll of the watermarks quadratic

**Found by** an independent reviewer (a model).

**How it showed.** After 10,000 expired imports, an idle collector was busy and refused queries.

**Cause.** `Host.ListReadable` merged all expired ranges for each span.

**Fix.** It subtracts only the expired ranges of that span.

**Tests.** `TestListReadableIsLinearInTheExpiredImports`.

**Cost.** None.

**Left.** Expired spans stay in the catalog.
