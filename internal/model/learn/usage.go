package learn

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/protocol"
)

// addMethodUsage returns description with the classes that call and handle each gRPC method, by rules and messages.
func addMethodUsage(description *protocol.Description, rules []model.Rule, messages []*profile.Message) *protocol.Description {
	clients, servers := map[string][]string{}, map[string][]string{}
	for index := range rules {
		rule := &rules[index]
		servers[rule.Trigger] = append(servers[rule.Trigger], rule.Class)
		for step := range model.WalkSteps(rule.Steps) {
			if step.Operation == model.Call {
				clients[step.Message] = append(clients[step.Message], rule.Class)
			}
		}
	}
	for _, message := range messages {
		if known := clients[message.Type]; !slices.Contains(known, message.From.Class) { // a client without a tap has no rule
			clients[message.Type] = append(known, message.From.Class)
		}
	}
	return description.WithUsage(clients, servers)
}
