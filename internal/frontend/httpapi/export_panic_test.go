package httpapi

import (
	"context"
	"io"
	"testing"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/frontend/export"
)

func TestPanicInAnExportDoesNotBlockLaterExports(t *testing.T) {
	s := newExportServer()
	format := export.Format{Write: func(context.Context, io.Writer, *export.Subject) error { panic("defect") }}
	buildExport := func() (err error) {
		defer panics.Recover(&err)
		_, err = s.buildExport(t.Context(), format, nil)
		return err
	}
	if err := buildExport(); err == nil {
		t.Fatal("the export did not panic")
	}
	if !s.exports.TryAcquire(1) {
		t.Error("the export still holds the semaphore after its panic")
	}
}
