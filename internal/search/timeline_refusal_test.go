package search

import (
	"context"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
)

func TestShortTimelineOfABusyHostAppliesItsFilterFirst(t *testing.T) {
	site, err := model.Load("../model/testdata/site.model")
	testutil.NoError(t, err)
	site.Rules = nil // on its one host, they make every type hidden
	explain := func(_ context.Context, query trace.Query, _ string) (*trace.Answer, error) {
		if query.Type == "" {
			return &trace.Answer{Status: trace.Refused, Reason: "the query selects too many messages"}, nil
		}
		return &trace.Answer{Status: trace.Complete}, nil
	}
	answers, err := selectVisits(t.Context(), site, 0, trace.Query{Start: 1e9, End: 2e9, Type: site.Protocol.Types()[0].Name}, explain)
	testutil.NoError(t, err)
	if len(answers) != 1 || answers[0].Status != trace.Complete {
		t.Errorf("%d answers start with %+v, expected one that is complete", len(answers), *answers[0])
	}
}
