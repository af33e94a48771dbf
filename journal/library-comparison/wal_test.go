package comparison

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"

	"kilntrace/internal/base/testutil"
)

func openWAL(directory string) (*wal.WAL, error) {
	return wal.Open(directory, wal.WithSegmentSize(256<<10), wal.WithLogger(hclog.NewNullLogger()))
}

func makeEntry(index uint64) *raft.Log {
	return &raft.Log{Index: index, Term: 1, Data: bytes.Repeat([]byte{'a' + byte(index%26)}, 200)}
}

// BenchmarkStoreLog is the counterpart of the one in package catalog.
func BenchmarkStoreLog(b *testing.B) {
	log, err := openWAL(b.TempDir())
	testutil.NoError(b, err)
	defer log.Close()
	for index := uint64(1); b.Loop(); index++ {
		testutil.NoError(b, log.StoreLog(makeEntry(index)))
	}
}

// BenchmarkBitFlips counts what becomes of a log of 50 entries in which one bit is inverted.
func BenchmarkBitFlips(b *testing.B) {
	const entryCount = 50
	random, counts := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	for b.Loop() {
		directory := b.TempDir()
		log, err := openWAL(directory)
		testutil.NoError(b, err)
		for index := range uint64(entryCount) {
			testutil.NoError(b, log.StoreLog(makeEntry(index+1)))
		}
		testutil.NoError(b, log.Close())
		paths, _ := filepath.Glob(filepath.Join(directory, "*.wal"))
		data, err := os.ReadFile(paths[0])
		testutil.NoError(b, err)
		data[random.IntN(len(bytes.TrimRight(data, "\x00")))] ^= 1 << random.IntN(8)
		testutil.NoError(b, os.WriteFile(paths[0], data, 0o600))
		copied := b.TempDir() // Close keeps the lock on the metadata file
		testutil.NoError(b, os.CopyFS(copied, os.DirFS(directory)))
		counts[classifyLog(copied, entryCount)]++
	}
	for outcome, count := range counts {
		b.ReportMetric(float64(count), outcome)
	}
}

func classifyLog(directory string, entryCount uint64) (outcome string) {
	defer func() {
		if recover() != nil {
			outcome = "panics"
		}
	}()
	log, err := openWAL(directory)
	if err != nil {
		return "errors"
	}
	defer log.Close()
	for index := range entryCount {
		var entry raft.Log
		switch err := log.GetLog(index+1, &entry); {
		case errors.Is(err, raft.ErrLogNotFound):
			return "shortened"
		case err != nil:
			return "errors"
		case fmt.Sprint(entry.Index, entry.Term, entry.Type, entry.Data) != fmt.Sprint(index+1, 1, raft.LogCommand, makeEntry(index+1).Data):
			return "wrong-entries"
		}
	}
	return "intact"
}
