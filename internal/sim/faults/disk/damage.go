package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Snapshot is the content of a disk, by the path of each file in the backing directory. The zero value
// is an empty disk.
type Snapshot map[string][]byte

// TakeSnapshot returns the present content. Writes wait meanwhile.
func (d *Disk) TakeSnapshot() (Snapshot, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	snapshot := Snapshot{}
	return snapshot, filepath.WalkDir(d.BackingDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			snapshot[path], err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // it was renamed or removed meanwhile
			delete(snapshot, path)
			return nil
		}
		return err
	})
}

// Restore replaces the content with snapshot. No process may be using the disk.
func (d *Disk) Restore(snapshot Snapshot) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.clearUndoLog()
	entries, err := os.ReadDir(d.BackingDirectory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.BackingDirectory, entry.Name())))
	}
	for path, data := range snapshot {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
	}
	return err
}

// FlipBits inverts up to flipCount bits in every file, outside any preallocated zeros at its end.
func (d *Disk) FlipBits(random *rand.Rand, flipCount int) error {
	snapshot, err := d.TakeSnapshot()
	for _, path := range slices.Sorted(maps.Keys(snapshot)) {
		if data := bytes.TrimRight(snapshot[path], "\x00"); len(data) > 0 {
			err = errors.Join(err, flipFileBits(path, data, random, flipCount))
		}
	}
	return err
}

// DamageFiles deletes, truncates or corrupts each file below the directory with the given name, at random.
func (d *Disk) DamageFiles(random *rand.Rand, directory string) error {
	const bytesPerFlip = 1000
	snapshot, err := d.TakeSnapshot()
	for _, path := range slices.Sorted(maps.Keys(snapshot)) {
		data := snapshot[path]
		if !strings.HasPrefix(path, filepath.Join(d.BackingDirectory, directory)+"/") || len(data) == 0 {
			continue
		}
		var damageErr error
		switch random.IntN(5) {
		case 0:
			damageErr = os.Remove(path)
		case 1:
			damageErr = os.Truncate(path, random.Int64N(int64(len(data))))
		default:
			damageErr = flipFileBits(path, data, random, 1+len(data)/bytesPerFlip)
		}
		if !errors.Is(damageErr, fs.ErrNotExist) {
			err = errors.Join(err, damageErr)
		}
	}
	return err
}

func flipFileBits(path string, data []byte, random *rand.Rand, flipCount int) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for range flipCount {
		offset := random.IntN(len(data))
		if _, err := file.WriteAt([]byte{data[offset] ^ 1<<random.IntN(8)}, int64(offset)); err != nil {
			return err
		}
	}
	return nil
}
