package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/engine/trace"
)

// AuditPath is the route that reads the audit log of the whole cluster, as one AuditLine for each line of its response.
const AuditPath = "/api/v1/audit"

// ExportHeader holds the format of the export that a client builds from its requests.
const ExportHeader = "Kilntrace-Export"

// AuditAction classifies a request in the audit log.
type AuditAction string

// The actions.
const (
	ActionQuery        AuditAction = "query"
	ActionExport       AuditAction = "export"
	ActionReadPackets  AuditAction = "read_packets"
	ActionReadAudit    AuditAction = "read_audit"
	ActionHold         AuditAction = "hold"
	ActionReleaseHold  AuditAction = "release_hold"
	ActionRemoveEpoch  AuditAction = "remove_epoch"
	ActionRestoreEpoch AuditAction = "restore_epoch"
	ActionPreferEpoch  AuditAction = "prefer_epoch"
	ActionPublishModel AuditAction = "publish_model"
	ActionDecommission AuditAction = "decommission"
	ActionRevoke       AuditAction = "revoke"
	ActionOther        AuditAction = "other" // a denied request to a route that is otherwise not recorded
)

// AuditActions lists every AuditAction.
var AuditActions = []AuditAction{ActionQuery, ActionExport, ActionReadPackets, ActionReadAudit, ActionHold, ActionReleaseHold,
	ActionRemoveEpoch, ActionRestoreEpoch, ActionPreferEpoch, ActionPublishModel, ActionDecommission, ActionRevoke, ActionOther}

// AuditOutcome is the stage of a request that an AuditRecord states.
type AuditOutcome string

// The outcomes. A change has a second record with one of the last three, unless its collector crashes first.
const (
	OutcomeAccepted  AuditOutcome = "accepted" // authorized; durable before any response or change
	OutcomeDenied    AuditOutcome = "denied"
	OutcomeSucceeded AuditOutcome = "succeeded"
	OutcomeFailed    AuditOutcome = "failed"
	OutcomeUnknown   AuditOutcome = "unknown" // it was proposed, and may have taken effect despite the error
)

// AuditRecord is one line of the audit log.
type AuditRecord struct {
	Time      trace.Time       `json:"time"` // by the clock of the collector that wrote the record
	RequestID string           `json:"request_id"`
	Name      string           `json:"name"`
	Role      credentials.Role `json:"role"`
	Serial    string           `json:"serial"`
	Client    string           `json:"client"`    // an address
	Collector string           `json:"collector"` // the address of the one that authenticated the client
	Action    AuditAction      `json:"action"`
	Outcome   AuditOutcome     `json:"outcome"`
	Request   string           `json:"request"` // the method and the target
	Body      string           `json:"body,omitempty"`
	Format    string           `json:"format,omitempty"` // of an export
	Result    string           `json:"result,omitempty"` // the start of the response to a change, or the reason for a denial
}

// AuditFilter selects the records in [Start, End) with the given name and action. A zero field matches all.
type AuditFilter struct {
	Start, End time.Time
	Name       string
	Action     AuditAction
}

// AuditSummary states which records a response may lack.
type AuditSummary struct {
	// Unreachable lists the collectors whose latest records could not be copied.
	Unreachable []string `json:"unreachable,omitempty"`
	// LacksArchived says that a restore has yet to read records from the archive.
	LacksArchived bool `json:"lacks_archived,omitempty"`
	// DamagedCount is the number of lines, and of whole files, that could not be read.
	DamagedCount int `json:"damaged_count,omitempty"`
	// ExpiredBefore is set if the size limit may have deleted records of the window. They are all earlier.
	ExpiredBefore trace.Time `json:"expired_before,omitzero"`
}

// AuditLine has exactly one field. The line with Summary is the last.
type AuditLine struct {
	Record  *AuditRecord  `json:"record,omitempty"`
	Summary *AuditSummary `json:"summary,omitempty"`
}

// SetExportFormat makes the audit log record the later queries of c as an export. Call it before the first request.
func (c *Client) SetExportFormat(name string) { c.exportFormat = name }

// ReadAuditLog calls visit with each record that matches filter, oldest first.
func (c *Client) ReadAuditLog(ctx context.Context, filter AuditFilter, visit func(AuditRecord) error) (AuditSummary, error) {
	parameters := url.Values{}
	setTime(parameters, "start", filter.Start)
	setTime(parameters, "end", filter.End)
	for name, value := range map[string]string{"name": filter.Name, "action": string(filter.Action)} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	response, err := c.Send(ctx, http.MethodGet, AuditPath+"?"+parameters.Encode(), nil)
	if err != nil {
		return AuditSummary{}, explainAbsentRoute(err, "keep an audit log")
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var line AuditLine
		if err := decoder.Decode(&line); err != nil {
			return AuditSummary{}, fmt.Errorf("the audit log from collector %s is incomplete: %w", response.Request.URL.Host, err)
		}
		if line.Summary != nil {
			return *line.Summary, nil
		} else if line.Record == nil {
			continue
		}
		if err := visit(*line.Record); err != nil {
			return AuditSummary{}, err
		}
	}
}
