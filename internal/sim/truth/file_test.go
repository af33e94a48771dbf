package truth

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
)

func parseGeneric(t *testing.T, text []byte) (values []any) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	for decoder.More() {
		var value any
		if err := decoder.Decode(&value); err != nil {
			t.Fatal(err)
		}
		values = append(values, value)
	}
	return values
}

func TestSampleRoundTrip(t *testing.T) {
	const path = "../../../../shared/workloads/sample/truth.jsonl"
	original, err := os.ReadFile(path)
	if err != nil {
		t.Skipf("the sample workload is absent: %v", err)
	}
	file, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	var written bytes.Buffer
	if err := file.Write(&written); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(parseGeneric(t, original), parseGeneric(t, written.Bytes())) {
		t.Error("the written records differ from those read")
	}
}

func TestReadNamesInvalidLine(t *testing.T) {
	for _, line := range []string{
		`{"trace":`, `{"other":1}`, `{"trace":{"id":"x"}}`,
		`{"trace":{"steps":[{"label":"seen"}]}}`, `{"trace":{"steps":[{"label":"lost","cause":1}]}}`,
	} {
		_, err := Read(strings.NewReader("{\"header\":{}}\r\n\r\n"+line), "truth.jsonl")
		if !input.IsError(err) || !strings.HasPrefix(err.Error(), "truth.jsonl:3: ") {
			t.Errorf("line %s: error %v, expected an input error for line 3", line, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(`{"trace":{"id":1,"steps":[{"parent":null,"fields":{"route":1}}]}}`)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Read(strings.NewReader(text), "fuzz"); err != nil && !input.IsError(err) {
			t.Errorf("error %v is not an input error", err)
		}
	})
}
