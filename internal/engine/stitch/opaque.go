package stitch

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/wire"
)

// isOpaque reports whether n is a wire message of which only the direction, size and time are known.
func (s *Site) isOpaque(n *node) bool {
	return !n.isHidden() && n.primary.Event != nil && s.description != nil && s.description.IsOpaque(n.primary.Event.ID.Flow)
}

// isDoubtedSuccess reports whether n is a successful reply whose codec has not settled that.
func (n *node) isDoubtedSuccess() bool {
	return !n.isHidden() && !n.primary.Failure && n.primary.Event.TypeDoubt > dissect.MaxSettledDoubt
}

// findOpaqueReply returns the reply to the last call that the sender of origin, a failure message, made before it, if that reply is
// opaque or a success of a doubted type. It may report an error that origin only passes on. Otherwise the result is nil.
func (t *tree) findOpaqueReply(origin *node) *node {
	var last *node
	for _, n := range t.nodes {
		if n.parent == origin.parent && n.primary.Kind == wire.KindCall && n.times.Send < origin.times.Send &&
			(last == nil || n.times.Send > last.times.Send) {
			last = n
		}
	}
	if !origin.primary.Failure || last == nil || last.reply == nil || last.reply.isLost() || !t.isOpaque(last.reply) && !last.reply.isDoubtedSuccess() {
		return nil
	}
	return last.reply
}
