package lattice_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	fixture "kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

type steps = []model.Step

const (
	origin    = int64(time.Hour)
	workLimit = 100_000
	// explainedScore stands for the penalty that the assignment gives to a sent message which no run explains.
	explainedScore = 10 * logspace.Bit
)

// beam is that of a repair, which also tries timeouts that the model lacks.
var beam = lattice.Beam{Width: 40, OuterWidth: 8, Margin: 22 * logspace.Bit, Exhaustive: true}

// parseEvents reads events at Front, separated by spaces, as TYPE@MICROSECONDS. A reply adds ^INDEX of its
// call, and a message to the second point adds a quote to its type. SYN is a refused attempt to connect,
// and RST ends a call without a reply.
func parseEvents(t *testing.T, text string) []wire.Event {
	var events []wire.Event
	for index, word := range strings.Fields(text) {
		word, call, isReply := strings.Cut(word, "^")
		name, microseconds, _ := strings.Cut(word, "@")
		name, isSecond := strings.CutSuffix(name, "'")
		offset, err := strconv.ParseInt(microseconds, 10, 64)
		testutil.NoError(t, err)
		message := wire.Message{
			ID: wire.ID{Sequence: uint64(index)}, Time: origin + 1000*offset, Type: fixture.FindType(name),
			From: fixture.Front, To: fixture.FirstPoint, Peer: 1,
		}
		switch name {
		case "SYN":
			message.Kind, message.ConnectionError = wire.KindCall, wire.ConnectionRefused
		case "RST":
			message.Kind = wire.KindReply
			message.ConnectionError = wire.ConnectionAborted
			message.Failure = true
		default:
			message.Kind = fixture.Types[message.Type].Kind
			message.Failure = fixture.Types[message.Type].Failure
		}
		event := wire.Event{Message: message, EffectiveTime: message.Time}
		switch {
		case isReply:
			callIndex, err := strconv.Atoi(call)
			testutil.NoError(t, err)
			event.From, event.To = events[callIndex].To, events[callIndex].From
			event.Call = new(events[callIndex].Ref())
		case name == "Request":
			event.From, event.To = fixture.Client, fixture.Front
		case isSecond:
			event.To = fixture.SecondPoint
		}
		event.Outbound = event.From == fixture.Front
		events = append(events, event)
	}
	return events
}

// expandRequest returns the lattice of the run that the first Request starts, its labels, and the work.
func expandRequest(t *testing.T, source *model.Model, text string) (assign.Lattice, []*lattice.Label, int) {
	t.Helper()
	library, err := program.Compile(source)
	testutil.NoError(t, err)
	host := library.Host(0)
	events := parseEvents(t, text)
	core := timeline.Range{Start: origin, End: origin + timeline.TileLength}
	window := &lattice.Window{}
	window.Reset(library, host, core, core.End+timeline.TileLength, len(events))
	tile := new(lattice.Tile)
	new(lattice.Indexer).IndexTile(tile, library, host, origin, events)
	window.Append(tile, events)
	window.PairAcrossTiles()
	window.Finish(core, delay.FromNanoseconds(2*timeline.TileLength))
	trigger := slices.IndexFunc(window.Events, func(event lattice.Event) bool { return event.Type == fixture.FindType("Request") })
	builder := &lattice.Builder{
		Window:     window,
		Trie:       delay.NewTrie(),
		Conditions: make(lattice.Conditions, len(host.Components)),
		Beam:       beam,
	}
	root := lattice.Root{Event: int32(trigger), Programs: []*program.Program{host.FindProgram(fixture.Front, fixture.FindType("Request"))}}
	built, labels := builder.Build(root, workLimit)
	work, _, isExhausted := builder.GetWork()
	if isExhausted {
		t.Fatalf("the search used all of its %d states", workLimit)
	}
	return built, labels, work
}

// buildLattice returns the best path of the run that the first Request starts, and the work.
func buildLattice(t *testing.T, source *model.Model, text string) (path string, work int) {
	t.Helper()
	built, labels, work := expandRequest(t, source, text)
	var words []string
	for _, edge := range findBestPath(built) {
		words = appendLabel(words, labels[edge])
	}
	return strings.Join(words, " "), work
}

// findBestPath returns the indexes of the edges with the highest total score.
func findBestPath(built assign.Lattice) (path []int) {
	scores, lastEdges := map[int32]logspace.Score{assign.StartNode: 0}, map[int32]int{}
	for index, edge := range built.Edges {
		start, isReached := scores[edge.From]
		if edge.Event != assign.None {
			start += explainedScore
		}
		if best, found := scores[edge.To]; isReached && (!found || start+edge.Score > best) {
			scores[edge.To], lastEdges[edge.To] = start+edge.Score, index
		}
	}
	for node := assign.EndNode; node != assign.StartNode; node = built.Edges[lastEdges[node]].From {
		path = append(path, lastEdges[node])
	}
	slices.Reverse(path)
	return path
}

var actionNames = map[lattice.Action]string{
	lattice.Expire:  "expire",
	lattice.Abort:   "abort",
	lattice.Suspend: "suspend",
	lattice.Deviate: "deviate",
}

// appendLabel writes a hidden message in parentheses, and a wire message with its index and any outcome without a reply.
func appendLabel(words []string, label *lattice.Label) []string {
	if label == nil || label.Action == lattice.Start {
		return words
	}
	if name, found := actionNames[label.Action]; found {
		return append(words, name)
	}
	word := "(" + label.Instruction.Name + ")"
	if event := label.FindCall(); event != assign.None {
		word = label.Instruction.Name + "#" + strconv.Itoa(int(event))
	}
	if label.Action == lattice.Join {
		word = "join:" + word
	}
	return append(words, word+map[wire.TypeIndex]string{program.Timeout: ":timeout", program.Aborted: ":aborted"}[label.Outcome])
}

func TestBestPath(t *testing.T) {
	granted := fixture.NewReply("Granted")
	timeout := fixture.WithTimeout(20 * time.Millisecond)
	plain := steps{fixture.NewCheck(), fixture.NewMove(), granted}
	limited := steps{fixture.NewMove(timeout), granted}
	for name, test := range map[string]struct {
		body             steps
		mined            bool
		events, expected string
	}{
		"a success": {
			body: plain, events: "Request@1000 Move@1650 Moved@7000^1 Granted@7200^0", expected: "(Check) (Free) Move#1 Granted#3",
		},
		"a hidden failure": {body: plain, events: "Request@1000 Refused@1650^0", expected: "(Check) (Blocked) Refused#1"},
		"a failure on the wire": {
			body: plain, events: "Request@1000 Move@1650 Stuck@7000^1 Refused@7200^0", expected: "(Check) (Free) Move#1 Refused#3",
		},
		"the call whose reply precedes the run's own": {
			body:     plain,
			events:   "Request@1000 Move@1650 Move@1700 Moved@7000^2 Granted@7200^0 Moved@9000^1",
			expected: "(Check) (Free) Move#2 Granted#4",
		},
		"a reply that the rule cannot give": {body: plain, events: "Request@1000 Granted@1650^0", expected: "deviate"},
		"a fanout as one burst": {
			body:   steps{fixture.NewMove(fixture.WithFanout), granted},
			events: "Request@1000 Move@1200 Move'@1210 Moved@6000^2 Moved@7000^1 Granted@7200^0", expected: "Move#1 Granted#5",
		},
		"a second iteration": {
			body:   steps{fixture.NewLoop(3, fixture.NewMove()), granted},
			events: "Request@1000 Move@1200 Moved@6000^1 Move@6200 Moved@11000^3 Granted@11200^0", expected: "Move#1 Move#3 Granted#5",
		},
		"a reply before the timeout": {
			body:     limited,
			events:   "Request@1000 Move@1200 Stuck@18000^1 Refused@18200^0",
			expected: "Move#1 Refused#3",
		},
		"a reply after the timeout": {
			body:     limited,
			events:   "Request@1000 Move@1200 Refused@21400^0 Moved@30000^1",
			expected: "Move#1:timeout Refused#2",
		},
		"no reply": {
			body:     limited,
			events:   "Request@1000 Move@1200 Refused@21400^0",
			expected: "Move#1:timeout Refused#2",
		},
		"a hidden timeout, with its late reply": {
			body:     steps{fixture.NewCheck(timeout), granted},
			events:   "Request@1000 Refused@21400^0",
			expected: "(Check) (Free) expire Refused#1",
		},
		"an aborted call": {
			body:     limited,
			events:   "Request@1000 Move@1200 RST@2000^1 Refused@2200^0",
			expected: "Move#1:aborted Refused#3",
		},
		"a refused connection": {
			body:     limited,
			events:   "Request@1000 SYN@1200 RST@1400^1 Refused@1600^0",
			expected: "Move#1:aborted Refused#3",
		},
		"an aborted hidden call": {
			body:   steps{fixture.NewCheck(fixture.WithAbort(9 * time.Millisecond)), granted},
			events: "Request@1000 Refused@10400^0", expected: "(Check) abort Refused#1",
		},
		"a follower of an open call": {
			body:   steps{fixture.NewMove(fixture.WithSharing), granted},
			events: "Move@1200 Request@4000 Stuck@6000^0 Refused@6200^1", expected: "join:Move#0 Refused#3",
		},
		"a leader although the call can be shared": {
			body:   steps{fixture.NewMove(fixture.WithSharing), granted},
			events: "Request@1000 Move@1200 Moved@6000^1 Granted@6200^0", expected: "Move#1 Granted#3",
		},
		"a reply that arrived in a pause of its caller": {
			body:     limited,
			events:   "Request@1000 Move@1200 Moved@6000^1 Request@20000 Request@40000 Request@60000 Refused@151000^0",
			expected: "Move#1:timeout Refused#6",
		},
		"an unknown timeout beyond the callee's duration": {
			body:     plain[1:],
			mined:    true,
			events:   "Request@1000 Move@1200 Refused@80000^0 Moved@90000^1",
			expected: "Move#1:timeout Refused#2",
		},
		"no unknown timeout within the callee's duration": {
			body: plain[1:], mined: true, events: "Request@1000 Move@1200 Refused@4500^0 Moved@7000^1", expected: "Move#1 deviate",
		},
		"no unknown timeout in a static handler before the last search": {
			body: plain[1:], events: "Request@1000 Move@1200 Refused@80000^0 Moved@90000^1", expected: "deviate",
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := fixture.NewModel(test.body...)
			source.Rules[0].Mined = test.mined
			if actual, _ := buildLattice(t, source, test.events); actual != test.expected {
				t.Errorf("best path %q, expected %q", actual, test.expected)
			}
		})
	}
}

// findRepeatedEvent returns an event that some path of the lattice consumes twice, or assign.None.
func findRepeatedEvent(built assign.Lattice) int32 {
	consumed := map[int32]uint64{} // by node: a bit for each event on a path to it
	for _, edge := range built.Edges {
		consumed[edge.To] |= consumed[edge.From]
		if edge.Event == assign.None {
			continue
		}
		if consumed[edge.From]>>edge.Event&1 != 0 {
			return edge.Event
		}
		consumed[edge.To] |= 1 << edge.Event
	}
	return assign.None
}

func TestNoPathSendsAMessageTwice(t *testing.T) {
	granted, audit := fixture.NewReply("Granted"), fixture.NewAudit()
	auditAll, slowAudit, slowMove := fixture.NewAudit(), fixture.NewAudit(), fixture.NewMove()
	slowAudit.Delay, slowMove.Delay = fixture.NewHistogram(3*time.Millisecond), fixture.NewHistogram(3*fixture.StepDelay)
	fixture.WithFanout(&auditAll)
	auditAll.Spread = fixture.NewHistogram(fixture.StepDelay)
	for name, test := range map[string]struct {
		body   steps
		events string
	}{
		"a fanout after a single message": {
			body:   steps{audit, auditAll, granted},
			events: "Request@1000 Audit'@1200 Audit@1400 Audit'@1600 Granted@1800^0",
		},
		"sends that each precede the previous one": {
			body:   steps{audit, slowAudit, audit, audit, granted},
			events: "Request@1000 Audit@1200 Audit@4100 Audit@4300 Granted@4500^0",
		},
		"the repetition of a refused call": {
			body:   steps{{Operation: model.Parallel, Branches: []steps{{slowMove}, {fixture.NewMove()}}}, granted},
			events: "Request@1000 SYN@1200 RST@1400^1 Move@1600 Moved@6000^3 Granted@6200^0",
		},
	} {
		built, _, _ := expandRequest(t, fixture.NewModel(test.body...), test.events)
		if event := findRepeatedEvent(built); event != assign.None {
			t.Errorf("%s: a path consumes event %d twice", name, event)
		}
	}
}

func TestWorkDoesNotGrowWithTheMaxOfALoop(t *testing.T) {
	const events = "Request@1000 Move@1650 Moved@6000^1 Move@6650 Moved@11000^3 Granted@11200^0"
	for name, body := range map[string]steps{
		"wire calls":     {fixture.NewCheck(), fixture.NewMove()},
		"optional calls": {fixture.NewCheck(), fixture.NewChoice(nil, nil, steps{fixture.NewMove()})},
	} {
		buildLoop := func(maxIterations int) (string, int) {
			return buildLattice(t, fixture.NewModel(fixture.NewLoop(maxIterations, body...), fixture.NewReply("Granted")), events)
		}
		_, smallWork := buildLoop(3)
		_, mediumWork := buildLoop(100)
		path, largeWork := buildLoop(10_000)
		expected := "(Check) (Free) Move#1 (Check) (Free) Move#3 Granted#5"
		if path != expected || largeWork != mediumWork || largeWork > 10*smallWork {
			t.Errorf("%s: best path %q, expected %q; work %d, %d and %d for max 3, 100 and 10,000",
				name, path, expected, smallWork, mediumWork, largeWork)
		}
	}
}
