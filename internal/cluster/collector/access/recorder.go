package access

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/audit"
	"kilntrace/internal/cluster/credentials"
)

const (
	// repetitionInterval is how long one record stands for equal reads of packets, or equal denials. An export reads each
	// tile alone, and a revoked client may retry for ever.
	repetitionInterval = time.Minute
	// packetRangeUnit is the grid to which the record of a read of packets widens its range.
	packetRangeUnit = time.Minute
	maxRecentCount  = 1 << 14
	// maxBodySize limits api.AuditRecord.Body, in bytes. Every valid query fits.
	maxBodySize = api.MaxQuerySize
	// maxShortTextSize limits the texts of a record that no valid request makes long, in bytes.
	maxShortTextSize = 512
)

// recorder turns requests into records of the audit log. It is safe for concurrent use.
type recorder struct {
	log      *audit.Log
	failures prometheus.Counter

	mutex  sync.Mutex
	recent *simplelru.LRU[repetitionKey, recentRecord]
}

type repetitionKey struct {
	serial  string
	outcome api.AuditOutcome
	subject string
}

type recentRecord struct {
	recordedAt time.Time
	commit     *audit.Commit
}

func newRecorder(log *audit.Log, failures prometheus.Counter) *recorder {
	recent, _ := simplelru.NewLRU[repetitionKey, recentRecord](maxRecentCount, nil) // fails only for a size below 1
	return &recorder{log: log, failures: failures, recent: recent}
}

func truncateText(text string) string { return text[:min(len(text), maxShortTextSize)] }

// describeRequest returns the record of an accepted request, without its body.
func describeRequest(r *http.Request, route route) api.AuditRecord {
	certificate := r.TLS.PeerCertificates[0]
	holder := credentials.GetHolder(certificate)
	record := api.AuditRecord{
		RequestID: rand.Text()[:16], Name: holder.Name, Role: holder.Role, Serial: credentials.GetSerial(certificate), Client: r.RemoteAddr,
		Action: route.action, Outcome: api.OutcomeAccepted, Request: r.Method + " " + r.URL.RequestURI(),
	}
	if route.class != readRoute {
		return record
	}
	downloadFormat := r.URL.Query().Get("format")
	if downloadFormat == "json" {
		downloadFormat = ""
	}
	record.Format = truncateText(cmp.Or(downloadFormat, r.Header.Get(api.ExportHeader)))
	if record.Format != "" && record.Action == api.ActionQuery {
		record.Action = api.ActionExport
	}
	return record
}

// copyBody returns the start of the JSON body of r, which the handler can still read whole.
func copyBody(r *http.Request, route route) string {
	if r.ContentLength == 0 || route.action == api.ActionPublishModel { // the result of that has the model's version
		return ""
	}
	prefix, _ := io.ReadAll(io.LimitReader(r.Body, maxBodySize)) // the handler gets the error again
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(prefix), r.Body), r.Body}
	var compacted bytes.Buffer
	if json.Compact(&compacted, prefix) == nil {
		return compacted.String()
	}
	return string(prefix)
}

// recordRead starts to write the record of a request to a readRoute.
func (c *recorder) recordRead(r *http.Request, route route) *audit.Commit {
	record := describeRequest(r, route)
	if route.action == api.ActionReadPackets {
		parameters := r.URL.Query()
		if span, err := api.ParseRange(parameters); err == nil && len(record.Request) <= maxShortTextSize {
			record.Request = r.Method + " " + r.URL.Path + "?" + api.EncodeHostRange(parameters.Get("host"), widenToGrid(span)).Encode()
			return c.appendUnlessRecent(record, record.Request+" "+record.Format)
		}
	}
	record.Body = copyBody(r, route)
	return c.log.AppendRecord(record)
}

func widenToGrid(span timeline.Range) timeline.Range {
	start, last := time.Unix(0, span.Start).Truncate(packetRangeUnit), time.Unix(0, span.End-1).Truncate(packetRangeUnit)
	return timeline.Range{Start: start.UnixNano(), End: last.Add(packetRangeUnit).UnixNano()}
}

// recordDenial starts to write the record of a request that has failed with reason. A client can vary the message, so
// that does not distinguish denials.
func (c *recorder) recordDenial(r *http.Request, route route, reason *api.Error) {
	record := describeRequest(r, route)
	record.Outcome, record.Request, record.Result = api.OutcomeDenied, truncateText(record.Request), truncateText(reason.Message)
	c.appendUnlessRecent(record, route.pattern+" "+strconv.FormatBool(reason.IsRevoked))
}

// appendUnlessRecent returns the commit of record, or of a recent one with the same certificate, outcome and subject.
func (c *recorder) appendUnlessRecent(record api.AuditRecord, subject string) *audit.Commit {
	key := repetitionKey{record.Serial, record.Outcome, subject}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recent, found := c.recent.Get(key)
	if !found || time.Since(recent.recordedAt) >= repetitionInterval || recent.commit.HasFailed() {
		recent = recentRecord{time.Now(), c.log.AppendRecord(record)}
		c.recent.Add(key, recent)
	}
	return recent.commit
}

// waitForCommit returns an error with status 503, after which a client tries another collector, unless commit becomes durable.
func (c *recorder) waitForCommit(ctx context.Context, commit *audit.Commit) error {
	err := commit.Wait(ctx)
	if err == nil {
		return nil
	}
	if ctx.Err() == nil {
		c.failures.Inc()
	}
	return api.Errorf(http.StatusServiceUnavailable, "cannot write the audit log: %v", err)
}
