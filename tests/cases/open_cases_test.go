package cases

// openCases lists the scripts that fail today. A fix removes its script from this list.
var openCases = []openCase{
	{bug: "long-calls", name: "round3/known-52-wrong-outcome-at-decoder-limits"},
	{bug: "peer-capture", name: "clients-import-accepts-capture-of-sole-peer", isRace: true},
	{bug: "stopped-agents", name: "round5/known-stopped-agent-taints-other-traces", isRace: true},
	{bug: "unregistered-agent", name: "core-unregistered-agent-changes-complete-answers", isRace: true},
	{bug: "incident-hosts", name: "engine-serial-worker-is-stalled-incident", isRace: true},
	{bug: "10.5", name: "round3/known-06-fresh-queries-refused-under-skew", isRace: true},
	{bug: "incident-hosts", name: "batch-slow-reader-blames-server", isRace: true},
	{bug: "5.5", name: "last-skewed-first-traffic-hides-hole"},
	{bug: "5.7", name: "round3/known-49-loss-at-both-taps-leaves-no-gap"},
}
