package index

import (
	"reflect"
	"testing"
)

func TestSymptomsOfOneBlockedIntervalAreJoined(t *testing.T) {
	newSymptom := func(sign Sign, start, lastStart, lastTime, count int64) Symptom {
		return Symptom{Suspect: Suspect{Sign: sign}, Start: start, LastStart: lastStart, LastTime: lastTime, RequestCount: count, OpenCount: count}
	}
	separate := []Symptom{newSymptom(Unacknowledged, 1, 2, 20, 1), newSymptom(Unacknowledged, 2, 2, 20, 1), newSymptom(NoReply, 1, 1, 20, 1), newSymptom(NoReply, 1, 1, 30, 1)}
	input := append(append([]Symptom{newSymptom(Unacknowledged, 1, 1, 10, 3)}, separate...), newSymptom(Unacknowledged, 1, 1, 30, 4))
	expected := append([]Symptom{newSymptom(Unacknowledged, 1, 1, 30, 7)}, separate...)
	if actual := joinBlockedSymptoms(input); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the symptoms are %+v, expected %+v", actual, expected)
	}
}
