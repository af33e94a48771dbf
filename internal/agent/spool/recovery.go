package spool

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
	"kilntrace/internal/packets/segment"
)

const damagedSuffix = ".damaged"

// maxFileSegments exceeds the number of segments in any file.
const maxFileSegments = 1 << 20

type fileName struct {
	name          string
	epochStart    int64
	firstSequence uint64
}

// Open reads the spool in files. Every intact segment becomes pending. A file that cannot be read stays for the next start.
func Open(files fileutil.FileSystem, options Options) (*Spool, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Spool{options: options, files: files, openTime: time.Now()}
	names, err := listFiles(files)
	if err != nil {
		return nil, err
	}
	for index, name := range names {
		if index > 0 && name.firstSequence == names[index-1].firstSequence && s.newest != nil && s.newest.name == names[index-1].name {
			return nil, input.Errorf("spool files %s and %s belong to different spools; give each spool its own directory",
				s.newest.name, name.name)
		}
		endSequence := uint64(math.MaxUint64)
		if index+1 < len(names) && names[index+1].firstSequence > name.firstSequence {
			endSequence = names[index+1].firstSequence
		}
		if err := s.recoverFile(name, endSequence); err != nil {
			return nil, err
		}
	}
	if s.newest == nil {
		return s, nil
	}
	if err := s.syncFile(s.newest.name); err != nil {
		options.Logger.Error("cannot sync the newest spool file; starting a new epoch", "error", err)
		s.recovered.Final = true
	}
	return s, nil
}

// skipFile makes a new epoch and later sequence numbers follow an unreadable file, unless a later file is recovered. The
// collectors may hold any of its segments.
func (s *Spool) skipFile(name fileName, cause error) {
	s.options.Logger.Error("cannot read a spool file; the next start tries it again", "file", name.name, "error", cause)
	s.recovered.Host, s.recovered.Sequence, s.recovered.Final = s.options.Host, name.firstSequence+maxFileSegments, true
}

func listFiles(files fileutil.FileSystem) ([]fileName, error) {
	names, err := files.List()
	slices.Sort(names)
	var parsed []fileName
	for _, name := range names {
		next := fileName{name: name}
		_, scanError := fmt.Sscanf(name, fileNameFormat, &next.epochStart, &next.firstSequence)
		if scanError == nil && name == fmt.Sprintf(fileNameFormat, next.epochStart, next.firstSequence) {
			parsed = append(parsed, next)
		}
	}
	slices.SortStableFunc(parsed, func(a, b fileName) int { return cmp.Compare(a.firstSequence, b.firstSequence) })
	return parsed, err
}

// recoverFile adds the file's intact segments. Those from endSequence on are left over from a failed Append.
func (s *Spool) recoverFile(name fileName, endSequence uint64) error {
	data, err := fileutil.ReadFile(s.files, name.name)
	if err != nil {
		s.skipFile(name, err)
		return nil
	}
	file, damagedSize := &spoolFile{name: name.name}, 0
	for offset := 0; offset < len(data); {
		header, hosts, size, isIntact := readRecord(data[offset:])
		if !isIntact {
			offset, damagedSize = offset+1, damagedSize+1
			continue
		}
		if header.Host != s.options.Host {
			return input.Errorf("spool file %s belongs to host %q, not %q; give each host its own directory",
				name.name, header.Host, s.options.Host)
		}
		if header.Sequence < endSequence {
			s.addEntry(file, &header, int64(offset+recordHeaderSize), size, 0)
			file.epoch = makeEpoch(&header, name.epochStart)
			s.newest = file
			s.recovered, s.recoveredHosts = header, hosts
			s.recoveredStart = name.epochStart
		}
		offset += recordHeaderSize + size
	}
	if damagedSize > 0 {
		s.options.Logger.Warn("skipped a torn or damaged part of the spool", "file", name.name, "bytes", damagedSize)
	}
	switch {
	case file.pendingCount > 0:
	case len(data) > 0:
		err = s.files.Rename(name.name, name.name+damagedSuffix)
	default:
		err = s.files.Remove(name.name)
	}
	if err != nil {
		s.options.Logger.Warn("cannot set aside a spool file without segments", "error", err)
	}
	return nil
}

// syncFile makes a recovered file durable, since a killed agent may have left it in the page cache only.
func (s *Spool) syncFile(name string) error {
	file, err := s.files.Open(name)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close(), s.files.SyncDirectory())
}

func readRecord(data []byte) (header segment.Header, hosts []string, size int, isIntact bool) {
	if len(data) < recordHeaderSize || binary.LittleEndian.Uint32(data) > uint32(len(data)-recordHeaderSize) {
		return header, nil, 0, false
	}
	size = int(binary.LittleEndian.Uint32(data))
	header, hostSegments, err := ParseRecord(data[recordHeaderSize:][:size])
	return header, listHosts(hostSegments), size, err == nil
}
