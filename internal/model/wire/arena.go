package wire

import (
	"slices"
	"unsafe"
)

// Arena holds the events of one tile, with their field values and their references to calls, in one allocation.
//
// Unless a value has text, every pointer in that allocation points into it. It is then allocated as memory without
// pointers, so the garbage collector, which would otherwise follow millions of them in each cycle, does not scan it.
// A pointer to any part of it keeps all of it alive.
//
// So the Fields and the Call of one of Events must come only from the methods of the same Arena, or from Event.ShareRef
// of another one of Events. A copy of an event in other memory has no such restriction.
type Arena struct {
	Events     []Event
	values     []Value // unused
	references []Ref   // unused
	size       ArenaSize
}

// ArenaSize is the capacity of an Arena.
type ArenaSize struct {
	EventCount, ValueCount, ReferenceCount int
	HasText                                bool
}

// AddEvent adds the capacity that Arena.CopyEvent needs for event.
func (s *ArenaSize) AddEvent(event *Event) {
	s.EventCount++
	s.ValueCount += len(event.Fields)
	s.HasText = s.HasText || slices.ContainsFunc(event.Fields, func(value Value) bool { return value.Text != "" })
	if event.Call != nil {
		s.ReferenceCount++
	}
}

// The sizes of the elements of an Arena, in words of 8 bytes.
const (
	eventWordCount     = int(unsafe.Sizeof(Event{})+7) / 8
	valueWordCount     = int(unsafe.Sizeof(Value{})+7) / 8
	referenceWordCount = int(unsafe.Sizeof(Ref{})+7) / 8
)

func (s ArenaSize) countWords() int {
	return s.EventCount*eventWordCount + s.ValueCount*valueWordCount + s.ReferenceCount*referenceWordCount
}

// NewArena returns an Arena whose Events is empty and has the capacity size.EventCount.
func NewArena(size ArenaSize) Arena {
	if size.HasText {
		return Arena{
			Events:     make([]Event, 0, size.EventCount),
			values:     make([]Value, size.ValueCount),
			references: make([]Ref, size.ReferenceCount),
			size:       size,
		}
	}
	words := make([]uint64, size.countWords())
	valueWords := words[size.EventCount*eventWordCount:]
	referenceWords := valueWords[size.ValueCount*valueWordCount:]
	return Arena{
		Events: castWords[Event](words, size.EventCount)[:0], values: castWords[Value](valueWords, size.ValueCount),
		references: castWords[Ref](referenceWords, size.ReferenceCount), size: size,
	}
}

// castWords returns the first count elements that the memory of words holds.
func castWords[Element any](words []uint64, count int) []Element {
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*Element)(unsafe.Pointer(&words[0])), count)
}

// Size returns the memory use of a in bytes, without that of text.
func (a *Arena) Size() int { return 8 * a.size.countWords() }

// AllocateValues returns count absent values, or nil for 0. They may get text only if the ArenaSize has HasText.
func (a *Arena) AllocateValues(count int) []Value {
	if count == 0 {
		return nil
	}
	values := a.values[:count:count]
	a.values = a.values[count:]
	return values
}

// CountFreeReferences returns how often CopyRef can still be called.
func (a *Arena) CountFreeReferences() int { return len(a.references) }

// CopyRef returns a copy of reference in a, or nil for nil.
func (a *Arena) CopyRef(reference *Ref) *Ref {
	if reference == nil {
		return nil
	}
	copied := &a.references[0]
	*copied, a.references = *reference, a.references[1:]
	return copied
}

// CopyEvent makes target, one of a.Events, a deep copy of source.
func (a *Arena) CopyEvent(target, source *Event) {
	copied := *source
	copied.Fields = a.AllocateValues(len(source.Fields))
	copied.Call = a.CopyRef(source.Call)
	for i, value := range source.Fields {
		if !a.size.HasText {
			value = Value{Number: value.Number, Present: value.Present} // even an empty string can hold a pointer
		}
		copied.Fields[i] = value
	}
	*target = copied
}

// ShareRef is Ref without a copy: the result points into e, which must stay unchanged.
func (e *Event) ShareRef() *Ref { return (*Ref)(unsafe.Pointer(e)) }

// An Event starts with the fields of a Ref. Otherwise one of these indexes is out of range.
var _ = [1]struct{}{}[unsafe.Offsetof(Event{}.Message)+unsafe.Offsetof(Message{}.ID)-unsafe.Offsetof(Ref{}.ID)]
var _ = [1]struct{}{}[unsafe.Offsetof(Event{}.Message)+unsafe.Offsetof(Message{}.Time)-unsafe.Offsetof(Ref{}.Time)]
var _ = [1]struct{}{}[unsafe.Sizeof(Ref{})-unsafe.Offsetof(Ref{}.Time)-unsafe.Sizeof(Ref{}.Time)]
