package cases

// openCases lists the scripts that fail today. A fix removes its script from this list.
var openCases = []openCase{
	{bug: "5.5", name: "round5/known-brief-skew-doubles-messages"},
	{bug: "capture-start", name: "decoding-capture-started-in-outage-blames-healthy-host"},
	{bug: "grpc-monitor", name: "codecs-persistent-grpc-health-check-makes-partial", isRace: true},
	{bug: "live-metric", name: "followup-live-metric-blames-waiting-callers", isRace: true},
	{bug: "long-calls", name: "round3/known-52-wrong-outcome-at-decoder-limits"},
	{bug: "moved-grpc-server", name: "inputs-old-grpc-connection-loses-its-calls"},
	{bug: "moved-times", name: "round5/known-clock-offset-exceeds-uncertainty"},
	{bug: "peer-capture", name: "clients-import-accepts-capture-of-sole-peer", isRace: true},
	{bug: "stopped-agents", name: "round5/known-stopped-agent-taints-other-traces", isRace: true},
	{bug: "unregistered-agent", name: "core-unregistered-agent-changes-complete-answers", isRace: true},
}
