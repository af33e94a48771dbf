package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/journeytest"
)

// writeSiteWithBadFile writes the captures of journeys and an invalid file of an unrelated host. It returns the command's options.
func writeSiteWithBadFile(t *testing.T, journeys ...journeytest.Journey) string {
	t.Helper()
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, 100*time.Second,
		strings.NewReplacer("components:\n", "  - {name: depot, addresses: [198.51.100.77]}\ncomponents:\n"))
	data, err := site.Model.Marshal()
	testutil.NoError(t, err)
	modelPath, captures := filepath.Join(t.TempDir(), "model.json"), t.TempDir()
	testutil.NoError(t, os.WriteFile(modelPath, data, 0o600))
	testutil.NoError(t, os.WriteFile(filepath.Join(captures, "depot.pcap"), []byte(strings.Repeat("no capture", 10)), 0o600))
	journeytest.AddJourneys(site.Connect(45*time.Second, journeytest.Gateway), site.Connect(45*time.Second, journeytest.Timetable),
		journeys...)
	for _, host := range []string{journeytest.Gateway.String(), journeytest.Timetable.String()} {
		frames, err := capture.ReadFrames(t.Context(), site, host, journeytest.NewRange(0, 100*time.Second))
		testutil.NoError(t, err)
		var content bytes.Buffer
		writer := capture.NewWriter(&content)
		for _, frame := range frames {
			testutil.NoError(t, writer.WritePacket(host, frame))
		}
		testutil.NoError(t, writer.Flush())
		testutil.NoError(t, os.WriteFile(filepath.Join(captures, host+".pcapng"), content.Bytes(), 0o600))
	}
	return " --component timetable --model " + modelPath + " --captures " + captures
}

func TestBadFileFailsOnlyTheTimelinesThatDependOnIt(t *testing.T) {
	var journeys []journeytest.Journey // without a pause, in which the component would be sought on every host
	for train := 1; train < 200; train++ {
		at := 45*time.Second + time.Duration(train)*50*time.Millisecond
		journeys = append(journeys, journeytest.Journey{Time: at, ServiceTime: time.Millisecond, Train: train})
	}
	around := time.Unix(0, journeytest.StartTime).Add(50 * time.Second).Format(time.RFC3339Nano)
	arguments := writeSiteWithBadFile(t, journeys...)
	runCommand(t, "timeline --radius 1s --around "+around+arguments, 0, "GetTrain")
	runCommand(t, "timeline --since 2s"+arguments, 2, "depot.pcap")
	runCommand(t, "timeline"+arguments, 2, "depot.pcap")
	runCommand(t, "search --around "+around+arguments, 2, "depot.pcap")

	arguments = writeSiteWithBadFile(t, journeytest.Journey{Time: 50 * time.Second, ServiceTime: time.Millisecond})
	runCommand(t, "timeline --around "+around+arguments, 0, "GetTrain") // the component pauses
	runCommand(t, "timeline --radius 20s --around "+around+arguments, 0, "GetTrain")
	runCommand(t, "explain --around "+around+arguments, 0, "GetTrain")

	_, captures, _ := strings.Cut(arguments, " --captures ")
	testutil.NoError(t, os.WriteFile(filepath.Join(captures, "app-1.pcapng"), []byte(strings.Repeat("no capture", 10)), 0o600))
	runCommand(t, "timeline --around "+around+arguments, 2, "app-1.pcapng") // a peer's file is needed
}
