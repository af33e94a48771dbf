package profile

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/base/testutil"
)

// formatZipkinSpans returns spans of one trace, each given as "ID PARENT SERVICE KIND NAME START END KEY=VALUE...", with
// times in microseconds. Zipkin's format is the shortest; TestSpanFormatsGiveTheSameMessages covers the others.
func formatZipkinSpans(traceID int, lines ...string) string {
	var spans []map[string]any
	for _, line := range lines {
		var id, parent, service, kind, name string
		var start, end int
		_, _ = fmt.Sscan(line, &id, &parent, &service, &kind, &name, &start, &end)
		tags := map[string]string{}
		for _, tag := range strings.Fields(line)[7:] {
			key, value, _ := strings.Cut(tag, "=")
			tags[key] = strings.ReplaceAll(value, "~", " ")
		}
		spans = append(spans, map[string]any{
			"traceId": fmt.Sprint(traceID), "id": id, "parentId": parent, "kind": kind, "name": name, "tags": tags,
			"timestamp": traceID*1_000_000 + start, "duration": end - start, "localEndpoint": map[string]string{"serviceName": service},
		})
	}
	text, _ := json.Marshal(spans)
	return string(text)
}

// formatLastTrace returns the messages of the last second, with times in microseconds.
func formatLastTrace(p *Profile) (lines []string) {
	const second = 1_000_000_000
	last := p.Messages[len(p.Messages)-1].SendTime / second
	for _, m := range p.Messages {
		if m.SendTime/second != last {
			continue
		}
		line := fmt.Sprintf("%s %s>%s %d", m.Type, m.From.Class, m.To.Class, m.SendTime%second/1000)
		if m.Received {
			line += fmt.Sprint("-", m.ReceiveTime%second/1000)
		}
		if m.AbandonTime != 0 {
			line += fmt.Sprintf(" %s %d", [...]string{"abandoned", "timed out", "aborted"}[m.AbandonReason], m.AbandonTime%second/1000)
		}
		if len(m.Fields) > 0 {
			line += fmt.Sprint(" ", m.Fields)
		}
		lines = append(lines, strings.Replace(line, "RouteManager", "RM", 2))
	}
	return lines
}

const (
	rootSpan   = "1 0 route-manager server SetRoute 0 90000"
	getTrain   = " http.method=GET http.url=http://10.9.9.9:8080/trains/7"
	rootCall   = "SetRoute (external)>RM 0-0"
	rootReply  = "RouteSet RM>(external) 90000-90000"
	statusOkay = " http.status_code=200"
)

func TestSpanSemantics(t *testing.T) {
	var ordinary []string // a transit takes 100 µs
	for trace := 1; trace <= 8; trace++ {
		ordinary = append(ordinary,
			formatZipkinSpans(trace, rootSpan, "2 1 route-manager client GET 100 1300"+getTrain+statusOkay,
				"3 2 trains server GET 200 1200"+statusOkay))
	}
	for _, test := range []struct {
		name            string
		spans, expected []string
		warning         string
	}{
		{"a queue wait belongs to the handler",
			[]string{"2 1 route-manager client GET 100 61300" + getTrain + statusOkay, "3 2 trains server GET 60200 61200"},
			[]string{"GetTrain RM>Register 100-350 [{train 7}]", "Ok Register>RM 61200-61300"}, ""},
		{"work after the reply",
			[]string{"2 1 route-manager client GET 100 1300" + getTrain + statusOkay, "3 2 trains server GET 200 9000"},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "Ok Register>RM 1200-1300"}, ""},
		{"a late server span is no timeout",
			[]string{"2 1 route-manager client GET 100 1300 error=true http.status_code=503" + getTrain, "3 2 trains server GET 200 9000"},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "ServerError Register>RM 1200-1300"}, ""},
		{
			"a timeout with a late reply",
			[]string{
				"2 1 route-manager client GET 100 5100 error=context~deadline~exceeded" + getTrain,
				"3 2 trains server GET 200 9000" + statusOkay,
			},
			[]string{"GetTrain RM>Register 100-200 timed out 5100 [{train 7}]", "Ok Register>RM 9000"},
			"",
		},
		{"a closed connection",
			[]string{"2 1 route-manager client GET 100 900 error=EOF" + getTrain, "3 2 trains server GET 200 800" + statusOkay},
			[]string{"GetTrain RM>Register 100-200 aborted 900 [{train 7}]"}, ""},
		{"a body that the server cuts off",
			[]string{"2 1 route-manager client GET 100 900 error=unexpected~EOF" + getTrain + statusOkay, "3 2 trains server GET 200 800" + statusOkay},
			[]string{"GetTrain RM>Register 100-200 aborted 900 [{train 7}]"}, ""},
		{"a body that arrives after the timeout",
			[]string{"2 1 route-manager client GET 100 5100 error=read~timed~out" + getTrain + statusOkay, "3 2 trains server GET 200 9000" + statusOkay},
			[]string{"GetTrain RM>Register 100-200 timed out 5100 [{train 7}]", "Ok Register>RM 9000"}, ""},
		{"a body that the client cannot parse",
			[]string{"2 1 route-manager client GET 100 1300 error=invalid~character" + getTrain + statusOkay, "3 2 trains server GET 200 1200"},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "Ok Register>RM 1200-1300"}, ""},
		{"a status that reports a timeout further down",
			[]string{"2 1 route-manager client GET 100 1300 error=gateway~timeout http.status_code=504" + getTrain, "3 2 trains server GET 200 1200"},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "ServerError Register>RM 1200-1300"}, ""},
		{
			"a refused connection goes where the address led before",
			[]string{
				"2 1 route-manager client GET 100 300 error=connection~refused" + getTrain,
				"3 2 route-manager client http.connect 110 290",
			},
			[]string{"GetTrain RM>Register 100 aborted 300 [{train 7}]"},
			"",
		},
		{
			"components of one process",
			[]string{
				"2 1 route-manager client Find 100 400 train=7 thread.id=3",
				"3 2 route-manager server Find 110 390 kilntrace.component=trains kilntrace.reply=Found train=7 slot=2",
			},
			[]string{"Find RM>Register 100-110 [{train 7}]", "Found Register>RM 390-400 [{slot 2}]"},
			"no type of the protocol",
		},
		{"a span that ends before it starts",
			[]string{"2 1 route-manager client GET 100 50" + getTrain + statusOkay, "3 2 trains server GET 200 1200"},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "Ok Register>RM 1200-1100"}, "end before they start"},
		{"two attempts in one client span",
			[]string{
				"2 1 route-manager client GET 100 5300" + getTrain + statusOkay,
				"3 2 trains server GET 200 1200 error=true http.status_code=503", "4 2 trains server GET 4200 5200",
			},
			[]string{
				"GetTrain RM>Register 100-200 [{train 7}]", "ServerError Register>RM 1200-1300",
				"GetTrain RM>Register 4100-4200 [{train 7}]", "Ok Register>RM 5200-5300",
			}, ""},
		{"a span that is also reported at its start",
			[]string{
				"2 1 route-manager client GET 100 101" + getTrain, "2 1 route-manager client GET 100 1300" + getTrain + statusOkay,
				"3 2 trains server GET 200 1200",
			},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "Ok Register>RM 1200-1300"}, ""},
		{"spans that are each other's parent", []string{"2 3 trains server GET 200 1200", "3 2 trains server GET 200 1200"}, nil, "cycle"},
		{"a refusal that only the client marks",
			[]string{"2 1 route-manager client Find 100 400 error=refused", "3 2 trains server Find 200 300"},
			[]string{"Find RM>Register 100-200", "Find failure Register>RM 300-400"}, "no type of the protocol"},
		{"a status that the protocol lacks",
			[]string{"2 1 route-manager client GET 100 1300 error=true http.status_code=409" + getTrain, "3 2 trains server GET 200 1200"},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "GetTrain failure Register>RM 1200-1300"}, "match no reply"},
		{"the protocol on the port",
			[]string{
				"2 1 route-manager client GET 100 1300 http.method=GET http.url=http://10.9.9.9:9090/trains/7" + statusOkay,
				"3 2 trains server GET 200 1200",
			},
			[]string{"Administer RM>Register 100-200", "Administered Register>RM 1200-1300"}, ""},
		{"a span whose parent is absent",
			[]string{"2 77 route-manager client GET 100 1300" + getTrain + statusOkay, "3 2 trains server GET 200 1200"},
			[]string{"GetTrain RM>Register 100-200 [{train 7}]", "Ok Register>RM 1200-1300"}, "parent the profile lacks"},
	} {
		t.Run(test.name, func(t *testing.T) {
			result, err := loadTexts(t, strings.Join(ordinary, "\n")+formatZipkinSpans(9, append(test.spans, rootSpan)...))
			testutil.NoError(t, err)
			actual := formatLastTrace(result)
			expected := slices.Concat([]string{rootCall}, test.expected, []string{rootReply})
			if !slices.Equal(actual, expected) {
				t.Errorf("got %q, expected %q", actual, expected)
			}
			warnings := strings.Join(result.Warnings, "\n")
			if !strings.Contains(warnings, test.warning) || test.warning == "" && warnings != "" {
				t.Errorf("warnings are %q, expected %q", warnings, test.warning)
			}
		})
	}
}

func TestSpanThatIsItsOwnParentIsARoot(t *testing.T) {
	result, err := loadTexts(t, formatZipkinSpans(1, strings.Replace(rootSpan, "1 0", "1 1", 1)))
	testutil.NoError(t, err)
	if actual := formatLastTrace(result); !slices.Equal(actual, []string{rootCall, rootReply}) {
		t.Errorf("got %q, expected the call and its reply", actual)
	}
}

func TestStartsInWholeMillisecondsMakeNoCallsConcurrent(t *testing.T) {
	for _, test := range []struct {
		rootEnd, secondStart, secondEnd int
		isSequence                      bool
	}{{3900, 2000, 3400, true}, {2300, 1000, 2400, false}} {
		var texts []string
		for trace := 1; trace <= 3; trace++ {
			texts = append(texts, formatZipkinSpans(trace, fmt.Sprint("1 0 route-manager server SetRoute 1000 ", 1000+test.rootEnd),
				"2 1 route-manager client GET 1000 2400 peer.service=trains"+getTrain+statusOkay,
				fmt.Sprint("3 1 route-manager client GET ", test.secondStart, " ", test.secondEnd, " peer.service=trains",
					getTrain, statusOkay)))
		}
		result, err := loadTexts(t, texts...)
		testutil.NoError(t, err)
		calls := slices.DeleteFunc(slices.Clone(result.Messages), func(m *Message) bool { return m.Type != "GetTrain" })
		if isSequence := calls[1].SendTime > calls[0].Reply.ReceiveTime; isSequence != test.isSequence {
			t.Errorf("%+v: got %q", test, formatLastTrace(result))
		}
	}
}

func frameMessage(message string) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(len(message)))) + message
}

// listEncodings returns the trace of the test data in each accepted form.
func listEncodings(t testing.TB) map[string][]string {
	otlp, jaeger := readTestFile(t, "otlp.json"), readTestFile(t, "jaeger.json")
	protobuf := convertToProtobuf(t, otlp)
	compressor, err := zstd.NewWriter(nil)
	testutil.NoError(t, err)
	compress := func(text string) string { return frameMessage(string(compressor.EncodeAll([]byte(text), nil))) }
	tempo := regexp.MustCompile(`\b0{15,31}\d"`).ReplaceAllStringFunc(otlp, func(id string) string {
		raw, _ := hex.DecodeString(id[:len(id)-1])
		return base64.StdEncoding.EncodeToString(raw) + `"`
	})
	return map[string][]string{
		"Jaeger":                  {jaeger},
		"Jaeger array":            {strings.TrimSuffix(strings.TrimPrefix(jaeger, `{"data": `), "}\n")},
		"Jaeger version 3":        {`{"result":` + otlp + "}"},
		"OTLP JSON":               {"\ufeff" + otlp + otlp},
		"OTLP JSON among metrics": {`{"resourceMetrics":[]}` + "\n" + otlp + `{"resourceLogs":[{}]}`},
		"former scope key":        {strings.Replace(otlp, "scopeSpans", "instrumentationLibrarySpans", 1)},
		"Tempo":                   {strings.Replace(tempo, "resourceSpans", "batches", 1)},
		"Tempo version 2":         {`{"trace":` + tempo + `,"metrics":{}}`},
		"protobuf":                {protobuf},
		"framed protobuf":         {frameMessage(protobuf) + frameMessage(protobuf)},
		"compressed frames":       {compress(protobuf) + compress(otlp)},
		"overlapping files":       {otlp, protobuf},
	}
}

func TestOversizedSpanFileIsRefusedUnread(t *testing.T) {
	path := inputtest.WriteFile(t, "spans.json", `{"resourceSpans": [`+strings.Repeat(" ", detectionSize))
	testutil.NoError(t, os.Truncate(path, MaxSpanFileSize+1))
	if err := new(loader).readSpans(path, nil); err != errFileTooLarge {
		t.Errorf("got %v, expected %v", err, errFileTooLarge)
	}
}
