package query

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/trace"
)

const validLine = `{"start":"2027-01-08T00:00:01Z","end":"2027-01-08T00:00:02.5Z",` +
	`"fields":{"train":18446744073709551615,"reason":"Locked"},"failures":true}`

var utcParser = timespec.Parser{Location: time.UTC}

func readQueryText(t *testing.T, text string) ([]trace.Query, error) {
	queries, _, err := ReadQueries(inputtest.WriteFile(t, "queries.jsonl", text), utcParser)
	return queries, err
}

func TestReadQueriesAcceptsVariants(t *testing.T) {
	expected := []trace.Query{{
		Start: 1799366401e9, End: 1799366402.5e9, Fields: trace.FieldFilters{"train": "18446744073709551615",
			"reason": "Locked"}, Failures: true,
	}}
	for _, text := range []string{
		validLine,
		"\ufeff\r\n " + validLine + " \r\n\r\n",
		strings.Replace(validLine, `"2027-01-08T00:00:01Z"`, `"2027-01-08 01:00:01+01:00"`, 1),
		strings.Replace(validLine, `"start":"2027-01-08T00:00:01Z"`, `"Start":1799366401000000000,"host":null`, 1),
	} {
		if actual, err := readQueryText(t, text); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: queries %+v, error %v", text, actual, err)
		}
	}
}

func TestReadQueriesNamesTheLine(t *testing.T) {
	for line, expected := range map[string]string{
		`{"failure":true}`:                    `unknown field "failure"`,
		`{"start":"soon","end":"2027-01-08"}`: `start: cannot parse time "soon"`,
		`{"start":"2027-01-08"}`:              "needs start and end",
		`{"fields":{"route":[1]}}`:            `field "route" must be a number or a string`,
		validLine + validLine:                 "text follows the query",
		validLine[:20]:                        "not a query",
		strings.Repeat(" ", 1<<16):            "exceeds the limit",
	} {
		_, err := readQueryText(t, validLine+"\n\n"+line+"\n")
		if !input.IsError(err) || !strings.Contains(err.Error(), "queries.jsonl:3: ") ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("%.80q: error %v, expected line 3 and %q", line, err, expected)
		}
	}
}

func TestReadQueriesRejectsAFileWithoutAQuery(t *testing.T) {
	for _, text := range []string{"", "\ufeff\r\n \n"} {
		if _, err := readQueryText(t, text); !input.IsError(err) || !strings.Contains(err.Error(), "holds no query") {
			t.Errorf("%q: error %v, expected an input error", text, err)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add([]byte(validLine))
	f.Add([]byte(`{"trace":"00"}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		parsed, err := parseQuery(line, utcParser)
		if err != nil {
			return
		}
		encoded, _ := json.Marshal(parsed)
		if again, err := parseQuery(encoded, utcParser); err != nil || again.Range() != parsed.Range() {
			t.Errorf("%s parses as %+v, error %v", encoded, again, err)
		}
	})
}
