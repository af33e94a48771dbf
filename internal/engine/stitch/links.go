package stitch

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch/resource"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// maxConcurrentSearches limits the searches for other requests that one query runs at once.
	maxConcurrentSearches = 8
	// maxRequestDepth limits the runs through which the start of another request is followed.
	maxRequestDepth = 32
)

// search is a failure whose reason may lie in another request on the host of at.
type search struct {
	failure *node
	at      *end
	link    trace.Link // what the resulting links share
	find    func(resource.History) ([]resource.Reason, error)
}

// addConflictSearch plans the search for the holder of a lock, or for what opened a breaker, if origin is a conflict.
func (t *tree) addConflictSearch(origin *node) {
	if origin.sender == nil || origin.sender.SharedCause != nil || !origin.sender.Failure {
		return
	}
	conflict := t.resources.FindConflict(origin.sender.vertex.match.Run, origin.sender.index)
	if conflict == nil {
		return
	}
	link := trace.Link{Relation: trace.OpenedBy, Rule: conflict.Resource.Name, Confidence: origin.step.CauseConfidence}
	if conflict.Resource.Kind == model.Lock {
		link.Relation, link.KeyField = trace.HeldBy, conflict.Resource.KeyField
	}
	t.searches = append(t.searches, search{origin, origin.sender, link, conflict.Explain})
}

// addBlockerSearch plans the search for the request behind which stall, a wait of the callee of failure, was queued.
func (t *tree) addBlockerSearch(failure *node, stall wait, confidence float64) {
	received := stall.message.receiver
	if stall.isNested || stall.end == noTime || received == nil || received.index != 0 || !received.isInbound() {
		return
	}
	isOwn := func(event *wire.Event) bool {
		return slices.ContainsFunc(t.nodes, func(n *node) bool { return n.isObserved() && n.primary.Event.ID == event.ID })
	}
	link := trace.Link{Relation: trace.QueuedBehind, Rule: received.Rule, Confidence: confidence}
	t.searches = append(t.searches, search{failure, received, link, func(history resource.History) ([]resource.Reason, error) {
		return resource.FindBlocker(history, received.Event, received.Event.Time+stall.end-stall.start, isOwn)
	}})
}

// ResolveLinks completes the traces that Finish returned with what lies in other requests. It returns the absent
// coverage on which that depends. The links of those other requests are not followed.
func (s *Stitcher) ResolveLinks(ctx context.Context) ([]timeline.Missing, error) {
	var followers []follower
	var searches []search
	for _, v := range s.vertices {
		if v.tree != nil {
			followers, searches = append(followers, v.tree.followers...), append(searches, v.tree.searches...)
		}
	}
	sharedMissing, err := s.resolveFollowers(ctx, followers)
	if err != nil {
		return nil, err
	}
	missing := make([][]timeline.Missing, len(searches))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSearches)
	for index, next := range searches {
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			past := &history{ctx: ctx, stitcher: s, host: next.at.vertex.host}
			err = next.addLinks(past)
			missing[index] = past.missing
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(append(missing, sharedMissing)...), err
}

// addLinks runs the search. No other search has the same failure.
func (s *search) addLinks(past *history) error {
	reasons, err := s.find(past)
	if err != nil {
		return err
	}
	site, step, owner := past.stitcher.site, s.failure.step, s.at.vertex.root.tree
	base := s.link
	base.Label, base.Host = trace.Inferred, site.deployment.Hosts[past.host].Name
	if len(reasons) == 0 && base.Relation != trace.QueuedBehind {
		base.Confidence, base.DurationNS = 0, max(s.at.SendTime-past.scanned.Start, 0)
		base.Missing = trace.ConvertMissing(past.listHoles(past.scanned.Start))
		step.Links = append(step.Links, base)
	}
	for _, reason := range reasons {
		link, target := base, &reason.Run.Steps[reason.Step]
		request, pathConfidence, err := past.findRequest(reason.Run)
		if err != nil {
			return err
		}
		link.Target, link.Request = site.newRunReference(past.host, reason.Run, reason.Step), &request
		link.Target.SendTime = trace.Time(target.SendTime + owner.findOffset(past.host))
		link.DurationNS = max(s.at.SendTime-target.SendTime, 0)
		link.Missing = trace.ConvertMissing(past.listHoles(target.SendTime))
		if len(link.Missing) > 0 {
			pathConfidence *= conflictConfidence
		}
		link.Confidence = roundDown(link.Confidence * reason.Confidence * pathConfidence)
		step.Links = append(step.Links, link)
	}
	return nil
}

// findRequest follows run toward the root of its trace, as far as the captures allow. It returns the first observed
// message of the last run, and the probability of the path.
func (h *history) findRequest(run *infer.Run) (request trace.Reference, confidence float64, err error) {
	site := h.stitcher.site
	current, confidence := newVertex(h.host, Match{Run: run}, site), 1.0
	for range maxRequestDepth {
		trigger := &current.ends[0]
		if !trigger.isInbound() || !trigger.peerHasTap || trigger.isLost() {
			break
		}
		probe := trigger.newOppositeProbe()
		match, err := h.findMatch(probe)
		if err != nil {
			return request, 0, err
		}
		if match.Run == nil {
			break
		}
		current = newVertex(probe.Host, match, site)
		confidence *= match.Run.Steps[match.Step].Confidence
	}
	run = current.match.Run
	return site.newRunReference(current.host, run, max(findFirstObserved(run), 0)), confidence, nil
}

func findFirstObserved(run *infer.Run) int {
	return slices.IndexFunc(run.Steps, func(step infer.Step) bool { return step.Event != nil && !isLostEvent(step.Event) })
}

// newRunReference describes the step at index of a run of host that belongs to another trace.
func (s *Site) newRunReference(host deployment.HostIndex, run *infer.Run, index int) trace.Reference {
	step := &run.Steps[index]
	reference := s.newRivalReference(host, infer.Origin{
		Event: step.Event, Type: step.Type, From: step.From, To: step.To, Rule: step.Rule, TimedOut: step.TimedOut, Aborted: step.Aborted,
	})
	if step.Event == nil {
		reference.Fields, reference.ValueNames = s.formatFields(step.Type, step.Fields)
	}
	if first := findFirstObserved(run); reference.Trace == "" && first >= 0 {
		reference.Trace = NewLocator(host, &run.Steps[first].Event.Message).String()
	}
	return reference
}
