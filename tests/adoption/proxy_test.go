package adoption

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
)

func TestComponentWithoutSpansIsAProxy(t *testing.T) {
	t.Parallel()
	handlers := map[string]handler{
		"Proxy": forwardCall, "Balancer": forwardCall, "Locks": newLeaf(time.Millisecond, 5, statusConflict),
		"Planner": func(a *activation) int { return a.sendCall(a.component.Peers[0], "Reserve") },
	}
	for name, s := range map[string]scenario{
		"remote upstream": {components: "nginx Proxy a 8080 planner \n planner Planner b 8081 locks \n locks Locks c 8082"},
		"hidden upstream": {components: "nginx Proxy a 8080 planner \n planner Planner a 8081 locks \n locks Locks c 8082"},
		"hidden origin":   {components: "nginx Proxy a 8080 planner \n planner Planner a 8081 locks \n locks Locks a 8082"},
		"two upstreams": {components: `nginx Proxy a 8080 planner planner-2
			planner Planner b 8081 locks
			planner-2 Planner c 8081 locks
			locks Locks a 8082`},
		"two proxies": {components: `nginx Proxy a 8080 haproxy
			haproxy Balancer b 8080 planner
			planner Planner c 8081 locks
			locks Locks a 8082`},
		"between services": {components: "planner Planner a 8081 nginx \n nginx Proxy b 8080 locks \n locks Locks c 8082", entries: "planner"},
		"sidecar":          {components: "planner Planner a 8081 nginx \n nginx Proxy a 8080 locks \n locks Locks c 8082", entries: "planner"},
		"without peers": {
			components: "nginx Proxy a 8080 planner \n planner Planner b 8081 locks \n locks Locks c 8082",
			edits:      strings.NewReplacer(", peers: [planner]", "", ", peers: [locks]", ""),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.profiled, s.untraced = handlers, []string{"Proxy", "Balancer"}
			if s.entries == "" {
				s.entries = "nginx"
			}
			o := s.explainRequests(t)
			o.requireWarning(t, "taken for proxies")
			if o.answer.Status != trace.Complete {
				t.Errorf("the answer is %s: %v", o.answer.Status, o.answer.Missing)
			}
			requirePercent(t, o.listResults(t, isAnyRequest), "right calls", result.hasRightCalls, 99, 100)
			requirePercent(t, o.listResults(t, hasFailed), "right causes", result.hasRightCause, 99, 100)
			if name != "hidden origin" { // there, no packet shows that the proxy has not replied by itself
				requirePercent(t, o.listResults(t, hasFailed), "confident causes", result.hasConfidentCause, 80, 100)
			}
		})
	}
}

func TestProxyMayRetryAfterAnUnprofiledFailure(t *testing.T) {
	t.Parallel()
	o := scenario{
		components: "nginx Proxy a 8080 planner planner-2 \n planner Planner b 8081 \n planner-2 Planner c 8081", entries: "nginx",
		profiled: map[string]handler{"Proxy": forwardCall, "Planner": newLeaf(time.Millisecond, 5, statusConflict)}, untraced: []string{"Proxy"},
		production: map[string]handler{
			"Proxy": func(a *activation) int {
				if status := forwardCall(a); status != statusBadGateway {
					return status
				}
				return a.sendCall("planner", a.name)
			},
			"Planner": func(a *activation) int {
				if a.spendTime(time.Millisecond); a.component.Name == "planner-2" {
					return statusBadGateway
				}
				return statusOK
			},
		},
	}.explainRequests(t)
	retried := o.listResults(t, func(a *activation) bool { return len(a.calls) > 1 })
	requirePercent(t, retried, "right calls", result.hasRightCalls, 100, 100)
	requirePercent(t, retried, "causes", func(r result) bool { return r.trace.Cause != nil }, 0, 0)
}
