package recording

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

// record is the union of the log lines with one id. docs/simulator.md describes the keys.
type record struct {
	ID, Parent, Cause string
	Kind              app.Kind
	Type, From, To    string
	Fields            map[string]uint64
	Failure           bool
	SendTime          int64 `json:"send_ns"`
	ReceiveTime       int64 `json:"receive_ns"`
	TimedOut          bool  `json:"timed_out"`
	Aborted           bool
	FailureTime       int64         `json:"failure_ns"`
	Timeout           time.Duration `json:"timeout_ns"`
	Link              *struct {
		Kind     string
		Messages []string
	}
}

// run holds the messages of one run of the application.
type run struct {
	system *app.System
	types  map[string]*app.MessageType
	steps  map[string]*simulate.Step // by id
}

func readRun(system *app.System, logDirectory string) (*run, error) {
	entries, err := os.ReadDir(logDirectory)
	if err != nil {
		return nil, &input.Error{Err: err}
	}
	records := map[string]*record{}
	for _, entry := range entries {
		if err := mergeLog(records, filepath.Join(logDirectory, entry.Name())); err != nil {
			return nil, err
		}
	}
	r := &run{system, map[string]*app.MessageType{}, map[string]*simulate.Step{}}
	for id := range records {
		step := &simulate.Step{}
		step.Message = &app.Message{Tag: step}
		r.steps[id] = step
	}
	for _, logged := range records {
		if parent := records[logged.Parent]; logged.Kind == app.KindReply && parent != nil {
			logged.To = parent.From
		}
		if err := r.fillStep(logged); err != nil {
			return nil, input.Errorf("%s: message %q: %w", logDirectory, logged.ID, err)
		}
	}
	for id, step := range r.steps {
		if hasCauseCycle(step.Message, len(r.steps)) {
			return nil, input.Errorf("%s: message %q or one that causes it is its own cause", logDirectory, id)
		}
	}
	return r, nil
}

func hasCauseCycle(message *app.Message, messageCount int) bool {
	for i := 0; message != nil && i < messageCount; i++ {
		message = message.Cause
	}
	return message != nil
}

func mergeLog(records map[string]*record, path string) error {
	file, err := input.OpenText(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line json.RawMessage
		var key struct{ ID string }
		if err := errors.Join(decoder.Decode(&line), json.Unmarshal(line, &key)); err != nil {
			return input.Errorf("%s: offset %d: %w", path, decoder.InputOffset(), err)
		}
		records[key.ID] = cmp.Or(records[key.ID], &record{})
		if err := json.Unmarshal(line, records[key.ID]); err != nil {
			return input.Errorf("%s: offset %d: %w", path, decoder.InputOffset(), err)
		}
	}
	return nil
}

func (r *run) fillStep(logged *record) (err error) {
	findComponent := func(name string) int {
		index := slices.IndexFunc(r.system.Components, func(c app.Component) bool { return c.Name == name })
		if index < 0 {
			err = cmp.Or(err, fmt.Errorf("the deployment has no component %q", name))
		}
		return index
	}
	findMessage := func(id string) *app.Message {
		if found := r.steps[id]; found != nil {
			return found.Message
		}
		if id != "" {
			err = cmp.Or(err, fmt.Errorf("no log has the message %q", id))
		}
		return nil
	}
	step := r.steps[logged.ID]
	if len(logged.Fields) > len(step.Values) {
		return fmt.Errorf("%d fields exceed the limit of %d", len(logged.Fields), len(step.Values))
	}
	step.Type = r.internType(logged)
	for _, field := range step.Type.Fields {
		step.Values[field.Variable] = logged.Fields[field.Name]
	}
	step.From, step.To = findComponent(logged.From), findComponent(logged.To)
	step.Parent, step.Cause = findMessage(logged.Parent), findMessage(logged.Cause)
	step.SendTime, step.ReceiveTime = logged.SendTime, logged.ReceiveTime
	step.TimedOut, step.Aborted = logged.TimedOut, logged.Aborted
	step.FailureTime, step.Step = logged.FailureTime, &app.Step{Timeout: logged.Timeout}
	if logged.Link != nil {
		step.Link = &app.Link{Kind: logged.Link.Kind}
		for _, id := range logged.Link.Messages {
			step.Link.Messages = append(step.Link.Messages, findMessage(id))
		}
	}
	if logged.Kind == app.KindReply && logged.ReceiveTime != 0 && step.Parent != nil {
		step.FindParent().Answered = true
	}
	return err
}

func (r *run) internType(logged *record) *app.MessageType {
	if r.types[logged.Type] == nil {
		messageType := &app.MessageType{Name: logged.Type, Kind: logged.Kind, Failure: logged.Failure}
		for index, name := range slices.Sorted(maps.Keys(logged.Fields)) {
			messageType.Fields = append(messageType.Fields, app.Field{Name: name, Variable: app.Variable(index)})
		}
		r.types[logged.Type] = messageType
	}
	return r.types[logged.Type]
}

func (r *run) buildTraces() []*simulate.Trace {
	ids := slices.SortedFunc(maps.Keys(r.steps), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.steps[a].SendTime, r.steps[b].SendTime), cmp.Compare(a, b))
	})
	steps := make([]*simulate.Step, len(ids))
	for index, id := range ids {
		steps[index] = r.steps[id]
	}
	return simulate.BuildTraces(steps)
}
