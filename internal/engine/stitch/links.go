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
)

const (
	// maxConcurrentSearches limits the searches for other requests that one query runs at once. They mostly wait for reads.
	maxConcurrentSearches = 32
	// maxRequestDepth limits the runs through which the start of another request is followed.
	maxRequestDepth = 32
)

// search is a failure whose reason may lie in another request on the host of at.
type search struct {
	failure    *node
	at         *end
	hypotheses []hypothesis // the one with the most probable reason is stated
}

// hypothesis is one way in which another request can explain a failure.
type hypothesis struct {
	link trace.Link // what the resulting links share
	find func(resource.History) ([]resource.Reason, error)
	// isCertain says that such a request exists, so that the answer reports a search without a result.
	isCertain bool
}

// addConflictSearch plans the search for the holder of a lock, or for what opened a breaker, if origin is a conflict.
func (t *tree) addConflictSearch(origin *node) {
	sender := origin.sender
	if sender == nil || sender.SharedCause != nil || !sender.Failure {
		return
	}
	var hypotheses []hypothesis
	for _, conflict := range t.resources.ListConflicts(sender.vertex.host, sender.vertex.match.Run, sender.index) {
		link := trace.Link{Relation: trace.OpenedBy, Rule: conflict.Resource.Name, Confidence: origin.step.CauseConfidence}
		if conflict.Resource.Kind == model.Lock {
			link.Relation, link.KeyField = trace.HeldBy, conflict.Resource.KeyField
		}
		hypotheses = append(hypotheses, hypothesis{link, conflict.Explain, !conflict.Resource.Presumed})
	}
	if len(hypotheses) > 0 {
		t.searches = append(t.searches, search{origin, sender, hypotheses})
	}
}

// addBlockerSearch plans the search for the request behind which the call at received waited, so that failure timed
// out. stall has no end if no packet shows it.
func (t *tree) addBlockerSearch(failure *node, received *end, stall wait, confidence float64) {
	isAnswered := stall.end != noTime
	if !isAnswered {
		stall.end = t.findDeadline(failure)
	}
	if stall.end == noTime || stall.end <= stall.start {
		return
	}
	link := trace.Link{Relation: trace.QueuedBehind, Rule: received.Rule, Confidence: confidence}
	queued := t.resources.NewWait(received.vertex.host, received.vertex.match.Run, received.index, stall.end-stall.start, isAnswered)
	t.searches = append(t.searches, search{failure, received, []hypothesis{{link: link, find: queued.FindBlocker}}})
}

// ResolveLinks completes the traces that Finish returned with what lies in other requests. It returns the absent
// coverage on which that depends. The links of those other requests are not followed.
func (s *Stitcher) ResolveLinks(ctx context.Context) ([]timeline.Missing, error) {
	var followers []follower
	var searches []search
	for _, v := range s.vertices {
		if v.tree != nil {
			followers = append(followers, v.tree.followers...)
			searches = append(searches, v.tree.searches...)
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
			missing[index], err = next.addLinks(ctx, s)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(append(missing, sharedMissing)...), err
}

// addLinks runs the search, and returns the absent coverage on which it depends. No other search has the same failure.
func (s *search) addLinks(ctx context.Context, stitcher *Stitcher) (missing []timeline.Missing, err error) {
	var best []trace.Link
	for _, next := range s.hypotheses {
		past := &history{ctx: ctx, stitcher: stitcher, host: s.at.vertex.host}
		links, err := s.findLinks(next, past)
		if err != nil {
			return nil, err
		}
		if len(best) == 0 || len(links) > 0 && links[0].Confidence > best[0].Confidence {
			best = links
		}
		missing = append(missing, past.missing...)
		for _, other := range past.others {
			missing = append(missing, other.missing...)
		}
	}
	s.failure.step.Links = append(s.failure.step.Links, best...)
	return missing, nil
}

func (s *search) findLinks(tested hypothesis, past *history) (links []trace.Link, err error) {
	reasons, err := tested.find(past)
	if err != nil {
		return nil, err
	}
	site, owner := past.stitcher.site, s.at.vertex.root.tree
	base := tested.link
	base.Label, base.Host = trace.Inferred, site.deployment.Hosts[past.host].Name
	if len(reasons) == 0 && tested.isCertain {
		base.Confidence, base.DurationNS = 0, max(s.at.SendTime-past.scanned.Start, 0)
		base.Missing = trace.ConvertMissing(past.listHoles(past.scanned.Start))
		return []trace.Link{base}, nil
	}
	for _, reason := range reasons {
		link, target := base, &reason.Run.Steps[reason.Step]
		source := past
		if reason.History != nil {
			source = reason.History.(*history)
		}
		request, pathConfidence, err := source.findRequest(reason.Run)
		if err != nil {
			return nil, err
		}
		link.Target = site.newRunReference(source.host, reason.Run, reason.Step)
		link.Host, link.Request = site.deployment.Hosts[source.host].Name, &request
		link.Target.SendTime = trace.Time(target.SendTime + owner.findOffset(past.host))
		link.DurationNS = max(s.at.SendTime-target.SendTime, 0)
		link.Missing = trace.ConvertMissing(past.listHoles(target.SendTime))
		if len(link.Missing) > 0 {
			pathConfidence *= conflictConfidence
		}
		link.Confidence = roundDown(link.Confidence * reason.Confidence * pathConfidence)
		links = append(links, link)
	}
	return links, nil
}

// findRequest follows run toward the root of its trace, as far as the captures allow. It returns the first observed
// message of the last run, and the probability of the path.
func (h *history) findRequest(run *infer.Run) (request trace.Reference, confidence float64, err error) {
	site := h.stitcher.site
	current := newVertex(h.host, Match{Run: run}, site)
	confidence = 1.0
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
	reference := s.newAlternativeReference(host, infer.Origin{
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
