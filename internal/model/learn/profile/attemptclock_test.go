package profile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
)

func TestClockSkewBetweenReplicasKeepsTheOrderOfAttempts(t *testing.T) {
	const failure = " error=true http.status_code=503"
	for _, test := range []struct {
		name                       string
		sampledHosts               []string // those that also have calls with one attempt
		secondStart                int
		secondStatus, expectedText string
		warning                    string
	}{
		{"both replicas have other calls", []string{"a", "b"}, 14200, statusOkay, "a ServerError, b Ok", ""},
		{"only the first has", []string{"a"}, 14200, statusOkay, "a ServerError, b Ok", ""},
		{"only the second has", []string{"b"}, 14200, statusOkay, "a ServerError, b Ok", ""},
		{"neither has", nil, 14200, statusOkay, "a ServerError, b Ok", ""},
		{"both attempts fail", []string{"b"}, 14200, failure, "a ServerError, b ServerError", ""},
		{"nothing shows the order", nil, 14200, failure, "", "clock offsets are unknown"},
		{"parallel calls", []string{"a"}, 10250, statusOkay, "", "parallel calls"},
	} {
		for _, skew := range []int{-8000, -1500, 1500, 3500, 8000} {
			t.Run(fmt.Sprint(test.name, "/", skew), func(t *testing.T) {
				formatServer := func(id int, host string, start int, status string) string {
					if host == "a" {
						start += skew
					}
					return fmt.Sprint(id, " 2 trains server GET ", start, " ", start+1000, " host.name=", host, status)
				}
				formatClient := func(end int, status string) string {
					return fmt.Sprint("2 1 route-manager client GET 10100 ", end, getTrain, status)
				}
				var texts []string
				for index, host := range test.sampledHosts {
					texts = append(texts, formatZipkinSpans(index+1, rootSpan, formatClient(11300, statusOkay), formatServer(3, host, 10200, statusOkay)))
				}
				texts = append(texts, formatZipkinSpans(9, rootSpan, formatClient(test.secondStart+1100, test.secondStatus),
					formatServer(3, "a", 10200, failure), formatServer(4, "b", test.secondStart, test.secondStatus)))
				result, err := loadTexts(t, texts...)
				testutil.NoError(t, err)
				warnings := strings.Join(result.Warnings, "\n")
				if test.warning != "" {
					// A skew that leaves both attempts within the client span cannot be detected without other calls.
					isDetectable := test.sampledHosts != nil || skew < 0 || skew > 4000
					if isDetectable && !strings.Contains(warnings, test.warning) {
						t.Errorf("warnings are %q, expected %q", warnings, test.warning)
					}
					return
				}
				calls := slices.DeleteFunc(slices.Clone(result.Messages), func(m *Message) bool { return m.Type != "GetTrain" || m.SendTime < 9e9 })
				first, second := calls[0], calls[1]
				text := fmt.Sprintf("%s %s, %s %s", first.To.Host, first.Reply.Type, second.To.Host, second.Reply.Type)
				if text != test.expectedText || second.SendTime <= first.Reply.ReceiveTime || warnings != "" {
					t.Errorf("got %q in %q with warnings %q, expected %q in sequence", text, formatLastTrace(result), warnings, test.expectedText)
				}
			})
		}
	}
}
