package catalog

import (
	"testing"

	"github.com/hashicorp/raft"
)

func openTestLog(t testing.TB, directory string) *logStore {
	log, err := openLogStore(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.file.Close() })
	return log
}

// FuzzCorruptLog checks that any overwritten bytes leave a prefix of the entries, and a usable log.
func FuzzCorruptLog(f *testing.F) {
	f.Add(uint16(0), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint16(300), []byte{'7'})
	f.Add(uint16(5000), []byte{1})
	f.Fuzz(func(t *testing.T, offset uint16, garbage []byte) {
		directory := t.TempDir()
		log := openTestLog(t, directory)
		for index := range uint64(5) {
			if err := log.StoreLog(&raft.Log{Index: index + 1, Term: 1, Data: []byte("command")}); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := log.file.WriteAt(garbage, int64(offset)); err != nil {
			t.Fatal(err)
		}
		reopened := openTestLog(t, directory)
		last := reopened.getLastPosition().Index
		if int64(offset) >= log.size && last != 5 {
			t.Fatalf("garbage after the last record left %d of 5 entries", last)
		}
		for index := range last {
			if entry := new(raft.Log); reopened.GetLog(index+1, entry) != nil || string(entry.Data) != "command" {
				t.Fatalf("entry %d = %+v", index+1, entry)
			}
		}
		err := reopened.StoreLog(&raft.Log{Index: last + 1, Term: 2, Data: []byte("another")})
		position := openTestLog(t, directory).getLastPosition()
		if err != nil || position != (logPosition{2, last + 1}) {
			t.Fatalf("after an append (%v) the log ends at %+v", err, position)
		}
	})
}

func BenchmarkStoreLog(b *testing.B) {
	log := openTestLog(b, b.TempDir())
	for index := uint64(1); b.Loop(); index++ {
		if err := log.StoreLog(&raft.Log{Index: index, Term: 1, Data: make([]byte, 200)}); err != nil {
			b.Fatal(err)
		}
	}
}
