package export

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
)

// A subprocess exports under a limit of the file size, so its write ends after the first bytes, as on a full disk.
func TestInterruptedExportLeavesTheDirectoryUnchanged(t *testing.T) {
	const directoryVariable, earlierContent, maxFileSize = "KILNTRACE_TEST_EXPORT_DIRECTORY", "an earlier export", 100
	if directory := os.Getenv(directoryVariable); directory != "" {
		testutil.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileSize, Max: maxFileSize}))
		answer, _ := tracetest.NewRefusal()
		for _, name := range []string{"new.otlp.json", "replaced.otlp.json"} {
			format, err := FindFormat("", name)
			testutil.NoError(t, err)
			if _, err = format.WriteFile(t.Context(), filepath.Join(directory, name), &Subject{Answers: []*trace.Answer{answer}}, true); !errors.Is(err, syscall.EFBIG) {
				t.Errorf("the export of %s returned %v, expected %v", name, err, syscall.EFBIG)
			}
		}
		return
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "replaced.otlp.json")
	testutil.NoError(t, os.WriteFile(path, []byte(earlierContent), 0o600))
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), directoryVariable+"="+directory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("subprocess: %v\n%s", err, output)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
		t.Errorf("the directory has %v (%v), expected only %s", entries, err, path)
	}
	if content, err := os.ReadFile(path); string(content) != earlierContent {
		t.Errorf("%s has %q (%v), expected %q", path, content, err, earlierContent)
	}
}
