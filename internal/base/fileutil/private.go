package fileutil

import (
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WritePrivate replaces path atomically by a file that only its owner can read, whatever the mode of an existing file.
func WritePrivate(path string, data []byte) error {
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer file.Cleanup() // does nothing after the replacement
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
