// Package history records what agents and users send to a cluster and get back, and the faults that
// are injected meanwhile. A history is a directory of JSON Lines files, one for each recording process.
package history

import (
	"encoding/hex"
	"hash/crc32"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/segment"
)

var processStart = time.Now()

// Now returns the time of an event in Unix nanoseconds. It ignores steps of the system clock.
func Now() int64 { return processStart.UnixNano() + int64(time.Since(processStart)) }

// Since returns the interval from start, a result of Now, to the present.
func Since(start int64) timeline.Range { return timeline.Range{Start: start, End: Now()} }

// SegmentID is the content hash of a segment.
type SegmentID string

// GetSegmentID returns the id of the segment with the given header.
func GetSegmentID(header segment.Header) SegmentID {
	return SegmentID(hex.EncodeToString(header.Hash[:]))
}

// HashPacket returns the value of Packet.Checksum for a frame.
func HashPacket(frame []byte) uint32 { return crc32.ChecksumIEEE(frame) }

// History is a set of events. Each line of a file is one History.
type History struct {
	Replays      []Replay      `json:"replays,omitempty"`
	Segments     []Segment     `json:"segments,omitempty"`
	Discarded    []SegmentID   `json:"discarded,omitempty"` // were in a spool that a fault destroyed
	Uploads      []Upload      `json:"uploads,omitempty"`
	Queries      []Query       `json:"queries,omitempty"`
	Searches     []Search      `json:"searches,omitempty"`
	Timelines    []Search      `json:"timelines,omitempty"`
	Exports      []Search      `json:"exports,omitempty"` // Parameters is a trace id, and Result a bundle
	Deletions    []Deletion    `json:"deletions,omitempty"`
	Publications []Publication `json:"publications,omitempty"`
	Holds        []string      `json:"holds,omitempty"` // the ids of those that were acknowledged
	HoldLists    []HoldList    `json:"hold_lists,omitempty"`
	BadRequests  []BadRequest  `json:"bad_requests,omitempty"`
	Faults       []Fault       `json:"faults,omitempty"`
	Exits        []Exit        `json:"exits,omitempty"`
	Audits       []Audit       `json:"audits,omitempty"`
	Lookups      []Lookups     `json:"lookups,omitempty"`
}

// Replay lists frames that were written to the interface of a host.
type Replay struct {
	Host    string   `json:"host"`
	Packets []Packet `json:"packets"`
}

// Packet is a frame that reached the interface within Duration of Time, both by the host's clock and by Now.
type Packet struct {
	Checksum uint32 `json:"checksum"`
	Time     int64  `json:"time"`
	Duration int64  `json:"duration"`
}

// Segment is a segment that was seen in an upload or a spool. No collector had it before Time.
type Segment struct {
	Time int64  `json:"time"`
	Data []byte `json:"data"`
}

// Upload is a request of an agent to which a collector responded with outcomes.
type Upload struct {
	Interval  timeline.Range `json:"interval"`
	Collector string         `json:"collector"`
	Segments  []SegmentID    `json:"segments"`
	Outcomes  []api.Outcome  `json:"outcomes"`
	Dropped   bool           `json:"dropped,omitempty"` // the response did not reach the agent
}

// Query is a query and its result.
type Query struct {
	Interval   timeline.Range `json:"interval"`
	Collector  string         `json:"collector"`
	Query      trace.Query    `json:"query"`
	Final      bool           `json:"final,omitempty"`       // asked after every fault and upload had ended
	AnswerHash uint64         `json:"answer_hash,omitempty"` // xxHash of the answer
	Answer     []byte         `json:"answer,omitempty"`      // Zstandard; only the first query with AnswerHash has it
	Error      string         `json:"error,omitempty"`
	StatusCode int            `json:"status_code,omitempty"` // of Error; 0 if there was no response
}

// Search is a search, a timeline or an export, and its result.
type Search struct {
	Interval   timeline.Range `json:"interval"`
	Collector  string         `json:"collector"`
	Parameters string         `json:"parameters"`      // of the URL
	Final      bool           `json:"final,omitempty"` // as in Query
	Result     []byte         `json:"result,omitempty"`
	Error      string         `json:"error,omitempty"`
}

// Publication is an attempt, with its retries, to publish a model.
type Publication struct {
	Interval timeline.Range `json:"interval"`
	Version  string         `json:"version"`
	From     int64          `json:"from,omitempty"` // the model applies to queries that start at or after it
}

// Deletion is an expiry or the removal of an epoch, and what the collectors store and serve afterwards.
type Deletion struct {
	Start  int64           `json:"start"`           // every later query follows the end of the deletion
	Reason timeline.Reason `json:"reason"`          // that answers must state for the deleted time
	Held   timeline.Range  `json:"held,omitzero"`   // of an expiry: the time of every host that must stay
	Host   string          `json:"host,omitempty"`  // of a removal
	Epoch  uint64          `json:"epoch,omitempty"` // of a removal
	Audits []Audit         `json:"audits"`
}

// HoldList is the holds that one collector lists at the end of a run.
type HoldList struct {
	Collector string   `json:"collector"`
	IDs       []string `json:"ids"`
}

// BadRequest is a request that the product has to refuse.
type BadRequest struct {
	Interval  timeline.Range `json:"interval"`
	Collector string         `json:"collector"`
	Name      string         `json:"name"`
	Refused   bool           `json:"refused"`  // as bad input, with a message
	Accepted  bool           `json:"accepted"` // with a status of success
	Response  string         `json:"response"`
}

// Fault is an injected fault. Its interval ends when it is undone and its processes are ready.
type Fault struct {
	Kind       string         `json:"kind"`
	Interval   timeline.Range `json:"interval"`
	Collectors []string       `json:"collectors,omitempty"` // addresses of those that it impairs
	Hosts      []string       `json:"hosts,omitempty"`      // those whose agents it impairs
	Crash      bool           `json:"crash,omitempty"`      // it starts with the death of Collectors
	Overload   bool           `json:"overload,omitempty"`   // queries exceed the capacity
	// StopsCapture means that the agents of Hosts may miss packets during Interval.
	StopsCapture bool `json:"stops_capture,omitempty"`
	// ExceedsSkew means that the clocks of Hosts are over 2 s from the others during Interval.
	ExceedsSkew bool `json:"exceeds_skew,omitempty"`
	// Skew is by how much the clock of one host is ahead during Interval, in nanoseconds, if ExceedsSkew does not hold.
	Skew int64 `json:"skew,omitempty"`
	// PausesMirror means that no frame reaches the interfaces of Hosts during Interval, although their agents run.
	PausesMirror bool `json:"pauses_mirror,omitempty"`
	// RepairedAt is when the segments of a destroyed collector were seen to have CopyCount copies again.
	RepairedAt int64 `json:"repaired_at,omitempty"`
}

// IsUserRequest reports whether f impairs no machine, and so permits no delay.
func (f Fault) IsUserRequest() bool {
	return len(f.Collectors) == 0 && len(f.Hosts) == 0 && !f.Overload
}

// Exit describes a process that has ended.
type Exit struct {
	Process    string `json:"process"`
	PeakMemory int64  `json:"peak_memory,omitempty"`
	Error      string `json:"error,omitempty"` // set if it ended by itself, or failed to stop
}

// Audit is what one collector stores and serves for one host at the end of a run.
type Audit struct {
	Collector string      `json:"collector"`
	Host      string      `json:"host"`
	Copies    []SegmentID `json:"copies"` // on its own disk
	Pieces    []Piece     `json:"pieces"` // read from the whole cluster
	// Missing is the time of that read without a piece.
	Missing []timeline.Missing `json:"missing,omitempty"`
}

// Lookups counts the tiles that the final queries took from stored decisions, and those that they solved.
type Lookups struct {
	HitCount  int `json:"hit_count"`
	MissCount int `json:"miss_count"`
}

// Piece is a range and the segment that the cluster serves for it.
type Piece struct {
	timeline.Range
	Segment SegmentID
}
