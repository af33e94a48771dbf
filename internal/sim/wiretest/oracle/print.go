package oracle

import (
	"fmt"
	"io"
	"strings"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/variant"
)

// WriteDetails writes the plan, the callers' logs, the packets and the answer.
func (r *Review) WriteDetails(output io.Writer) {
	plan := &r.truth.Plan
	fmt.Fprintf(output, "\nEXECUTION %d: %s, service time %v, downtimes %v, scheduling lag %v\n", plan.Seed, plan.Codec, plan.ServiceTime, plan.Downtimes, r.truth.MaxLag)
	for _, hop := range plan.Hops {
		fmt.Fprintf(output, "%+v\n", hop)
	}
	fmt.Fprintln(output, "\nCALLS")
	for _, entry := range r.truth.Calls {
		request := plan.Requests[entry.Request]
		fmt.Fprintf(output, "%d from %s:%d, %.6f to %.6f: %s (server: %s %s after %v)\n", execution.FirstKey+entry.Request, plan.Hops[entry.Hop].Caller.Component(),
			entry.LocalPort, entry.Start.Seconds(), entry.End.Seconds(), entry.Result, request.Action, request.Closure, request.ServiceTime)
	}
	fmt.Fprintln(output, "\nPACKETS")
	for index := range r.truth.Packets {
		fmt.Fprintln(output, r.describePacket(index))
	}
	fmt.Fprintf(output, "\nANSWER %s %+v\n", r.answer.Status, r.answer.Missing)
	for index := range r.answer.Traces {
		writeNodes(output, trace.NewTree(&r.answer.Traces[index]).Roots, "")
		fmt.Fprintln(output)
	}
}

func (r *Review) describePacket(index int) string {
	packet, h, held := r.truth.Packets[index], r.truth.headers[index], r.captures.Held[index]
	words := []string{fmt.Sprintf("#%d %.6f %s:%d>%s:%d", index, packet.SendTime.Seconds(), packet.From.Component(), h.source.Port(), packet.To.Component(), h.destination.Port())}
	addWord := func(applies bool, word string) {
		if applies {
			words = append(words, word)
		}
	}
	if addWord(h.isICMP, "ICMP"); h.tcp != nil {
		addWord(h.tcp.SYN, "SYN")
		addWord(h.tcp.FIN, "FIN")
		addWord(h.tcp.RST, "RST")
		addWord(true, fmt.Sprintf("seq=%d ack=%d", h.tcp.Seq, h.tcp.Ack))
	}
	addWord(len(h.payload) > 0, fmt.Sprint("size=", len(h.payload)))
	for _, m := range r.truth.messages {
		addWord(m.isCarriedBy(index), fmt.Sprintf("[%v %v]", m, m.sequences))
	}
	for _, at := range packet.ReceiveTimes {
		addWord(true, fmt.Sprint("+", (at-packet.SendTime).Round(time.Microsecond)))
	}
	addWord(len(packet.ReceiveTimes) == 0, "NETWORK-LOSS")
	addWord(held[variant.AtSender].IsMissed, "MISSED-AT-SENDER")
	addWord(held[variant.AtReceiver].IsMissed, "MISSED-AT-RECEIVER")
	return strings.Join(words, " ")
}

// writeNodes writes trees on one line, with the children of each node in parentheses.
func writeNodes(output io.Writer, nodes []*trace.Node, separator string) {
	for _, node := range nodes {
		fmt.Fprint(output, separator, describeNode(node))
		if separator = ", "; len(node.Children) > 0 {
			writeNodes(output, node.Children, " (")
			fmt.Fprint(output, ")")
		}
	}
}

func describeNode(node *trace.Node) string {
	step := node.Step
	if step == nil {
		return fmt.Sprintf("%s %s>%s", node.Gap.Reason, node.Gap.From, node.Gap.To)
	}
	words := []string{step.Type}
	for _, value := range step.Fields {
		words = append(words, fmt.Sprint(value))
	}
	if outcomes := strings.Join(listStatedOutcomes(step), "|"); outcomes != trace.Answered {
		words = append(words, outcomes)
	}
	for _, gap := range node.TapGaps {
		words = append(words, gap.Reason+"@"+gap.Host)
	}
	if step.Blocked != nil {
		words = append(words, step.Blocked.Reason+"@"+step.Blocked.Host)
	}
	if step.Rule == trace.UnmodeledRule {
		words = append(words, step.Rule)
	}
	if step.Confidence < trace.Confident {
		words = append(words, fmt.Sprintf("p=%.2f", step.Confidence))
	}
	return strings.TrimSpace(strings.Join(append(words, step.Delivery), " "))
}
