package statustext

import (
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/render"
)

// WriteRevocations prints one line per revoked certificate.
func WriteRevocations(output io.Writer, revocations []api.Revocation) error {
	table := newTable(output)
	table.addRow("SERIAL", "ROLE", "NAME", "REVOKED", "AUTHOR", "NOTE")
	for _, revocation := range revocations {
		table.addRow(revocation.Serial, revocation.Role, revocation.Name, formatTime(revocation.RevokedAt), revocation.Author, revocation.Note)
	}
	return table.Flush()
}

// auditLineFormat has fixed widths, since the records are printed as they arrive.
const auditLineFormat = "%-29s  %-16s  %-13s  %-9s  %s\n"

// WriteAuditHeader prints the column names of WriteAuditRecord.
func WriteAuditHeader(output io.Writer) error {
	_, err := fmt.Fprintf(output, auditLineFormat, "TIME", "NAME", "ACTION", "OUTCOME", "REQUEST")
	return err
}

// WriteAuditRecord prints record as one line.
func WriteAuditRecord(output io.Writer, record api.AuditRecord, location *time.Location) error {
	request := record.Request
	if decoded, err := url.PathUnescape(request); err == nil {
		request = decoded
	}
	var details strings.Builder
	details.WriteString(render.Escape(request))
	for _, part := range []struct{ prefix, text string }{{" ", record.Body}, {" as ", record.Format}, {" => ", record.Result}} {
		if part.text != "" {
			details.WriteString(part.prefix + render.Escape(part.text))
		}
	}
	_, err := fmt.Fprintf(output, auditLineFormat, formatTimeIn(time.Unix(0, int64(record.Time)), location), render.Escape(record.Name),
		render.Escape(string(record.Action)), render.Escape(string(record.Outcome)), &details)
	return err
}

// DescribeAuditGaps returns a sentence for each reason why the records may be incomplete.
func DescribeAuditGaps(summary api.AuditSummary, location *time.Location) (reasons []string) {
	for _, address := range summary.Unreachable {
		reasons = append(reasons, "the latest records of collector "+render.Escape(address)+
			" could not be copied; it is down, or of a release without an audit log")
	}
	if summary.LacksArchived {
		reasons = append(reasons, "the records in the archive could not be restored yet; see the log of the leader")
	}
	if summary.DamagedCount > 0 {
		reasons = append(reasons, fmt.Sprintf("%d lines or files of this collector's copy cannot be read; ask another collector", summary.DamagedCount))
	}
	if summary.ExpiredBefore != 0 {
		reasons = append(reasons, "the log has reached its size limit, and may lack records before "+
			formatTimeIn(time.Unix(0, int64(summary.ExpiredBefore)), location))
	}
	return reasons
}
