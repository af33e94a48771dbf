package read

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

const (
	// minRelayedCount is the number of collectors from which a relayed poll saves more than its second round trip costs.
	minRelayedCount = 5
	// maxRelayedAge is the age up to which a poll is passed on to another collector.
	maxRelayedAge = 30 * time.Millisecond
	// relayTimeout is how long a collector waits for a relayed poll before it asks every collector itself.
	// A shorter one would make all do that when the cluster is overloaded.
	relayTimeout = time.Second
)

var errIncompletePoll = errors.New("the latest poll lacks an epoch, or the responses of two collectors")

// Relay polls the watermarks for background work through one collector, which asks all others. If each asked all, every
// collector would serve collectors × hosts watermarks in each round. A Relay is safe for concurrent use.
type Relay struct {
	reader *Reader
	poller watermarkPoller
	method *rpc.Method[[]store.EpochKey, relayedPoll]
}

// relayedPoll is the merged watermarks of a pollRound, in the order of the request.
type relayedPoll struct {
	catalogIndex uint64
	watermarks   []mergedWatermark
}

// NewRelay returns the Relay of reader's collector.
func NewRelay(reader *Reader) *Relay {
	r := &Relay{reader: reader}
	r.poller.relay = r
	r.method = rpc.NewMethod(reader.cluster.Endpoint, "relayed-watermarks", epochCodec,
		rpc.Codec[relayedPoll]{Encode: encodeRelayedPoll, Decode: decodeRelayedPoll}, r.servePoll)
	return r
}

// ListPending is Reader.ListPending for a caller that tolerates watermarks which are older than maxAge. A segment
// whose copies are still being written counts as pending, since its read would have to ask other collectors.
func (r *Relay) ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error) {
	round, err := r.reader.waitForRound(ctx, &r.poller, maxAge)
	if err != nil {
		return nil, err
	}
	return round.pending, nil
}

// fetchWatermarks returns the poll of the first responsive collector, as two responses that merge to the same result. It
// returns nil if that collector has none, or the cluster is small.
func (r *Relay) fetchWatermarks(state *catalog.State, epochs []store.EpochKey) []watermarkResponse {
	members := state.Roster.Members
	index := slices.IndexFunc(members, func(member api.Member) bool { return !r.reader.cluster.IsSuspect(member) })
	if index < 0 || len(epochs) == 0 || len(members) < minRelayedCount {
		return nil
	}
	ctx, cancel := r.reader.cluster.BindToResponsivePeer(context.Background(), members[index], relayTimeout)
	defer cancel()
	poll, err := r.method.Call(ctx, members[index], epochs)
	if err != nil || len(poll.watermarks) != len(epochs) {
		return nil
	}
	latest := watermarkResponse{poll.catalogIndex, make([]epochWatermark, len(epochs))}
	confirming := watermarkResponse{poll.catalogIndex, make([]epochWatermark, len(epochs))}
	for i, merged := range poll.watermarks {
		latest.watermarks[i] = merged.epochWatermark
		confirming.watermarks[i] = epochWatermark{merged.confirmedEnd, api.UnknownSilence}
	}
	return []watermarkResponse{latest, confirming}
}

func (r *Relay) servePoll(ctx context.Context, epochs []store.EpochKey) (relayedPoll, error) {
	round, err := r.reader.waitForRound(ctx, &r.reader.poller, maxRelayedAge)
	if err != nil {
		return relayedPoll{}, err
	} else if round.silentCount >= placement.AcknowledgeCount {
		return relayedPoll{}, errIncompletePoll
	}
	poll := relayedPoll{round.catalogIndex, make([]mergedWatermark, len(epochs))}
	for i, key := range epochs {
		merged, found := round.watermarks[key]
		if !found {
			return relayedPoll{}, errIncompletePoll
		}
		poll.watermarks[i] = merged
	}
	return poll, nil
}

// The encoding of a relayedPoll is its fields in order, each a little-endian integer of 8 bytes.
const mergedWatermarkSize = 3 * integerSize

func encodeRelayedPoll(poll relayedPoll) ([]byte, error) {
	data := make([]byte, 0, integerSize+len(poll.watermarks)*mergedWatermarkSize)
	data = binary.LittleEndian.AppendUint64(data, poll.catalogIndex)
	for _, merged := range poll.watermarks {
		data = appendPair(data, uint64(merged.End), uint64(merged.Silence))
		data = binary.LittleEndian.AppendUint64(data, uint64(merged.confirmedEnd))
	}
	return data, nil
}

func decodeRelayedPoll(data []byte) (relayedPoll, error) {
	if len(data)%mergedWatermarkSize != integerSize {
		return relayedPoll{}, fmt.Errorf("relayed poll of %d bytes, expected %d and a multiple of %d", len(data),
			integerSize, mergedWatermarkSize)
	}
	poll := relayedPoll{binary.LittleEndian.Uint64(data), make([]mergedWatermark, 0, len(data)/mergedWatermarkSize)}
	for entry := range slices.Chunk(data[integerSize:], mergedWatermarkSize) {
		readField := func(index int) int64 { return int64(binary.LittleEndian.Uint64(entry[index*integerSize:])) }
		poll.watermarks = append(poll.watermarks,
			mergedWatermark{epochWatermark{readField(0), time.Duration(readField(1))}, readField(2)})
	}
	return poll, nil
}
