package credentials

import (
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"unicode/utf8"

	"kilntrace/internal/base/input"
)

// maxNameLength is the limit of a common name in RFC 5280. It counts bytes here, so that the escaped name fits a file name.
const maxNameLength = 64

// checkPersonNames returns an error for a name that the audit log could not show unambiguously.
func checkPersonNames(flag string, names []string) error {
	for _, name := range names {
		isPrintable := utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool { return !strconv.IsPrint(r) })
		switch role := Role(strings.ToLower(name)); {
		case name == "" || len(name) > maxNameLength || !isPrintable || name != strings.TrimSpace(name):
			return input.Errorf("%s %q: expected 1 to %d bytes of printable text without surrounding spaces", flag, name, maxNameLength)
		case strings.Contains(name, ","):
			return input.Errorf("%s %q contains a comma; repeat the flag for each person", flag, name)
		case role == Reader || role == Admin || role == Collector:
			return input.Errorf("%s %q is the name of the shared %s.pem; give the name of a person", flag, name, role)
		}
	}
	return nil
}

// ensurePersons writes the credentials of each name into the subdirectory readers or admins.
func (i *issuer) ensurePersons(role Role, names []string) error {
	directory := i.joinPath(string(role) + "s")
	for _, name := range names {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return &input.Error{Err: err}
		}
		if err := i.ensureBrowserClient(filepath.Join(directory, url.PathEscape(name)), Holder{role, name}); err != nil {
			return err
		}
	}
	return nil
}
