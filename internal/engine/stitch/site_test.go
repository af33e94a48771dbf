package stitch

import (
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func TestOpenSenderIsOneWhoseRuleSendsTheMessage(t *testing.T) {
	site := NewSite(&model.Model{
		Deployment: &deployment.Deployment{
			Hosts: []deployment.Host{{Name: "core"}, {Name: "east"}},
			Components: []deployment.Component{
				{Name: "manager", Class: "Manager", Host: "core"}, {Name: "driver", Class: "Driver", Host: "core"},
				{Name: "field", Class: "Field", Host: "east"},
			},
		},
		Types: []wire.Type{{Name: "Move"}, {Name: "Status"}},
		Rules: []model.Rule{{Class: "Driver", Trigger: "timer:tick", Steps: []model.Step{{Operation: model.Call, Message: "Move"}}}},
	})
	for messageType, expected := range map[wire.TypeIndex]deployment.ComponentIndex{0: 1, 1: 0, wire.UnknownType: 0} {
		from := participant{component: deployment.UnknownComponent, host: 0}
		to := participant{component: 2, host: 1}
		if isUnique := site.completeParticipants(&from, &to, messageType); isUnique || from.component != expected {
			t.Errorf("type %d: sender %d, isUnique=%t; expected the guess %d", messageType, from.component, isUnique, expected)
		}
	}
}
