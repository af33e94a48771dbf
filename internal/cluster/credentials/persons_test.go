package credentials

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"software.sslmate.com/src/go-pkcs12"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
)

func TestReissuedPersonGetsANewBrowserArchive(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	stem := filepath.Join(directory, "readers", "..%2FZo%C3%AB%20Li")
	serials := map[string]bool{}
	for range 2 {
		testutil.NoError(t, os.RemoveAll(stem+".pem"))
		_, err := Initialize(directory, Request{Readers: []string{"../Zoë Li"}})
		testutil.NoError(t, err)
		identity, err := Load(stem + ".pem")
		testutil.NoError(t, err)
		archive, _ := os.ReadFile(stem + ".p12") // an absent file fails to decode
		password, _ := os.ReadFile(stem + ".p12.password")
		_, certificate, err := pkcs12.Decode(archive, strings.TrimSpace(string(password)))
		testutil.NoError(t, err)
		if serial := identity.GetSerial(); identity.Holder != (Holder{Reader, "../Zoë Li"}) || GetSerial(certificate) != serial || serials[serial] {
			t.Errorf("holder %+v with serial %s, archive with serial %s, earlier serials %v", identity.Holder, serial, GetSerial(certificate), serials)
		}
		serials[identity.GetSerial()] = true
	}
}

func TestAmbiguousPersonNamesAreRefused(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"", " alice", "alice,bob", "Admin", "a\nb", "a\x1b[2J", "a\u202eb", "\xff", strings.Repeat("a", maxNameLength+1)} {
		if paths, err := Initialize(t.TempDir(), Request{Admins: []string{name}}); !input.IsError(err) || len(paths) > 0 {
			t.Errorf("the name %q gives the files %v and the error %v, expected only an input error", name, paths, err)
		}
	}
}

func TestParseSerial(t *testing.T) {
	t.Parallel()
	serial := "00" + strings.Repeat("1f", 19)
	for text, expected := range map[string]string{
		serial: serial, "serial=" + strings.ToUpper(serial[2:]) + "\r\n": serial, "00" + strings.Repeat(":1F", 19): serial,
		"": "", "1f": "", serial[1:]: "", serial + "00": "", "-" + serial[1:]: "", "zz" + serial[2:]: "",
	} {
		if actual, err := ParseSerial(text); actual != expected || input.IsError(err) != (expected == "") {
			t.Errorf("ParseSerial(%q) = %q, %v; expected %q", text, actual, err, expected)
		}
	}
}
