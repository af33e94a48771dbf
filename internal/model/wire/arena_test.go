package wire

import (
	"reflect"
	"runtime"
	"strconv"
	"testing"
)

// TestEventOfAnArenaOutlivesItsSources keeps one copied event of each of many arenas over collections that reuse the freed memory.
func TestEventOfAnArenaOutlivesItsSources(t *testing.T) {
	newEvent := func(number int) *Event {
		event := &Event{
			Message: Message{Time: int64(number), Fields: []Value{NewNumberValue(uint64(number)), {}}},
			Call:    &Ref{Time: int64(-number)},
		}
		if number%3 == 0 {
			event.Fields[1] = NewTextValue("train " + strconv.Itoa(number))
		}
		return event
	}
	var kept []Event
	for number := range 3000 {
		source := newEvent(number)
		size := ArenaSize{EventCount: 1}
		size.AddEvent(source)
		arena := NewArena(size)
		arena.Events = arena.Events[:2]
		arena.CopyEvent(&arena.Events[0], source)
		arena.Events[1].Call = arena.Events[0].ShareRef()
		kept = append(kept, arena.Events[number%2])
		if number%300 == 0 {
			runtime.GC()
		}
	}
	for number := range kept {
		expected := newEvent(number)
		if number%2 == 1 {
			expected = &Event{Call: new(expected.Ref())}
		}
		if !reflect.DeepEqual(&kept[number], expected) {
			t.Fatalf("event %d is %+v, expected %+v", number, kept[number], expected)
		}
	}
}
