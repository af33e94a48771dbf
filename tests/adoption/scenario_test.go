package adoption

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
)

const protocolText = `
protocols:
  - name: web
    codec: http1
    transport: tcp
    ports: ["8080-8089"]
    messages:
      - {name: SetRoute, kind: call, path: "/SetRoute/{route}"}
      - {name: Reserve, kind: call, path: "/Reserve/{route}"}
      - {name: Check, kind: call, path: "/Check/{route}"}
      - {name: Audit, kind: call, path: "/Audit/{route}"}
      - {name: Ok, kind: reply, status: ["200"]}
      - {name: Conflict, kind: reply, status: ["409"], failure: true}
      - {name: ServerError, kind: reply, status: ["500"], failure: true}
      - {name: BadGateway, kind: reply, status: ["502"], failure: true}
`

const hostsText = `
hosts:
  - {name: office, addresses: ["198.51.100.1"], captured: false}
  - {name: a, addresses: ["198.51.100.2"]}
  - {name: b, addresses: ["198.51.100.3"]}
  - {name: c, addresses: ["198.51.100.4"]}
components:
`

// trafficLength is the time for which production receives requests, from 1 s on.
const trafficLength = 3 * time.Second

// scenario is an application with its descriptions.
type scenario struct {
	// components has a line "NAME CLASS[@RELEASE] HOST PORT PEER..." for each component but the client, which calls entries.
	components, entries string
	// profiled holds the handlers of the test environment, and production those that differ from them.
	profiled, production map[string]handler
	untraced             []string // classes without spans
	structureName        string   // default: structure.yaml
	structure            string
	addedMessages        string // lines that extend the messages of protocolText
	// edits changes the deployment from which the model is built. It may be nil.
	edits        *strings.Replacer
	meanInterval time.Duration // of the requests in production; default: 10 ms
	length       time.Duration // of those requests; default: trafficLength
}

// outcome holds the truth and the answer of a scenario.
type outcome struct {
	*execution
	warnings string
	engine   *query.Engine
	captures *capture.Directory
	answer   *trace.Answer
}

func (s scenario) formatDeployment() string {
	text := hostsText + "  - {id: 1, name: client, class: Client, host: office, peers: [" + s.entries + "]}\n"
	for index, line := range strings.Split(strings.TrimSpace(s.components), "\n") {
		words := strings.Fields(line)
		class, release, _ := strings.Cut(words[1], "@")
		text += fmt.Sprintf("  - {id: %d, name: %s, class: %s, release: %q, host: %s, ports: [%s], peers: [%s]}\n",
			index+2, words[0], class, release, words[2], words[3], strings.Join(words[4:], ", "))
	}
	return text
}

// explainRequests builds the model from one execution, and explains every request of another.
func (s scenario) explainRequests(t *testing.T) *outcome {
	site, err := deployment.Load(inputtest.WriteFile(t, "deployment.yaml", s.formatDeployment()))
	testutil.NoError(t, err)
	profiled := &execution{site: site, handlers: s.profiled, random: rand.New(rand.NewPCG(1, 1))}
	profiled.sendRequests(20*time.Millisecond, 10*time.Second)
	files := learn.Files{
		Protocol:   inputtest.WriteFile(t, "protocol.yaml", protocolText+s.addedMessages),
		Deployment: inputtest.WriteFile(t, "deployment.yaml", cmp.Or(s.edits, strings.NewReplacer()).Replace(s.formatDeployment())),
		Profiles:   []string{inputtest.WriteFile(t, "profile.json", string(profiled.encodeSpans(t, s.untraced...)))},
	}
	if s.structure != "" {
		files.Structure = inputtest.WriteFile(t, cmp.Or(s.structureName, "structure.yaml"), s.structure)
	}
	built, warnings, err := learn.BuildFromFiles(files, model.Parameters{})
	testutil.NoError(t, err)
	o := &outcome{
		execution: &execution{site: site, handlers: map[string]handler{}, random: rand.New(rand.NewPCG(2, 2))},
		warnings:  strings.Join(warnings, "\n"),
	}
	for _, handlers := range []map[string]handler{s.profiled, s.production} {
		for class, next := range handlers {
			o.handlers[class] = next
		}
	}
	length := cmp.Or(s.length, trafficLength)
	o.sendRequests(cmp.Or(s.meanInterval, 10*time.Millisecond), length)
	o.captures, err = capture.OpenDirectory(o.writeCaptures(t, length+4*time.Second))
	testutil.NoError(t, err)
	t.Cleanup(func() { o.captures.Close() })
	o.engine, err = query.NewEngine(built, o.captures, query.Options{})
	testutil.NoError(t, err)
	o.answer, err = o.engine.Explain(t.Context(), trace.Query{
		Start: trace.Time(startTime + time.Second), End: trace.Time(startTime + length + 2*time.Second), Type: "SetRoute",
	})
	testutil.NoError(t, err)
	return o
}

// result is a request with its trace.
type result struct {
	*activation
	trace *trace.Trace
}

// listResults returns the requests for which isSelected holds. It ends the test if there is none.
func (o *outcome) listResults(t *testing.T, isSelected func(*activation) bool) (results []result) {
	t.Helper()
	for index := range o.answer.Traces {
		root := &o.answer.Traces[index].Steps[0]
		route, err := strconv.Atoi(fmt.Sprint(root.Fields["route"]))
		if err == nil && root.From == "client" && isSelected(o.requests[route]) {
			results = append(results, result{o.requests[route], &o.answer.Traces[index]})
		}
	}
	if len(results) == 0 {
		t.Fatalf("no trace of %d is selected; the answer is %s %s", len(o.answer.Traces), o.answer.Status, o.answer.Reason)
	}
	return results
}

func isAnyRequest(*activation) bool { return true }

func hasFailed(a *activation) bool { return a.status != statusOK }

// hasRightCalls reports whether the calls of the trace have the true senders and receivers.
func (r result) hasRightCalls() bool {
	var expected, actual []string
	r.visitActivations(func(a *activation) { expected = append(expected, a.caller.Name+">"+a.component.Name) })
	for _, step := range r.trace.Steps {
		if step.Kind == trace.KindCall {
			actual = append(actual, step.From+">"+step.To)
		}
	}
	return slices.Equal(actual, expected)
}

// hasRightCause reports whether the cause of the trace is the reply of the true origin.
func (r result) hasRightCause() bool {
	return r.trace.Cause != nil && slices.ContainsFunc(r.trace.Steps, func(step trace.Step) bool {
		return step.ID == r.trace.Cause.Step && step.Kind == trace.KindReply && step.From == r.findOrigin().component.Name
	})
}

func (r result) isConfident() bool { return r.trace.Confidence >= trace.Confident }

func (r result) hasConfidentCause() bool {
	return r.trace.Cause != nil && r.trace.Cause.Confidence >= trace.Confident
}

func (r result) hasConfidentWrongCause() bool { return r.hasConfidentCause() && !r.hasRightCause() }

// requirePercent fails the test unless predicate holds for minPercent to maxPercent of results.
func requirePercent(t *testing.T, results []result, description string, predicate func(result) bool, minPercent, maxPercent int) {
	t.Helper()
	count := len(results) - len(slices.DeleteFunc(slices.Clone(results), predicate))
	t.Logf("%s: %d of %d", description, count, len(results))
	if count*100 < minPercent*len(results) || count*100 > maxPercent*len(results) {
		t.Errorf("%s: %d of %d, expected %d%% to %d%%", description, count, len(results), minPercent, maxPercent)
	}
}

func (o *outcome) requireWarning(t *testing.T, text string) {
	t.Helper()
	if !strings.Contains(o.warnings, text) {
		t.Errorf("the warnings lack %q:\n%s", text, o.warnings)
	}
}
