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
	answers, _, err := selectVisits(t.Context(), site, 0, trace.Query{Start: 1e9, End: 2e9, Type: site.Protocol.Types()[0].Name}, explain)
	testutil.NoError(t, err)
	if len(answers) != 1 || answers[0].Status != trace.Complete {
		t.Errorf("%d answers start with %+v, expected one that is complete", len(answers), *answers[0])
	}
}

func TestTimelineThatCannotMatchHiddenStepsAfterARefusalIsPartial(t *testing.T) {
	site, err := model.Load("../model/testdata/site.model")
	testutil.NoError(t, err)
	name, class := site.Protocol.Types()[0].Name, site.Deployment.Components[0].Class
	site.Deployment.Components[0].Peers = nil
	site.Deployment.Components[0].StandbyHosts = []string{site.Deployment.Hosts[0].Name} // so that the type can be on the wire too
	site.Rules = []model.Rule{{Class: class, Steps: []model.Step{{Operation: model.Send, Message: name, To: class}}}}
	explain := func(_ context.Context, query trace.Query, _ string) (*trace.Answer, error) {
		if query.Type == "" {
			return &trace.Answer{Status: trace.Refused, Reason: "the collector is overloaded"}, nil
		}
		return &trace.Answer{Status: trace.Complete}, nil
	}
	answers, _, err := selectVisits(t.Context(), site, 0, trace.Query{Start: 1e9, End: 2e9, Type: name}, explain)
	testutil.NoError(t, err)
	if missing := answers[0].Missing; len(missing) != 1 || missing[0].Reason != "not_searched" || missing[0].Start != 1e9 || missing[0].End != 2e9 {
		t.Errorf("the first answer is %+v, expected the window as not_searched", *answers[0])
	}
}
