package main

import (
	"strings"
	"testing"

	"kilntrace/internal/cluster/collector/collectortest"
)

func TestClusterCommands(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	checkCommand := func(line string, expectedStatus int, expectedText string) string {
		t.Helper()
		return runCommand(t, strings.NewReplacer("ADDRESS", cluster.Addresses[0], "DIR", t.TempDir()).Replace(line),
			expectedStatus, expectedText)
	}
	version := checkCommand("model publish ../../internal/model/testdata/site.model --server ADDRESS", 0, "")
	checkCommand("model list --server ADDRESS --format json", 0, `"version":"`+version+`"`)
	checkCommand("status --server ADDRESS", 0, "never_seen")
	checkCommand("status --server ADDRESS --timezone +05:45", 0, "+05:45")
	checkCommand("status --server ADDRESS --since 2d", 2, "exceeds the limit")
	output := checkCommand("hold --server ADDRESS --start 2027-01-08T03:00:00Z --end 2027-01-08T03:30:00Z", 3,
		"2027-01-08T03:00:00.000Z  2027-01-08T03:30:00.000Z  not_captured")
	id, _, _ := strings.Cut(output, "\n")
	checkCommand("hold list --server ADDRESS", 0, id+"  2027-01-08T02:57:00.000Z  2027-01-08T03:33:00.000Z")
	checkCommand("hold release "+id+" --server ADDRESS", 0, "")
	checkCommand("hold release "+id+" --server ADDRESS", 2, "no hold has the id")
	checkCommand("hold --server ADDRESS --since 1h --host misspelt", 2, `unknown host "misspelt"`)
	checkCommand("epoch list --server ADDRESS", 0, "EPOCH")
	checkCommand("epoch remove h 1f --server ADDRESS", 2, `host "h" has no epoch 000000000000001f`)
	checkCommand("model publish ../../internal/model/testdata/site.model --from yesteryear --server ADDRESS", 2,
		"--from")
	checkCommand("decommission ADDRESS --server ADDRESS", 2, "an acknowledgement requires 2")
	checkCommand("init --output DIR --agent ctl-001", 0, "agents/ctl-001.pem")
	checkCommand("collector --listen 127.0.0.1:0 --data-dir DIR", 2, "bootstrap")
	checkCommand("collector --listen 127.0.0.1:0 --data-dir DIR --bootstrap --max-disk large", 2, "--max-disk")
}
