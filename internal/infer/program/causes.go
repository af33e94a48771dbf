package program

import (
	"slices"

	"kilntrace/internal/deployment"
	"kilntrace/internal/wire"
)

// endpoint is a message type at the component of this host that sends or receives it.
type endpoint struct {
	component   deployment.ComponentIndex
	messageType wire.TypeIndex
}

// Causes describes the runs that can send some message.
type Causes struct {
	Summary // only Reach and Timeouts are set
	// endpoints holds their triggers, wire calls and replies to those.
	endpoints []endpoint
}

// Includes reports whether event can be the trigger, a call or a received reply of such a run.
func (c *Causes) Includes(event *wire.Event) bool {
	local := event.To
	if event.Outbound {
		local = event.From
	}
	return slices.ContainsFunc(c.endpoints, func(e endpoint) bool {
		return (e.component == local || local == deployment.UnknownComponent) && (e.messageType == event.Type || event.Origin == wire.Lost)
	})
}

// FindCauses describes the runs that can send a message. from may be UnknownComponent.
func (h *Host) FindCauses(from deployment.ComponentIndex, messageType wire.TypeIndex) *Causes {
	if causes := h.causes[endpoint{from, messageType}]; causes != nil {
		return causes
	}
	return new(Causes)
}

func (h *Host) indexCauses() {
	h.causes = map[endpoint]*Causes{}
	for _, root := range h.Programs {
		var sent []endpoint
		preceding := []endpoint{{root.Component, root.Trigger}}
		for _, message := range root.Messages {
			if message.Operation == Reply {
				sent = append(sent, endpoint{root.Component, message.Type})
			}
		}
		for index, stream := range h.Streams {
			if root.Summary.Sends[index] == 0 {
				continue
			}
			sent = append(sent, endpoint{stream.From, stream.Type}, endpoint{deployment.UnknownComponent, stream.Type})
			for _, outcome := range h.Senders[index][0].Outcomes {
				preceding = append(preceding, endpoint{stream.From, stream.Type}, endpoint{stream.From, outcome.Type})
			}
		}
		for _, key := range sent {
			causes := h.FindCauses(key.component, key.messageType)
			h.causes[key], causes.Reach = causes, max(causes.Reach, root.Summary.Reach)
			causes.addTimeouts(root.Summary.Timeouts...)
			for _, cause := range preceding {
				if !slices.Contains(causes.endpoints, cause) {
					causes.endpoints = append(causes.endpoints, cause)
				}
			}
		}
	}
}
