package api

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"net/http"
)

// An agent that finds another process in its epoch continues under a fork of it: an epoch whose id has the same low bits. The
// collectors store both captures, whichever of them owns the time.

// lineageBits is the number of low bits that the id of a fork shares with that of its origin.
const lineageBits = 48

// ForkEpoch returns the id of a new fork of an epoch. Memory clones share the state of math/rand, but not that of the kernel.
func ForkEpoch(id uint64) uint64 {
	var random [2]byte
	_, _ = rand.Read(random[:]) // it never fails
	return id ^ uint64(max(1, binary.LittleEndian.Uint16(random[:])))<<lineageBits
}

// AreForks reports whether two different epochs descend from one spool.
func AreForks(a, b uint64) bool { return a != b && (a^b)<<(64-lineageBits) == 0 }

// PreferencePath is the route of PreferEpoch.
const PreferencePath = EpochsPath + "/preference"

// PreferenceRequest names the epoch whose capture is the real one, where an agent and its clone have both captured a host.
type PreferenceRequest struct {
	Host  string `json:"host"`
	Epoch string `json:"epoch"`
	Force bool   `json:"force,omitempty"` // also revise the earlier choices between this epoch and another
}

// PreferEpoch resolves the disputes of an epoch in its favor, and returns the ranges of its host.
func (c *Client) PreferEpoch(ctx context.Context, request PreferenceRequest) (epochs []EpochInfo, err error) {
	err = c.requestChange(ctx, http.MethodPost, PreferencePath, request, &epochs)
	return epochs, err
}
