package query

import (
	"reflect"
	"testing"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// visitEvents calls visit with each *wire.Event that value reaches. It gives each empty slice on the way one element.
func visitEvents(value reflect.Value, visit func(pointer reflect.Value)) {
	switch {
	case value.Type() == reflect.TypeFor[*wire.Event]():
		visit(value)
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			visitEvents(field, visit)
		}
	case value.Kind() == reflect.Slice:
		if value.Len() == 0 {
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		}
		visitEvents(value.Index(0), visit)
	}
}

func TestDetachedRunSharesNoEventWithItsTile(t *testing.T) {
	original := &wire.Event{Message: wire.Message{Time: 1, Fields: make([]wire.Value, 3)}, Call: &wire.Ref{Time: 2}}
	var run infer.Run
	visitEvents(reflect.ValueOf(&run).Elem(), func(pointer reflect.Value) { pointer.Set(reflect.ValueOf(original)) })
	detachRun(&run)
	visitEvents(reflect.ValueOf(&run).Elem(), func(pointer reflect.Value) {
		copied := pointer.Interface().(*wire.Event)
		if !reflect.DeepEqual(copied, original) || copied.Call == original.Call ||
			&copied.Fields[0] == &original.Fields[0] {
			t.Errorf("event %+v is not a deep copy; list each new field of infer.Step in detachRun", copied)
		}
	})
}
