package credentials

import (
	"bytes"
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"software.sslmate.com/src/go-pkcs12"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
)

func TestInitializeAddsOnlyWhatIsMissing(t *testing.T) {
	directory := t.TempDir()
	_, err := Initialize(directory,
		Request{AgentHosts: []string{"first"}, ServerNames: []string{"a.example"}})
	if err != nil {
		t.Fatal(err)
	}
	written, err := Initialize(directory, Request{
		AgentHosts: []string{"first", "../second"}, ServerNames: []string{"b.example"},
	})
	expected := []string{filepath.Join(directory, "collector.pem"),
		filepath.Join(directory, "agents", "..%2Fsecond.pem")}
	if err != nil || !slices.Equal(written, expected) {
		t.Fatalf("wrote %v (%v), expected %v", written, err, expected)
	}
	collector, err := Load(expected[0])
	if err != nil || collector.certificate.Leaf.VerifyHostname("a.example") != nil {
		t.Errorf("the reissued collector certificate lost a name: %v", err)
	}
	if agent, err := Load(expected[1]); err != nil || agent.Holder != (Holder{Agent, "../second"}) {
		t.Errorf("Load = %+v, %v", agent, err)
	}
	if info, err := os.Stat(expected[1]); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat = %v, %v, expected mode 0600", info, err)
	}
	for _, name := range []string{"ca.pem", authorityName, "absent.pem"} {
		if _, err := Load(filepath.Join(directory, name)); !input.IsError(err) || !strings.Contains(err.Error(), name) {
			t.Errorf("Load(%s) returned %v", name, err)
		}
	}
}

func TestBrowserArchiveHoldsTheReader(t *testing.T) {
	directory := t.TempDir()
	if _, err := Initialize(directory, Request{}); err != nil {
		t.Fatal(err)
	}
	archive, _ := os.ReadFile(filepath.Join(directory, "reader.p12"))
	password, _ := os.ReadFile(filepath.Join(directory, "reader.p12.password"))
	_, certificate, err := pkcs12.Decode(archive, strings.TrimSpace(string(password)))
	if err != nil || GetHolder(certificate).Role != Reader {
		t.Errorf("Decode returned %v, %v", certificate, err)
	}
}

func TestLoadRefusesAnExpiredCertificateAndWarnsOfAPublicKeyFile(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) { // its clock starts in 2000
		_, err := Initialize(directory, Request{})
		testutil.NoError(t, err)
		var logged bytes.Buffer
		defer log.SetOutput(log.Writer())
		log.SetOutput(&logged)
		for mode, expected := range map[os.FileMode]bool{0o600: false, 0o440: false, 0o644: true} {
			logged.Reset()
			testutil.NoError(t, os.Chmod(filepath.Join(directory, "admin.pem"), mode))
			_, err := Load(filepath.Join(directory, "admin.pem"))
			if err != nil || strings.Contains(logged.String(), "chmod 600") != expected {
				t.Errorf("mode %o: error %v and log %q", mode, err, logged.String())
			}
		}
	})
	_, loadErr := Load(filepath.Join(directory, "reader.pem"))
	_, issueErr := Initialize(directory, Request{AgentHosts: []string{"host"}})
	for _, err := range []error{loadErr, issueErr} {
		if !input.IsError(err) || !strings.Contains(err.Error(), "authority expired at 2009") {
			t.Errorf("error %v, expected an input error that names the expiry of the authority", err)
		}
	}
}

func TestExpiredCertificateOfAValidAuthorityIsIssuedAgain(t *testing.T) {
	directory := t.TempDir()
	request := Request{AgentHosts: []string{"host"}}
	path := GetAgentPath(directory, "host")
	_, err := Initialize(directory, Request{})
	testutil.NoError(t, err)
	synctest.Test(t, func(t *testing.T) { // its clock starts in 2000
		_, err := Initialize(directory, request)
		testutil.NoError(t, err)
	})
	if _, err := Load(path); !input.IsError(err) || !strings.Contains(err.Error(), "certificate expired at 2009") {
		t.Errorf("error %v, expected an input error that names the expiry", err)
	}
	testutil.NoError(t, os.Remove(path))
	_, issueErr := Initialize(directory, request)
	_, loadErr := Load(path)
	testutil.NoError(t, errors.Join(issueErr, loadErr))
}
