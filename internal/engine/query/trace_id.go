package query

import (
	"context"
	"errors"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

// ErrUnknownTrace is in the input.Error of a trace id whose message no capture holds under the model.
var ErrUnknownTrace = errors.New("it belongs to other captures or to another deployment")

// selectOnOtherHosts returns the message of a trace id that its own host, whose selection is absent, does not hold. An
// id has the host's index in the model that printed it, and another model may list the hosts differently. The time and
// the hash identify the message on any host.
func (s *Session) selectOnOtherHosts(ctx context.Context, plan *Plan, absent selection) (selection, error) {
	selectOnHosts := func(hosts ...deployment.HostIndex) (selection, error) {
		var list scanList
		for _, host := range hosts {
			list.scans = append(list.scans, scan{host, plan.window})
		}
		return s.selectMessages(ctx, plan, list, MaxSelected, nil)
	}
	switch selected, err := selectOnHosts(plan.filter.Hosts()...); {
	case err != nil:
		return selection{}, err
	case len(selected.probes) > 0: // the answer does not depend on the coverage of the other hosts
		return selectOnHosts(selected.probes[0].Host)
	case len(absent.missing) > 0:
		return absent, nil
	case len(plan.hosts) == 0:
		return selection{}, input.Errorf("trace id %q does not belong to the deployment of model %s; %w",
			plan.Query.Trace, s.engine.version, ErrUnknownTrace)
	}
	return selection{}, input.Errorf("trace id %q matches no message of host %s at %s; %w",
		plan.Query.Trace, s.engine.hostNames[plan.locator.Host], trace.Time(plan.locator.Time), ErrUnknownTrace)
}
