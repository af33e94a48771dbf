package program

import (
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// indexSentTypes fills l.sentTypes from the compiled rules.
func (l *Library) indexSentTypes() {
	byProgram := map[string][]bool{}
	for program, handlers := range l.handlers {
		byProgram[program] = make([]bool, len(l.Model.Types))
		for _, handler := range handlers {
			for _, message := range handler.Messages {
				if message.Type >= 0 {
					byProgram[program][message.Type] = true
				}
			}
		}
	}
	site := l.Model.Deployment
	l.sentTypes = make([][]bool, len(site.Components))
	for index, component := range site.Components {
		if site.Hosts[site.GetComponentHost(deployment.ComponentIndex(index))].IsCaptured() {
			l.sentTypes[index] = byProgram[component.GetProgram()]
		}
	}
}

// LacksSendingRule reports whether the class of sender has rules, of which none sends messageType. It is false if
// either is unknown, and for a sender on a host that is not captured, since no rule sends the root of a trace.
func (l *Library) LacksSendingRule(sender deployment.ComponentIndex, messageType wire.TypeIndex) bool {
	if sender == deployment.UnknownComponent || messageType < 0 {
		return false
	}
	sentTypes := l.sentTypes[sender]
	return sentTypes != nil && !sentTypes[messageType] && !l.Model.Types[messageType].IsStreamed
}
