package faults

import "slices"

// faultTraits restrict which schedules may have a kind of fault.
type faultTraits uint16

const (
	needsCapture     faultTraits = 1 << iota // the agents must capture from an interface
	destroysData                             // one collector's copies may be gone
	removesCollector                         // the collector does not return
	restartsAll                              // needs every voter, until an absent one has been replaced
	onlyFirst                                // too costly to be added to other faults
	deletesData                              // on purpose, so it follows the final queries
	needsImports                             // the agents must import files
	needsZones                               // three, of two collectors each
	needsTiebreaker                          // beside two zones of three; no other fault is added, since it may leave copies in one zone
)

type faultKind struct {
	name   string
	traits faultTraits
	// inject causes the fault, undoes it, and waits until the processes have recovered.
	inject func(*injection) error
}

var faultKinds = []*faultKind{
	{"kill", 0, (*injection).killCollector},
	{"leader-kill", 0, (*injection).killLeader},
	{"majority-kill", 0, (*injection).killMajority},
	{"death", destroysData | removesCollector, (*injection).destroyCollector},
	{"power-loss", 0, (*injection).cutPower},
	{"power-loss-all", restartsAll, (*injection).cutPowerOfAll},
	{"pause", 0, (*injection).pauseCollector},
	{"leader-pause", 0, (*injection).pauseLeader},
	{"rolling-restart", 0, (*injection).restartSequentially},
	{"restart-all", restartsAll, (*injection).restartAll},
	{"full-disk", 0, (*injection).fillDisks},
	{"slow-disk", 0, (*injection).slowDisk},
	{"bit-flips", destroysData, (*injection).flipBits},
	{"empty-disk", destroysData, (*injection).eraseDisk},
	{"old-disk", destroysData, (*injection).restoreOldDisk},
	{"isolated-disk-loss", destroysData, (*injection).eraseIsolatedDisk},
	{"partition", 0, (*injection).splitCluster},
	{"leader-partition", 0, (*injection).isolateLeader},
	{"one-way-packets", 0, (*injection).dropPacketsOneWay},
	{"one-way-requests", 0, (*injection).dropRequestsOneWay},
	{"broken-link", 0, (*injection).breakLink},
	{"add-collector", 0, (*injection).addCollector},
	{"decommission", destroysData | removesCollector, (*injection).decommissionCollector},
	{"agent-kill", 0, (*injection).killAgent},
	{"agent-restart", needsCapture, (*injection).restartAgent},
	{"agent-pause", needsCapture, (*injection).pauseAgent},
	{"full-spool", needsCapture, (*injection).fillSpool},
	{"lost-spool", needsCapture, (*injection).loseSpool},
	{"duplicate-agent", needsCapture, (*injection).duplicateAgent},
	{"agent-takeover", needsCapture, (*injection).alternateAgents},
	{"outage", 0, (*injection).disconnectAgents},
	{"lost-acknowledgements", 0, (*injection).dropAcknowledgements},
	{"hot-host", needsCapture, (*injection).floodHost},
	{"overload", onlyFirst, (*injection).overloadCollector},
	{"day-query", 0, (*injection).queryWholeDay},
	{"model-publication", 0, (*injection).publishModel},
	{"bad-input", 0, (*injection).sendBadInput},
	{"failed-disk", 0, (*injection).failDisk},
	{"hung-disk", 0, (*injection).hangDisk},
	{"leader-inbound-cut", 0, (*injection).cutLeaderInbound},
	{"leader-outbound-cut", 0, (*injection).cutLeaderOutbound},
	{"follower-inbound-cut", 0, (*injection).cutFollowerInbound},
	{"follower-outbound-cut", 0, (*injection).cutFollowerOutbound},
	{"half-partition", 0, (*injection).splitInHalves},
	{"zone-partition", needsZones, (*injection).isolateZone},
	{"packet-loss", 0, (*injection).loseAnyPackets},
	{"leader-packet-loss", 0, (*injection).loseLeaderPackets},
	{"small-mtu", 0, (*injection).dropLargePackets},
	{"delayed-command", 0, (*injection).delayCommand},
	{"later-model", 0, (*injection).publishLaterModel},
	{"expiry", deletesData | onlyFirst, (*injection).expireData},
	{"epoch-removal", deletesData | onlyFirst | needsImports, (*injection).removeEpoch}, // the last live epoch cannot be removed
	{"zone-loss", destroysData | onlyFirst | needsTiebreaker, (*injection).destroyZone},
}

// mirrorPause is added to the faults of some schedules.
var mirrorPause = &faultKind{"mirror-pause", needsCapture, (*injection).pauseMirror}

// selectableKinds are those that ScheduleOptions can name.
var selectableKinds = append(slices.Clip(faultKinds), mirrorPause)

// lateImport uploads the capture of a host that was absent while the collectors presolved the others.
var lateImport = &faultKind{"late-import", 0, (*injection).importLateHost}

// derivedDamage follows the late fault of some schedules.
var derivedDamage = &faultKind{"derived-damage", 0, (*injection).damageDerivedFiles}

// lateKindNames are the faults that follow presolving: each can make derived records stale, damaged or unreachable.
var lateKindNames = []string{"model-publication", "bit-flips", "full-disk", "kill", "power-loss-all", "restart-all",
	"old-disk", "partition"}

// ListKinds returns the names of the kinds of fault.
func ListKinds() (names []string) {
	for _, kind := range selectableKinds {
		names = append(names, kind.name)
	}
	return names
}
