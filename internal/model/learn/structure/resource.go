package structure

import (
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// maxExpiryMS limits the key expiry_ms to a day.
const maxExpiryMS = 86_400_000

// resource is an entry of the key resources.
type resource struct {
	Name      string        `json:"name" input:"required"`
	Kind      string        `json:"kind" input:"required"`
	Class     string        `json:"class" input:"required"`
	Key       string        `json:"key"`
	Owner     string        `json:"owner"`
	Threshold int           `json:"threshold"`
	Opposing  [][]uint64    `json:"opposing"`
	ExpiryMS  float64       `json:"expiry_ms"`
	Acquire   []resourceUse `json:"acquire"`
	Release   []resourceUse `json:"release"`
	Conflict  []resourceUse `json:"conflict" input:"required"`
	Failure   []resourceUse `json:"failure"`
}

// resourceUse is a type name, or a mapping.
type resourceUse struct {
	Message string       `json:"message" input:"required"`
	Outcome string       `json:"outcome"`
	Fields  statedFields `json:"fields"` // of the reply
}

// SetFromScalar implements input.ScalarShorthand.
func (u *resourceUse) SetFromScalar(text string) error {
	u.Message = text
	return nil
}

func (c *converter) convertResources(sources []resource) (resources []model.Resource) {
	isDefined := map[string]bool{}
	for index, source := range sources {
		node := fmt.Sprintf("$.resources[%d]", index)
		c.requireClass(node+".class", source.Class)
		c.Require(!isDefined[source.Name], node+".name", "resource %q is defined twice", source.Name)
		isDefined[source.Name] = true
		result := model.Resource{
			Name: source.Name, Kind: model.ResourceKind(strings.ToLower(source.Kind)), Class: source.Class,
			KeyField: source.Key, OwnerField: source.Owner, Threshold: source.Threshold,
			Acquisitions: c.convertUses(node+".acquire", source.Acquire, source.Key, source.Owner),
			Releases:     c.convertUses(node+".release", source.Release, source.Key),
			Conflicts:    c.convertUses(node+".conflict", source.Conflict, source.Key),
			Failures:     c.convertUses(node+".failure", source.Failure, source.Key),
		}
		result.OpposingKeys = c.convertPairs(node+".opposing", source.Opposing)
		result.Expiry = int64(source.ExpiryMS * 1e6)
		c.Require(source.ExpiryMS >= 0 && source.ExpiryMS <= maxExpiryMS, node+".expiry_ms",
			"expiry_ms %v is outside [0, %d]", source.ExpiryMS, maxExpiryMS)
		c.checkResource(node, &result)
		resources = append(resources, result)
	}
	return resources
}

func (c *converter) convertPairs(node string, sources [][]uint64) (pairs [][2]uint64) {
	for index, keys := range sources {
		c.Require(len(keys) == 2, fmt.Sprintf("%s[%d]", node, index), "%v has %d keys; expected a pair", keys, len(keys))
		if len(keys) == 2 {
			pairs = append(pairs, [2]uint64(keys))
		}
	}
	return pairs
}

func (c *converter) checkResource(node string, r *model.Resource) {
	c.Require(len(r.Conflicts) > 0, node+".conflict", "conflict is empty")
	for _, use := range slices.Concat(r.Conflicts, r.Failures) {
		c.Require(use.Outcome != "", node, "conflict or failure %q needs the key outcome", use.Message)
	}
	switch r.Kind {
	case model.Lock:
		c.Require(len(r.Acquisitions) > 0, node, "a lock needs the key acquire")
		c.Require(len(r.Failures) == 0 && r.Threshold == 0, node, "a lock takes neither failure nor threshold")
		c.Require(len(r.OpposingKeys) == 0 || r.KeyField != "", node+".opposing",
			"opposing lists values of the key field, so the lock needs the key key")
	case model.Breaker:
		c.Require(len(r.Failures) > 0, node, "a breaker needs the key failure")
		c.Require(len(r.Acquisitions)+len(r.Releases) == 0 &&
			r.OwnerField == "", node, "a breaker takes none of acquire, release and owner")
		c.Require(len(r.OpposingKeys) == 0 && r.Expiry == 0, node, "a breaker takes neither opposing nor expiry_ms")
		c.Require(r.Threshold >= 0 && r.Threshold <= model.MaxBreakerThreshold, node+".threshold",
			"threshold %d is outside [1, %d]", r.Threshold, model.MaxBreakerThreshold)
	default:
		c.Require(false, node+".kind", "kind %q is neither %s nor %s", r.Kind, model.Lock, model.Breaker)
	}
}

// convertUses returns one use for each source and stated value. Each message must have the requiredFields that
// are not empty.
func (c *converter) convertUses(node string, sources []resourceUse, requiredFields ...string) (uses []model.ResourceUse) {
	for index, source := range sources {
		useNode := fmt.Sprintf("%s[%d]", node, index)
		use := model.ResourceUse{Message: source.Message, Outcome: source.Outcome}
		c.Require(!strings.HasPrefix(use.Message, model.TimerPrefix), useNode, "%q is a timer; expected a call or an event", use.Message)
		kind := wire.UnknownKind
		if use.Outcome != "" {
			kind = wire.KindCall
		}
		c.references = append(c.references, reference{node: useNode, name: use.Message, kind: kind, isSent: false})
		if use.Outcome != "" && model.IsReplyOutcome(use.Outcome) {
			c.references = append(c.references, reference{node: useNode, name: use.Outcome, kind: wire.KindReply, isSent: false})
		}
		for _, field := range requiredFields {
			if field != "" {
				c.findField(useNode, use.Message, field)
			}
		}
		bindings := c.convertFields(useNode, use.Outcome, source.Fields)
		c.Require(len(bindings) <= 1, useNode, "fields has %d entries; expected one field of the reply", len(bindings))
		if len(bindings) == 0 {
			uses = append(uses, use)
			continue
		}
		for _, value := range bindings[0].Stated {
			use.ReplyField, use.ReplyValue = bindings[0].Field, value
			uses = append(uses, use)
		}
	}
	return uses
}
