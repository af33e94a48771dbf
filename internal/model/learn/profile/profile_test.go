package profile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

const (
	callLine = `{"id":"m1","parent":null,"kind":"call","type":"SetRoute","from":"d","from_class":"Desk",` +
		`"from_host":"a","to":"r","to_class":"RouteManager","to_host":"b","send_ns":1799366400000000001,` +
		`"receive_ns":1799366400000000002,"fields":{"route":18446744073709551615}}`
	replyLine = `{"id":"m2","parent":"m1","kind":"reply","type":"RouteRefused","from":"r","from_class":"RouteManager",` +
		`"from_host":"b","to":"d","to_class":"Desk","to_host":"a","send_ns":1799366400000000003,` +
		`"receive_ns":null,"fields":{"reason":"Locked"}}`
)

func readTestFile(t testing.TB, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// loadTexts loads a directory with one file for each text.
func loadTexts(t testing.TB, texts ...string) (*Profile, error) {
	t.Helper()
	description, err := protocol.Load("testdata/protocol.yaml")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	for index, text := range texts {
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprint("file", index)), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	site := &deployment.Deployment{Components: []deployment.Component{
		{Name: "route-01", Class: "RouteManager"},
		{Name: "trains", Class: "Register"},
	}}
	return Load([]string{directory}, description, site)
}

func TestLines(t *testing.T) {
	hidden := strings.NewReplacer("m2", "m3", `"reply"`, `"event"`, "RouteRefused", "Hidden", `"fields"`,
		`"note":1,"fields"`).Replace(replyLine)
	result, err := loadTexts(t, replyLine+"\n"+hidden+"\n"+callLine)
	if err != nil {
		t.Fatal(err)
	}
	call, added := result.Messages[0], result.Types[len(result.Types)-1]
	if call.SendTime != 1799366400000000001 || call.Fields[0].Value != 1<<64-1 || len(call.Children) != 2 {
		t.Errorf("call is %+v", call)
	}
	if reply := call.Reply; call.IsAnswered() || !reply.Failure || reply.Fields[0].Value != 3 {
		t.Errorf("reply is %+v, expected an undelivered failure with reason 3", reply)
	}
	if added.Name != "Hidden" || added.Kind != wire.KindEvent || !added.Fields[0].Text {
		t.Errorf("added type is %+v", added)
	}
}

func TestBadInputNamesItsLocation(t *testing.T) {
	editReply := func(old, replacement string) string {
		return callLine + "\n\n" + strings.Replace(replyLine, old, replacement, 1)
	}
	for expected, text := range map[string]string{
		`file0:3: json: unknown field "parnet"`: editReply("parent", "parnet"),
		`file0:3: id "m1" is already used`:      editReply("m2", "m1"),
		`file0:3: kind "answer"`:                editReply(`"reply"`, `"answer"`),
		`file0:3: type "SetRoute" has another`:  editReply("RouteRefused", "SetRoute"),
		`file0:3: send_ns "1.5e18"`:             editReply("1799366400000000003", "1.5e18"),
		`file0:3: value "Open"`:                 editReply("Locked", "Open"),
		`file0:3: sender "x"`:                   editReply(`"r"`, `"x"`),
		`file0:3: unexpected end`:               editReply("}}", ""),
		`file0:3: line exceeds`:                 editReply("Locked", strings.Repeat("x", MaxLineSize)),
		`file0:1: the ancestors of "m1"`:        strings.NewReplacer("null", `"m1"`, `"d"`, `"r"`).Replace(callLine),
		`holds no messages`:                     "\n",
		`file0: line 3: invalid character`:      "{\"data\": [\n\n}",
		`names process "p9"`:                    strings.Replace(readTestFile(t, "jaeger.json"), "p1", "p9", 1),
		`Zipkin's version 1`:                    `[{"traceId":"1","binaryAnnotations":[]}]`,
		`invalid Zipkin JSON`:                   `[{"traceId":"1","id":2}]`,
		`invalid OTLP JSON`:                     `{"batches":[{"scopeSpans":[{"spans":[{"spanId":"1"}]}]}]}`,
		`search result of Tempo`:                `{"traces":[]}`,
		`error response of a tracing API`:       `{"data":null,"errors":[{"msg":"trace not found"}]}`,
		`console exporter`:                      `{"Name":"GET","SpanContext":{}}`,
		`expected one record a line`:            "[" + callLine + "]",
		`file0:3: aborted_ns 5 is not`:          editReply(`"fields"`, `"aborted_ns":5,"fields"`),
		`file0: byte 0: binary data`:            "\x00\x00\x01\x00abc",
	} {
		if _, err := loadTexts(t, text); !input.IsError(err) || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %.200v, expected an input error with %q", err, expected)
		}
	}
}

func convertToProtobuf(t testing.TB, otlpJSON string) string {
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces([]byte(otlpJSON))
	if err != nil {
		t.Fatal(err)
	}
	data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestSpanFormatsGiveTheSameMessages(t *testing.T) {
	expected := []string{
		"SetRoute (external)>RouteManager 1000-1000 [{route 12}]",
		"GetTrain RouteManager>Register 1200-5300 [{train 7}]",
		"ServerError Register>RouteManager 5500-1600 []",
		"RouteRefused RouteManager>(external) 2000-2000 []",
	}
	for name, texts := range listEncodings(t) {
		result, err := loadTexts(t, texts...)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var actual []string
		for _, m := range result.Messages {
			actual = append(actual,
				fmt.Sprintf("%s %s>%s %d-%d %v", m.Type, m.From.Class, m.To.Class, m.SendTime/1000, m.ReceiveTime/1000, m.Fields))
		}
		if !slices.Equal(actual, expected) || len(result.Warnings) > 0 {
			t.Errorf("%s: got %q with warnings %q, expected %q", name, actual, result.Warnings, expected)
		}
	}
}

func TestUnmatchedSpanNamesAreReported(t *testing.T) {
	result, err := loadTexts(t,
		strings.NewReplacer("route-manager", "planner", "Routes/SetRoute", "Routes/Plan").Replace(readTestFile(t, "jaeger.json")))
	if err != nil {
		t.Fatal(err)
	}
	if text := strings.Join(result.Warnings, "\n"); !strings.Contains(text, "planner") || !strings.Contains(text, "Routes/Plan") {
		t.Errorf("warnings %q do not name the service and the span", text)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(callLine + "\n" + replyLine)
	f.Add(formatZipkinSpans(1, rootSpan, "2 1 route-manager client GET 100 900 error=EOF"+getTrain, "3 2 trains server GET 200 800"))
	for _, texts := range listEncodings(f) {
		f.Add(texts[0])
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := loadTexts(t, text); err != nil && !input.IsError(err) {
			t.Errorf("%v is not an input error", err)
		}
	})
}
