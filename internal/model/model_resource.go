package model

import (
	"slices"

	"kilntrace/internal/model/wire"
)

// ResourceKind says how the uses of a Resource relate.
type ResourceKind string

// The kinds of resources.
const (
	// Lock is held from an acquisition to the next release with the same key. A conflict is caused by the holder.
	Lock ResourceKind = "lock"
	// Breaker is a circuit breaker. A conflict is caused by the failed calls that opened it.
	Breaker ResourceKind = "breaker"
)

// Resource is state that one request leaves in a component and that makes another request fail. Each
// component of Class has its own.
type Resource struct {
	Name  string       `json:"name"`
	Kind  ResourceKind `json:"kind"`
	Class string       `json:"class"`
	Mined bool         `json:"mined,omitempty"` // the profile, not structure.yaml, declares it
	// Presumed marks a mined breaker that the control flow suggests, and that the profile has too few conflicts to confirm.
	Presumed bool `json:"presumed,omitempty"`
	// KeyField is a field of the Message of every use; empty if a component has only one such resource.
	KeyField string `json:"key_field,omitempty"`
	// OwnerField, if not empty, is a field of a lock's acquisitions that identifies the holder. A release
	// that has the field with another value has no effect.
	OwnerField string `json:"owner_field,omitempty"`
	// OpposingKeys, if not empty, lists the pairs of keys that exclude each other. A key then conflicts only with
	// those that it is paired with, and requests with equal keys share the lock.
	OpposingKeys [][2]uint64 `json:"opposing_keys,omitempty"`
	// Expiry, if not 0, is the time in nanoseconds after its latest acquisition at which a lock releases itself.
	Expiry int64 `json:"expiry,omitempty"`

	// Conflicts, Acquisitions and Releases describe calls and events that the component receives.
	Conflicts    []ResourceUse `json:"conflicts"`
	Acquisitions []ResourceUse `json:"acquisitions,omitempty"`
	Releases     []ResourceUse `json:"releases,omitempty"`
	// Failures describes calls that the component sends, and Threshold is how many of them open a breaker.
	Failures  []ResourceUse `json:"failures,omitempty"`
	Threshold int           `json:"threshold,omitempty"`

	// ConflictCount is the number of profiled conflicts, and ExplainedCount those of them at which a replay
	// of the profile has a holder, or Threshold recent failures.
	ConflictCount  int `json:"conflict_count,omitempty"`
	ExplainedCount int `json:"explained_count,omitempty"`
	// Age runs from the acquisition, or the latest failure, to each explained conflict.
	Age Histogram `json:"age,omitempty"`
}

// ListExcludedKeys returns the keys whose holder makes a request for key fail.
func (r *Resource) ListExcludedKeys(key uint64) (keys []uint64) {
	if len(r.OpposingKeys) == 0 {
		return []uint64{key}
	}
	for _, pair := range r.OpposingKeys {
		if index := slices.Index(pair[:], key); index >= 0 {
			keys = append(keys, pair[1-index])
		}
	}
	return keys
}

// ResourceUse selects calls or events by their type and outcome.
type ResourceUse struct {
	Message string `json:"message"`
	// Outcome is as Outcome.Reply. Empty selects an event, or a call with any reply that is no failure.
	Outcome string `json:"outcome,omitempty"`
	// If ReplyField is not empty, the reply must also have that field with the wire.Value.Number ReplyValue.
	ReplyField string `json:"reply_field,omitempty"`
	ReplyValue uint64 `json:"reply_value,omitempty"`
}

// MaxBreakerThreshold limits Resource.Threshold.
const MaxBreakerThreshold = 1000

func (v *validator) checkResource(resource *Resource) {
	v.requireCondition(resource.Name != "" && resource.Class != "", "name or class is empty")
	v.requireCondition(len(resource.Conflicts) > 0, "it has no conflict")
	switch resource.Kind {
	case Lock:
		v.requireCondition(len(resource.Acquisitions) > 0 &&
			len(resource.Failures)+resource.Threshold == 0, "a lock needs an acquisition, and has neither failures nor a threshold")
	case Breaker:
		v.requireCondition(len(resource.Failures) > 0 && len(resource.Acquisitions)+len(resource.Releases)+len(resource.OwnerField) == 0,
			"a breaker needs a failure, and has no acquisition, release or owner")
		v.requireCondition(resource.Threshold >= 1 &&
			resource.Threshold <= MaxBreakerThreshold, "threshold %d is outside [1, %d]", resource.Threshold, MaxBreakerThreshold)
	default:
		v.requireCondition(false, "kind %q is neither %s nor %s", resource.Kind, Lock, Breaker)
	}
	v.requireCondition(resource.Expiry >= 0 &&
		(len(resource.OpposingKeys) == 0 ||
			resource.KeyField != ""), "the expiry %d is negative, or opposing keys lack a key field", resource.Expiry)
	v.checkCounts(resource.ConflictCount, resource.ExplainedCount, resource.ConflictCount-resource.ExplainedCount)
	v.checkHistograms(resource.Age)
	v.checkUses(resource.Conflicts, resource.KeyField)
	v.checkUses(resource.Acquisitions, resource.KeyField, resource.OwnerField)
	v.checkUses(resource.Releases, resource.KeyField)
	v.checkUses(resource.Failures, resource.KeyField)
}

// checkUses requires each of fields that is not empty in the message of each use.
func (v *validator) checkUses(uses []ResourceUse, fields ...string) {
	requireField := func(messageType *wire.Type, field string) {
		v.requireCondition(field == "" || messageType.FindField(field) >= 0, "type %q has no field %q", messageType.Name, field)
	}
	for _, use := range uses {
		messageType := v.requireType(use.Message, wire.KindCall, wire.KindEvent)
		for _, field := range fields {
			requireField(messageType, field)
		}
		v.requireCondition(use.Outcome == "" || messageType.Kind == wire.KindCall, "event %q has the outcome %q", use.Message, use.Outcome)
		replyType := &wire.Type{Name: use.Outcome}
		if use.Outcome != "" && IsReplyOutcome(use.Outcome) {
			replyType = v.requireType(use.Outcome, wire.KindReply)
		}
		requireField(replyType, use.ReplyField)
	}
}
