package credentials

import (
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
)

func TestInitializeReplacesAnEmptyFileAndRefusesAnotherAuthority(t *testing.T) {
	directory, other, request := t.TempDir(), t.TempDir(), Request{AgentHosts: []string{"a"}}
	for _, next := range []string{directory, other} {
		_, err := Initialize(next, request)
		testutil.NoError(t, err)
	}
	testutil.NoError(t, os.Truncate(GetAgentPath(directory, "a"), 0))
	_, err := Initialize(directory, request)
	testutil.NoError(t, err)
	if _, err := Load(GetAgentPath(directory, "a")); err != nil {
		t.Errorf("the empty file was kept: %v", err)
	}
	testutil.NoError(t, os.Rename(filepath.Join(other, authorityName), filepath.Join(directory, authorityName)))
	if _, err := Initialize(directory, request); !input.IsError(err) {
		t.Errorf("error is %v with the key of another authority, expected an input error", err)
	}
	testutil.NoError(t, os.Remove(filepath.Join(other, "ca.pem")))
	if _, err := Initialize(other, request); !input.IsError(err) {
		t.Errorf("error is %v with credentials but no authority, expected an input error", err)
	}
}
