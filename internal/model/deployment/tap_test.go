package deployment

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
)

func loadTaps(t *testing.T, taps string) (*Deployment, error) {
	path := filepath.Join(t.TempDir(), "deployment.yaml")
	testutil.NoError(t, os.WriteFile(path, []byte(`hosts:
  - {name: a, addresses: [192.0.2.1, 192.0.2.9]}
  - {name: b, addresses: [192.0.2.2]}
  - {name: c, addresses: [192.0.2.3, 192.0.2.9]}
  - {name: d, addresses: [192.0.2.4], captured: false}
components: [{id: 1, name: one, class: One, host: a}]
taps: [`+taps+"]\n"), 0o644))
	return Load(path)
}

func TestHostsOfATapShareIt(t *testing.T) {
	site, err := loadTaps(t, "{name: switch, hosts: [a, b]}")
	testutil.NoError(t, err)
	if !site.ShareTap(0, 1) || site.ShareTap(0, 2) || site.ShareTap(2, 3) {
		t.Error("expected that only the hosts a and b share a tap")
	}
	if first := site.ListMirrors()[0].Hosts[0]; len(first.Addresses) != 1 || len(first.ServiceAddresses) != 1 {
		t.Errorf("host a is %+v, expected one address of its own and one service address", first)
	}
}

func TestInvalidTapIsRefusedWithItsLine(t *testing.T) {
	for taps, expected := range map[string]string{
		"{hosts: [a]}":                                 "has no name",
		"{name: a, hosts: [b]}":                        "name of a host",
		"{name: s, hosts: []}":                         "has no hosts",
		"{name: s, hosts: [x]}":                        "unknown host",
		"{name: s, hosts: [d]}":                        "captured: false",
		"{name: s, hosts: [a, a]}":                     "twice",
		"{name: s, hosts: [a]}, {name: s, hosts: [b]}": "duplicate tap",
		"{name: s, hosts: [a]}, {name: t, hosts: [a]}": "also belongs",
	} {
		if _, err := loadTaps(t, taps); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "deployment.yaml:7") {
			t.Errorf("%s gives the error %v, expected %q in line 7", taps, err, expected)
		}
	}
}
