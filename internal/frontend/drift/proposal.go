package drift

import (
	"context"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/frontend/drift/payload"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
)

// maxProbedSamples limits the samples whose payload bytes are read.
const maxProbedSamples = 64

// payloadReader decodes tiles a second time, with a field for each payload byte.
type payloadReader struct {
	probe    *payload.Probe
	session  *query.Session
	observer *observe.Observer
}

// newPayloadReader returns nil if the model has no binary protocol.
func newPayloadReader(checked *model.Model, source capture.Source) (*payloadReader, error) {
	probe, err := payload.NewProbe(checked.Protocol)
	if probe == nil || err != nil {
		return nil, err
	}
	probing := &model.Model{
		Protocol:   probe.Description,
		Deployment: checked.Deployment,
		Types:      probe.Description.Types(),
		Parameters: checked.Parameters,
	}
	engine, err := query.NewEngine(probing, source, query.Options{})
	if err != nil {
		return nil, err
	}
	return &payloadReader{probe, engine.NewSession(query.SessionOptions{}), observe.NewObserver(probing)}, nil
}

// listLinks returns the confident links of runs whose messages both lie in the sampled tile: from each call to its
// reply, and from the first captured message of a run to each other.
func (r *payloadReader) listLinks(ctx context.Context, sampled hostTile, runs []*infer.Run) (links []payload.Link, err error) {
	tap, err := r.observer.ReadTap(r.session.NewStore(ctx), sampled.host, sampled.tile)
	if err != nil {
		return nil, err
	}
	payloads := make(map[wire.Ref][]byte, len(tap.Events))
	for index := range tap.Events {
		payloads[tap.Events[index].Ref()] = r.probe.ReadBytes(&tap.Events[index].Message)
	}
	for _, run := range runs {
		var first *wire.Event
		for _, step := range run.Steps {
			if step.Event == nil || step.Confidence < minConfidence || step.Rule == infer.UnmodeledRule {
				continue
			}
			source := first
			if first == nil {
				first = step.Event
			} else if step.Kind == wire.KindReply && step.Parent != infer.NoStep {
				source = run.Steps[step.Parent].Event
			}
			if source == nil || source.Type == step.Event.Type || len(payloads[source.Ref()]) == 0 || len(payloads[step.Event.Ref()]) == 0 {
				continue
			}
			component := source.To
			if source.Outbound {
				component = source.From
			}
			links = append(links, payload.Link{
				SourceType: source.Type, TargetType: step.Event.Type, Source: payloads[source.Ref()], Target: payloads[step.Event.Ref()],
				Component: component, Time: source.Time,
			})
		}
	}
	return links, nil
}
