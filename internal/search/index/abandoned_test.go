package index

import (
	"testing"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func TestSpentDeadlineNamesWhatTookMostOfIt(t *testing.T) {
	const first, second deployment.ComponentIndex = 1, 2
	b := &entryBuilder{rules: NewRules(newTestModel(t, 3))}
	b.rules.usualDurations[moveType], b.rules.medianDurations[moveType] = 20*millisecond, 10*millisecond
	for name, c := range map[string]struct {
		firstStart, firstEnd, abandonTime int64 // in milliseconds after the trigger; the second call follows the first
		expected                          Suspect
	}{
		"a late earlier call": {1, 40, 45, Suspect{NoReply, first, 0, 0, [2]deployment.ComponentIndex{}}},
		"its own processing":  {35, 40, 45, Suspect{NoReply, 0, 0, 0, noCallers}},
		"nothing late":        {1, 15, 18, Suspect{}},
	} {
		run := &infer.Run{Steps: []infer.Step{
			{Parent: infer.NoStep, Kind: wire.KindCall, Type: moveType},
			{Kind: wire.KindCall, Type: moveType, To: first, SendTime: c.firstStart * millisecond},
			{Parent: 1, Kind: wire.KindReply, Type: movedType, From: first, ReceiveTime: c.firstEnd * millisecond},
			{Kind: wire.KindCall, Type: moveType, To: second, SendTime: c.firstEnd * millisecond},
		}}
		if actual, err := b.attributeSpentTime(run, 3, c.abandonTime*millisecond); err != nil || actual.Suspect != c.expected {
			t.Errorf("%s: the suspect is %+v with error %v, expected %+v", name, actual.Suspect, err, c.expected)
		}
	}
}
