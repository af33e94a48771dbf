package wiretest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/variant"
)

// buildModel writes the input files of a model to directory, as the author of plan's programs would, and builds it.
func buildModel(directory string, plan *execution.Plan, isClientCaptured bool) (*model.Model, error) {
	var writeError error
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		writeError = errors.Join(writeError, os.WriteFile(path, []byte(content), 0o644))
		return path
	}
	built, _, err := learn.BuildFromFiles(learn.Files{
		Protocol:   writeFile("protocol.yaml", describeProtocol(plan)),
		Deployment: writeFile("deployment.yaml", describeDeployment(plan, isClientCaptured)),
		Structure:  writeFile("structure.yaml", describeStructure(plan)),
		Profiles:   []string{writeFile("profile.jsonl", generateProfile(plan))},
	}, model.Parameters{})
	return built, errors.Join(writeError, err)
}

const httpProtocol = `
    codec: http1
    transport: tcp
    messages:
      - {name: Forward, kind: call, method: POST, path: "/forward/{key}"}
      - {name: Execute, kind: call, method: POST, path: "/execute/{key}"}
      - {name: Ok, kind: reply, status: ["200"]}
      - {name: Failed, kind: reply, status: ["500"], failure: true}
`

// binaryProtocol takes the transport and the sequence field.
const binaryProtocol = `
    codec: binary
    transport: %s
    byte_order: big
    magic: {offset: 0, hex: "a55a"}
    header_size: 16
    header: {length: {offset: 2, size: 2}, type: {offset: 4, size: 1}, source: {offset: 5, size: 1}, destination: {offset: 6, size: 1},
      call_id: {offset: 8, size: 4}%s}`

const rastaProtocol = `
    codec: rasta
    transport: udp
    check_code: C
    safety_code_size: 8
    type_byte_order: little`

// numberedMessages takes the fields of a request and those of a reply.
const numberedMessages = `
    messages:
      - {id: 1, name: Forward, kind: call, fields: [%[1]s]}
      - {id: 2, name: Execute, kind: call, fields: [%[1]s]}
      - {id: 3, name: Ok, kind: reply, fields: [%[2]s]}
      - {id: 4, name: Failed, kind: reply, failure: true, fields: [%[2]s]}
      - {id: 5, name: Publish, kind: event, fields: [%[1]s]}
      - {id: 6, name: Notify, kind: event, fields: [%[1]s]}
`

func describeProtocol(plan *execution.Plan) string {
	const start, binaryKey, rastaKey = "protocols:\n  - name: bus\n    ports: [\"8080-8087\"]", "{name: key, offset: 16, size: 4}", "{name: key, offset: 43, size: 4}"
	sequence := ""
	switch plan.Codec {
	case execution.HTTP:
		return start + httpProtocol
	case execution.RaSTA:
		return start + rastaProtocol + fmt.Sprintf(numberedMessages, rastaKey, rastaKey)
	case execution.BinaryUDP:
		sequence = fmt.Sprintf(", sequence: {offset: %d, size: %d}", 16-plan.SequenceSize, plan.SequenceSize)
	}
	return start + fmt.Sprintf(binaryProtocol, plan.Codec, sequence) + fmt.Sprintf(numberedMessages, binaryKey, "")
}

func describeDeployment(plan *execution.Plan, isClientCaptured bool) string {
	var hosts, components strings.Builder
	var peers [execution.HostCount]string
	for _, hop := range plan.Hops {
		peers[hop.Caller] = hop.Callee.Component()
	}
	for _, host := range plan.ListHosts() {
		fmt.Fprintf(&hosts, "  - {name: %s, addresses: [%q, %q], captured: %t}\n", host, host.Address(0), host.Address(1), host != execution.Client || isClientCaptured)
		fmt.Fprintf(&components, "  - {id: %d, name: %s, class: %[2]s, host: %s, peers: [%s], ports: [%d]}\n",
			host+1, host.Component(), host, peers[host], host.ListenAddress(0).Port())
	}
	return fmt.Sprintf("hosts:\n%s  - {name: monitor, addresses: [%q], captured: false}\ncomponents:\n%s", &hosts, variant.NoiseAddress, &components)
}

func describeStructure(plan *execution.Plan) string {
	text := "handlers:\n"
	for _, hop := range plan.Hops {
		callTrigger, eventTrigger, cases := "timer:call", "timer:event", ""
		if hop.Caller == execution.Relay {
			callTrigger, eventTrigger = "Forward", "Publish"
			cases = ", cases: [{when: Ok, steps: [{reply: Ok}]}, {when: Failed, steps: [{reply: Failed}]}, {when: timeout, steps: [{reply: Failed}]}]"
		}
		text += fmt.Sprintf("  - {class: %s, trigger: %q, steps: [{call: {to: %s, message: %s, timeout_ms: %d%s}}]}\n", hop.Caller.Component(),
			callTrigger, hop.Callee.Component(), execution.GetTypeName(execution.KindCall, hop.Callee, false), hop.Timeout.Milliseconds(), cases)
		if plan.Codec != execution.HTTP {
			text += fmt.Sprintf("  - {class: %s, trigger: %q, steps: [{send: {to: %s, message: %s}}]}\n", hop.Caller.Component(),
				eventTrigger, hop.Callee.Component(), execution.GetTypeName(execution.KindEvent, hop.Callee, false))
		}
	}
	return text
}

// profileWriter writes the profile of a test environment in which no call times out and no packet is lost.
type profileWriter struct {
	bytes.Buffer
	plan      *execution.Plan
	random    *rand.Rand
	now       time.Duration
	key       int
	lineCount int
}

func generateProfile(plan *execution.Plan) string {
	const requestCount = 200
	w := &profileWriter{plan: plan, random: rand.New(rand.NewPCG(plan.Seed, 3)), now: 1_700_000_000 * time.Second}
	for w.key = range requestCount {
		kind := execution.KindCall
		if plan.Codec != execution.HTTP && w.key%5 == 0 {
			kind = execution.KindEvent
		}
		w.advanceClock(time.Millisecond, 30*time.Second)
		w.addExchange(w.addLine("null", "timer", "timer:"+string(kind), execution.Client, execution.Client), kind, plan.Hops)
	}
	return w.String()
}

func (w *profileWriter) advanceClock(low, high time.Duration) {
	w.now += time.Duration(float64(low) * math.Pow(float64(high)/float64(low), w.random.Float64())).Round(time.Microsecond)
}

func (w *profileWriter) addExchange(parent string, kind execution.Kind, hops []execution.Hop) {
	const minDelay, maxDelay = 20 * time.Microsecond, 3 * time.Millisecond
	if len(hops) == 0 {
		w.advanceClock(w.plan.ServiceTime/2, 3*w.plan.ServiceTime/2)
		return
	}
	hop := hops[0]
	w.advanceClock(minDelay, maxDelay)
	request := w.addLine(parent, kind, execution.GetTypeName(kind, hop.Callee, false), hop.Caller, hop.Callee)
	if w.addExchange(request, kind, hops[1:]); kind == execution.KindCall {
		w.advanceClock(minDelay, maxDelay)
		w.addLine(request, execution.KindReply, execution.GetTypeName(execution.KindReply, hop.Caller, w.key%7 == 0), hop.Callee, hop.Caller)
	}
}

// addLine returns the id of the new line, as JSON.
func (w *profileWriter) addLine(parent string, kind execution.Kind, typeName string, from, to execution.Host) (id string) {
	w.lineCount++
	id, fields := strconv.Quote(strconv.Itoa(w.lineCount)), fmt.Sprintf(`"key":%d`, execution.FirstKey+w.key)
	if kind == "timer" || kind == execution.KindReply && w.plan.Codec != execution.RaSTA {
		fields = ""
	} else if w.plan.Codec == execution.HTTP {
		fields = fmt.Sprintf(`"key":"%d"`, execution.FirstKey+w.key)
	}
	fmt.Fprintf(w, `{"id":%s,"parent":%s,"kind":%q,"type":%q,"from":%q,"from_class":%[5]q,"from_host":%q,"to":%q,"to_class":%[7]q,"to_host":%q,`+
		`"send_ns":%d,"receive_ns":%[9]d,"fields":{%s}}`+"\n", id, parent, kind, typeName, from.Component(), from, to.Component(), to, w.now, fields)
	return id
}
