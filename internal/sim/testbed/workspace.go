package testbed

import (
	"context"
	"os"
	"os/exec"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/workload"
)

// Workspace is an empty directory, and the kilntrace to run in it.
type Workspace struct {
	Kilntrace   Program
	Directory   string
	IsTemporary bool
}

// OpenWorkspace creates directory, or a temporary one if that is empty. If kilntrace is empty it calls
// FindKilntrace.
func OpenWorkspace(ctx context.Context, kilntrace Program, directory string) (workspace *Workspace, err error) {
	workspace = &Workspace{kilntrace, directory, directory == ""}
	if workspace.IsTemporary {
		workspace.Directory, err = os.MkdirTemp("", "kilnsim-")
	} else {
		err = workload.CreateEmptyDirectory(directory)
	}
	if err != nil {
		return nil, err
	}
	if kilntrace == "" {
		workspace.Kilntrace, err = FindKilntrace(ctx, workspace.Directory)
	} else if _, lookupErr := exec.LookPath(string(kilntrace)); lookupErr != nil {
		err = &input.Error{Err: lookupErr}
	}
	if err != nil {
		workspace.Close()
		return nil, err
	}
	return workspace, nil
}

// Close removes the directory if it is temporary.
func (w *Workspace) Close() {
	if w.IsTemporary {
		os.RemoveAll(w.Directory)
	}
}
