package capture

import (
	"path/filepath"
	"strings"
	"testing"

	"kilntrace/internal/packets/capture/capturetest"
)

func TestUnreadableFileIsAnErrorUnlessItContinuesARotation(t *testing.T) {
	contents := [][]byte{nil, make([]byte, 4096), capturetest.EncodePcap(t, makeDatagrams(t, 2, 0, 1))[:30]}
	for _, test := range []struct {
		whole      []string
		unreadable string
		isError    bool
	}{
		{[]string{"eth0.pcap"}, "eth1.pcap", true},
		{[]string{"eth0.pcap", "eth0.pcap1"}, "eth1.pcap.xz", true},
		{[]string{"eth0-20270108.pcap", "eth0-20270109.pcap"}, "eth1-20270109.pcap", true},
		{[]string{"ens192.pcap"}, "ens224.pcap", true},
		{[]string{"ens33.pcap"}, "ens34.pcap", true},
		{[]string{"ens192-1.pcap", "ens192-2.pcap"}, "ens224-1.pcap", true},
		{[]string{"bond0.100.pcap"}, "bond0.101.pcap", true},
		{[]string{"10.0.0.1.pcap"}, "10.0.0.2.pcap", true},
		{[]string{"port-8080.pcap"}, "port-9090.pcap", true},
		{[]string{"cap1.pcap", "cap2.pcap"}, "eth1.pcap", true},
		{[]string{"dump-2026-09-21.pcap"}, "dump.pcap", false},
		{[]string{"dump-1.pcap", "dump-2.pcap"}, "dump.pcap", false},
		{[]string{"dump-Mon.pcap", "dump-Tue.pcap"}, "dump-Wed.pcap", false},
		{[]string{"ens192-2027-01-08T23-59-00.pcap"}, "ens192-2027-01-09T00-04-00.pcap", false},
		{[]string{"eth0_12-00-00.pcap"}, "eth0_12-00-15.pcap", false},
		{[]string{"12-00.pcap"}, "12-15.pcap", false},
		{[]string{"trace-1300.pcap"}, "trace-1400.pcap", false},
		{[]string{"trace-2355.pcap"}, "trace-0000.pcap", false},
		{[]string{"port-1433.pcap"}, "port-1521.pcap", true},
		{[]string{"t-2027-01-10_12.00.00.pcap"}, "t-2027-01-10_12.05.00.pcap", false},
		{[]string{"t-12.00.00.pcap"}, "t-12.05.00.pcap", false},
		{[]string{"t-10.12.13.14.pcap"}, "t-10.12.13.20.pcap", true},
		{[]string{"2027/01/31/22.pcap", "2027/01/31/23.pcap"}, "2027/02/01/00.pcap", false},
		{[]string{"t-23h50m.pcap", "t-23h55m.pcap"}, "t-00h00m.pcap", false},
		{[]string{"eth0-23h55m.pcap"}, "eth1-00h00m.pcap", true},
		{[]string{"eth0.pcap"}, "eth0.pcap1", false},
		{[]string{"eth0_00001_20270108120000.pcapng"}, "eth0_00002_20270108120100.pcapng", false},
		{[]string{"dump-1.pcap"}, "dump-2.pcap", false},
		{[]string{"cap1.pcap", "cap2.pcap"}, "cap3.pcap", false},
		{[]string{"eth0.pcap"}, "notes.txt", false},
	} {
		for index, content := range contents {
			directory := t.TempDir()
			for position, name := range test.whole {
				writePcap(t, directory, name, makeDatagrams(t, 1, int64(10*position), int64(10*position+10)))
			}
			if index > 0 && test.unreadable == "notes.txt" {
				content = []byte("text")
			}
			capturetest.WriteFile(t, filepath.Join(directory, test.unreadable), content)
			recording, err := OpenRecording(directory)
			if err == nil {
				recording.Close()
			}
			if (err != nil) != test.isError || err != nil && !strings.Contains(err.Error(), test.unreadable) {
				t.Errorf("%+v with content %d gives the error %v", test, index, err)
			}
		}
	}
}

func TestFileOfAnInterfaceThatIsCutEarlyEndsTheCoverage(t *testing.T) {
	directory := t.TempDir()
	writePcap(t, directory, "eth0.pcap", makeDatagrams(t, 1, 0, 30))
	cut := capturetest.EncodePcap(t, makeDatagrams(t, 2, 0, 2))
	capturetest.WriteFile(t, filepath.Join(directory, "eth1.pcap"), cut[:len(cut)-5])
	requireOnlyHole(t, "cut file", openTestRecording(t, directory), [2]int64{2, 30})
}
