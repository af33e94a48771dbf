package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
)

// formatVersion increases when the files or their meaning change. Older files are ignored until they expire.
const formatVersion = 18

// sectionHeaderSize is the size of the length and the CRC-32C, both little-endian, before each section.
const sectionHeaderSize = 8

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Store holds the index of one model in files. It keeps nothing in memory and is safe for concurrent use.
// A file that fails its checksum is removed, and then recomputed like any absent one.
type Store struct {
	*Rules
	directory string
}

// NewStore returns the store of rules.Model under root, which several models may share.
func NewStore(root string, rules *Rules) *Store {
	return &Store{rules, filepath.Join(root, fmt.Sprintf("%s-%d", rules.Model.Version(), formatVersion))}
}

// GetEntryVariant returns a number that distinguishes the stored entries of this model and format from all others.
func (s *Store) GetEntryVariant() uint64 {
	return xxhash.Sum64String("search/" + filepath.Base(s.directory))
}

// getBlockPath groups files into one directory per hour.
func (s *Store) getBlockPath(block Block) string {
	start := block.Range().Start
	return filepath.Join(s.directory, "blocks", strconv.FormatInt(start/int64(time.Hour), 10), strconv.FormatInt(start, 10))
}

// WriteBlock replaces the stored content of a block.
func (s *Store) WriteBlock(content *Content) error {
	return writeSections(s.getBlockPath(content.Block), encodeContent(content)...)
}

// ReadDependencies returns the dependencies of block, or an error if it is not stored.
func (s *Store) ReadDependencies(block Block) (dependencies Dependencies, err error) {
	err = readSections(s.getBlockPath(block), func(file *sectionReader) error {
		section, err := file.readSection(nil)
		if err == nil {
			dependencies, err = decodeDependencies(section, block)
		}
		return err
	})
	return dependencies, err
}

// ListBlocks yields those of blocks that are stored, with their dependencies. It lists each directory once.
func (s *Store) ListBlocks(blocks []Block) iter.Seq2[Block, Dependencies] {
	return func(yield func(Block, Dependencies) bool) {
		listed := map[string]bool{} // directories and files
		for _, block := range blocks {
			path := s.getBlockPath(block)
			if directory := filepath.Dir(path); !listed[directory] {
				listed[directory] = true
				files, _ := os.ReadDir(directory) // an absent directory holds no block
				for _, file := range files {
					listed[filepath.Join(directory, file.Name())] = true
				}
			}
			if !listed[path] {
				continue
			}
			if dependencies, err := s.ReadDependencies(block); err == nil && !yield(block, dependencies) {
				return
			}
		}
	}
}

func writeSections(path string, sections ...[]byte) error {
	var data []byte
	for _, section := range sections {
		data = binary.LittleEndian.AppendUint32(data, uint32(len(section)))
		data = append(binary.LittleEndian.AppendUint32(data, crc32.Checksum(section, checksumTable)), section...)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	// The file is not synced: after a power loss it fails its checksum, and is built again.
	file, err := os.CreateTemp(filepath.Dir(path), ".partial-")
	if err != nil {
		return err
	}
	_, writeErr := file.Write(data)
	err = errors.Join(writeErr, file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

type sectionReader struct{ io.LimitedReader }

// readSections passes the file at path to read, and removes the file if read finds it corrupt.
func readSections(path string, read func(*sectionReader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = read(&sectionReader{io.LimitedReader{R: file, N: info.Size()}})
	}
	if errors.Is(err, errCorrupt) {
		return errors.Join(fmt.Errorf("%s: %w", path, err), os.Remove(path))
	}
	return err
}

// readSection returns the next section, in buffer if it fits.
func (r *sectionReader) readSection(buffer []byte) ([]byte, error) {
	var header [sectionHeaderSize]byte
	_, err := io.ReadFull(r, header[:])
	length := binary.LittleEndian.Uint32(header[:])
	if err != nil || int64(length) > r.N {
		return nil, fmt.Errorf("%w: a section is truncated: it declares %d bytes, and %d remain", errCorrupt, length, r.N)
	}
	section := slices.Grow(buffer[:0], int(length))[:length]
	if _, err := io.ReadFull(r, section); err != nil || crc32.Checksum(section, checksumTable) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: a section of %d bytes fails its checksum", errCorrupt, length)
	}
	return section, nil
}

// RemoveExpired removes the files under root that were written before cutoff, and the emptied directories.
func RemoveExpired(root string, cutoff time.Time) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil // a directory that cannot be listed has been removed, or not yet created
		}
		if info, err := entry.Info(); err != nil || !info.ModTime().Before(cutoff) {
			return nil
		}
		err = os.Remove(path)
		_ = os.Remove(filepath.Dir(path)) // fails while the directory holds other files
		return err
	})
}
