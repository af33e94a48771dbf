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
	for _, component := range l.Model.Deployment.Components {
		l.sentTypes = append(l.sentTypes, byProgram[component.GetProgram()])
	}
}

// LacksSendingRule reports whether the class of sender has rules, of which none sends messageType. It is false if
// either is unknown.
func (l *Library) LacksSendingRule(sender deployment.ComponentIndex, messageType wire.TypeIndex) bool {
	if sender == deployment.UnknownComponent || messageType < 0 {
		return false
	}
	sentTypes := l.sentTypes[sender]
	return sentTypes != nil && !sentTypes[messageType] && !l.Model.Types[messageType].IsStreamed
}
