package index

import (
	"slices"
	"testing"

	"kilntrace/internal/model/wire"
)

func TestSymptomKeepsTheNamesOfItsValues(t *testing.T) {
	m := newTestModel(t, 2)
	finding := &Finding{Record: Record{Time: convertTime(1), Type: jammedType, Fields: []wire.Value{wire.NewNumberValue(1)}, CallType: wire.UnknownType}}
	span, limits := testBlock.Range(), NewRules(m).getDimensions()
	stored, err := decodeSymptoms(encodeSymptoms([]Symptom{newSymptom(m, []countedRequest{{Finding: finding}})}, span.Start), span.Start, span, &limits)
	if expected := []FieldCount{{FieldValue{"reason", "1", "Ice"}, 1}}; err != nil || len(stored) != 1 || !slices.Equal(stored[0].Values, expected) {
		t.Errorf("the symptoms are %+v with the error %v, expected one with the values %v", stored, err, expected)
	}
}
