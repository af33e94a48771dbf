package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// fields holds the domain values of a message.
type fields map[string]int

// record is what one process knows about a message. Records with equal ids describe the same message. The
// log is the ground truth for kilnsim, and a real application has none.
type record struct {
	ID          string `json:"id"`
	Parent      string `json:"parent,omitempty"`
	Kind        string `json:"kind,omitempty"`
	Type        string `json:"type,omitempty"`
	From        string `json:"from,omitempty"`
	To          string `json:"to,omitempty"`
	Fields      fields `json:"fields,omitempty"`
	SendTime    int64  `json:"send_ns,omitempty"`
	ReceiveTime int64  `json:"receive_ns,omitempty"`
	Failure     bool   `json:"failure,omitempty"`
	Cause       string `json:"cause,omitempty"` // the failure that this one propagates
	Link        *link  `json:"link,omitempty"`
	// A call without a reply timed out, or its connection was closed or refused, at FailureTime.
	TimedOut    bool          `json:"timed_out,omitempty"`
	Aborted     bool          `json:"aborted,omitempty"`
	FailureTime int64         `json:"failure_ns,omitempty"`
	Timeout     time.Duration `json:"timeout_ns,omitempty"`
}

// link names the messages of other requests that explain a failure.
type link struct {
	Kind     string   `json:"kind"` // lock, breaker, shared or wait
	Messages []string `json:"messages"`
}

// messageLog keeps records in memory until Close, so that logging adds no I/O to a request.
type messageLog struct {
	file     *os.File
	idPrefix string
	lastID   atomic.Int64

	mutex   sync.Mutex
	records []record
}

func createMessageLog(path, idPrefix string) (*messageLog, error) {
	file, err := os.Create(path)
	return &messageLog{file: file, idPrefix: idPrefix}, err
}

func getTime() int64 { return time.Now().UnixNano() }

func (l *messageLog) allocateID() string { return fmt.Sprint(l.idPrefix, "-", l.lastID.Add(1)) }

func formatReplyID(callID string) string { return callID + "/reply" }

func (l *messageLog) addRecord(added record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records = append(l.records, added)
}

// Close writes one line of JSON for each record.
func (l *messageLog) Close() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	encoder := json.NewEncoder(l.file)
	for i := 0; err == nil && i < len(l.records); i++ {
		err = encoder.Encode(&l.records[i])
	}
	return errors.Join(err, l.file.Close())
}
