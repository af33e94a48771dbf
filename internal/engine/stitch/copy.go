package stitch

import "kilntrace/internal/model/wire"

// isBetterCopy reports whether event tells more about its message than other, the event of the opposite host. Each host infers a
// type from its own history.
func (s *Site) isBetterCopy(event, other *wire.Event) bool {
	switch {
	case event.Type == other.Type && event.TypeDoubt == other.TypeDoubt, event.Type == wire.UnknownType, other.Type == wire.UnknownType:
		return event.Origin < other.Origin
	case s.types[event.Type].IsWildcard != s.types[other.Type].IsWildcard:
		return s.types[other.Type].IsWildcard && event.Failure
	case event.TypeDoubt != other.TypeDoubt:
		return event.TypeDoubt < other.TypeDoubt
	}
	return event.Origin < other.Origin
}
