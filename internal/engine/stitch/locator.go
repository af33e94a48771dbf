package stitch

import (
	"encoding/binary"
	"encoding/hex"
	"strings"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	locatorSize = 16
	// HashBits is the size of Locator.Hash. The host index takes the other 20 bits of the second word.
	HashBits = 44
	hashMask = 1<<HashBits - 1
)

// Locator identifies one message at one tap, and says where to find it. A trace id is the locator of the
// trace's first observed message.
type Locator struct {
	Host deployment.HostIndex
	Time int64
	Hash uint64 // of the wire.ID
}

// NewLocator returns the locator of a message of host.
func NewLocator(host deployment.HostIndex, message *wire.Message) Locator {
	id := &message.ID
	data := make([]byte, 0, 64)
	data, _ = id.Flow.Source.AppendBinary(data) // never fails
	data, _ = id.Flow.Destination.AppendBinary(data)
	data = binary.BigEndian.AppendUint64(append(data, byte(id.Flow.Transport)), id.Sequence)
	data = binary.BigEndian.AppendUint32(data, id.Ordinal)
	return Locator{host, message.Time, xxhash.Sum64(data) & hashMask}
}

// ParseLocator is the inverse of Locator.String.
func ParseLocator(text string) (Locator, error) {
	data, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(data) != locatorSize || binary.BigEndian.Uint64(data) > uint64(timeline.MaxTime) {
		return Locator{}, input.Errorf("%q is not a trace id: expected the %d hexadecimal digits that explain or search printed",
			text, 2*locatorSize)
	}
	word := binary.BigEndian.Uint64(data[8:])
	return Locator{deployment.HostIndex(word >> HashBits), int64(binary.BigEndian.Uint64(data)), word & hashMask}, nil
}

// String returns 32 hexadecimal digits.
func (l Locator) String() string {
	var data [locatorSize]byte
	binary.BigEndian.PutUint64(data[:], uint64(l.Time))
	binary.BigEndian.PutUint64(data[8:], uint64(l.Host)<<HashBits|l.Hash)
	return hex.EncodeToString(data[:])
}
