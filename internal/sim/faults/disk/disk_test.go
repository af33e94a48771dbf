package disk

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"kilntrace/internal/base/testutil"
)

// The tests use raw descriptors: package os would register them with the runtime's poller, which can
// deadlock a process that also serves the file system.

func mountDisk(t *testing.T) *Disk {
	d, err := Mount(t.TempDir(), t.TempDir())
	if err != nil {
		t.Skipf("cannot mount FUSE: %v", err)
	}
	t.Cleanup(func() { testutil.NoError(t, d.Unmount()) })
	return d
}

func writeText(d *Disk, name, text string, offset int64) error {
	descriptor, err := unix.Open(filepath.Join(d.MountPoint, name), unix.O_WRONLY|unix.O_CREAT, 0o600)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	_, err = unix.Pwrite(descriptor, []byte(text), offset)
	return err
}

func syncPath(d *Disk, name string) error {
	descriptor, err := unix.Open(filepath.Join(d.MountPoint, name), unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return unix.Fsync(descriptor)
}

// expectContent matches the file, or the text "absent", against pattern.
func expectContent(t *testing.T, d *Disk, name, pattern string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(d.BackingDirectory, name))
	if err != nil {
		content = []byte("absent")
	}
	if !regexp.MustCompile("^(" + pattern + ")$").Match(content) {
		t.Errorf("file %s is %q, expected %s", name, content, pattern)
	}
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	d := mountDisk(t)
	for _, name := range []string{"appended", "overwritten"} {
		testutil.NoError(t, errors.Join(writeText(d, name, "abcd", 0), syncPath(d, name), syncPath(d, ".")))
	}
	testutil.NoError(t, errors.Join(
		writeText(d, "appended", "ef", 4), writeText(d, "appended", "gh", 6),
		writeText(d, "overwritten", "XY", 0), writeText(d, "overwritten", "ZZ", 3),
		writeText(d, "unlisted", "abcd", 0), syncPath(d, "unlisted"),
		d.LosePower(rand.New(rand.NewPCG(1, 1)))))
	expectContent(t, d, "appended", "abcde?")
	expectContent(t, d, "overwritten", "[aX]bcd")
	expectContent(t, d, "unlisted", "absent")
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	d := mountDisk(t)
	testutil.NoError(t, writeText(d, "file", "abcd", 0))
	d.SetFull(true)
	testutil.NoError(t, writeText(d, "file", "X", 0))
	for _, name := range []string{"file", "new"} {
		if err := writeText(d, name, "e", 4); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("extending %s returned %v, expected ENOSPC", name, err)
		}
	}
}

func TestRestoreUndoesBitFlipsAndNewFiles(t *testing.T) {
	d := mountDisk(t)
	testutil.NoError(t, writeText(d, "file", "a", 0))
	snapshot, err := d.TakeSnapshot()
	testutil.NoError(t, errors.Join(err, d.FlipBits(rand.New(rand.NewPCG(1, 1)), 1), writeText(d, "new", "b", 0)))
	expectContent(t, d, "file", "[^a]")
	testutil.NoError(t, d.Restore(snapshot))
	expectContent(t, d, "file", "a")
	expectContent(t, d, "new", "absent")
}
