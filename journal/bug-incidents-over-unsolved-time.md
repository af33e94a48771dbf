# Ordinary refusals were incidents in an overloaded cluster

**Found by** a run on a cluster under overload, without any fault of the site: a `partial` result had `failing` lock tables and their relays, most at 0.49 and one at 0.97.

**Cause.** An overloaded cluster indexes some slots without the solver. Those have a host's traffic, but no origin of its failures, so they counted as time without any refusal.
The usual odds, of the component and of its peers, fell to nearly 0, and the ordinary refusals of the solved slots were then ten times as frequent.
While a host is missing, the failures that it passes on count as its own, and were compared with the odds of its own alone.

**Wrong guess.** That absent captures suffice. Cutting or removing 70% of the files of `full` with 120 hosts gave no incident.

**Fix.** The index marks the work of a component whose host lacks runs (`Work.UnresolvedCount`). Such time gives no usual odds, and in it the profile's share of all failure replies is usual.
Omitting that work altogether was not built: it also shows the end of a fault.

**Tests.** `TestUnsolvedTimeShowsNoUsualRateOfRefusals` had a healthy lock table `failing` before the fix. `TestFailuresThatARelayWithoutRunsPassesOnAreUsual` covers the relay, on symptoms alone.
The cluster run was not repeated, and its four `slow` incidents were not examined.

**Cost.** One integer for each count of work in a block. While a host lacks runs, its component is `failing` only from ten times the profile's share of all its failures, or from a majority.
