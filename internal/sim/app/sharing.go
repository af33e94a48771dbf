package app

import "kilntrace/internal/sim/truth"

// Sharing says how the activations of a component combine the messages of one step.
type Sharing uint8

// The kinds of sharing. The first activation is the leader and sends; the followers send nothing.
const (
	Unshared Sharing = iota
	// SingleFlight: an activation with the same KeyVariable joins a call until it ends.
	SingleFlight
	// Batch: any activation joins a call or an event until it is sent, so during Step.Service.
	Batch
)

type sharingKey struct {
	step *Step
	key  uint64
}

// sharedStep holds the followers that wait for a leader's call.
type sharedStep struct {
	key       sharingKey
	followers []*callGroup
}

// joinSharedStep returns nil if the activation follows another. Otherwise it leads the returned step.
func (a *activation) joinSharedStep(step *Step, next func()) *sharedStep {
	key := sharingKey{step: step}
	if step.Sharing == SingleFlight {
		key.key = a.values[KeyVariable]
	}
	shared := a.instance.sharedSteps[key]
	switch {
	case shared == nil:
		a.instance.sharedSteps[key] = &sharedStep{key: key}
		return a.instance.sharedSteps[key]
	case step.Operation == Call:
		shared.followers = append(shared.followers, a.newCallGroup(step, next))
	default:
		next()
	}
	return nil
}

// resumeFollowers gives the outcome of leader to each follower.
func (s *sharedStep) resumeFollowers(leader *callGroup) {
	if leader.step.Sharing == SingleFlight {
		delete(leader.activation.instance.sharedSteps, s.key)
	}
	for _, follower := range s.followers {
		follower.firstCase, follower.firstFailure = leader.firstCase, leader.firstFailure
		if failed := leader.firstFailure; failed.message != nil {
			shared := failure{link: &Link{truth.SharedLink, []*Message{failed.message}}, reason: failed.reason, step: failed.step}
			follower.activation.failures = append(follower.activation.failures, shared)
		}
		follower.resumeActivation()
	}
}
