package payload_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/frontend/drift/payload"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
)

const protocolText = `protocols:
  - name: bus
    codec: binary
    transport: tcp
    ports: ["7000"]
    byte_order: ORDER
    header_size: 10
    header: {length: {offset: 0, size: 2}, type: {offset: 2, size: 2}, source: {offset: 4, size: 2}, destination: {offset: 6, size: 4}}
    messages:
      - {id: 1, name: Start, kind: event, fields: [{name: route, offset: 10, size: 2}]}
      - {id: 2, name: Note, kind: event}
`

// request is the context from which a test computes the 16-bit words of a link's two payloads.
type request struct {
	route, other, component, clock int
	random                         *rand.Rand
}

func TestProposeFields(t *testing.T) {
	for _, test := range []struct {
		name     string
		generate func(r request) (source, target []int)
		expected string
	}{
		{"a described field among decoys", func(r request) (source, target []int) {
			return []int{r.route, r.clock, r.component, 7}, []int{r.clock, r.route, r.component, 7, r.random.IntN(3)}
		}, "route Note 12+2"},
		{"an undescribed value next to a clock", func(r request) (source, target []int) {
			return []int{r.route, r.clock, r.other, r.clock}, []int{r.clock, r.other, r.clock}
		}, "copied_value_1 Start 14+2, copied_value_1 Note 12+2"},
		{"two adjacent values", func(r request) (source, target []int) {
			return []int{r.route, r.random.IntN(9000), r.other}, []int{r.other, r.route}
		}, "route Note 12+2, copied_value_1 Start 14+2, copied_value_1 Note 10+2"},
		{"only decoys", func(r request) (source, target []int) {
			return []int{r.route, r.clock, r.component, r.random.IntN(20) / 19},
				[]int{r.other, r.clock, r.component, r.random.IntN(20) / 19}
		}, ""},
	} {
		for name, order := range map[string]binary.AppendByteOrder{"big": binary.BigEndian, "little": binary.LittleEndian} {
			description, err := protocol.Load(inputtest.WriteFile(t, "protocol.yaml", strings.Replace(protocolText, "ORDER", name, 1)))
			testutil.NoError(t, err)
			probe, err := payload.NewProbe(description)
			testutil.NoError(t, err)
			var locations []string
			for _, proposal := range probe.ProposeFields(generateLinks(order, test.generate)) {
				for _, at := range proposal.Locations {
					locations = append(locations, fmt.Sprintf("%s %s %d+%d", proposal.Name, at.Type, at.Offset, at.Size))
				}
			}
			if actual := strings.Join(locations, ", "); actual != test.expected {
				t.Errorf("%s, %s-endian: got %q, expected %q", test.name, name, actual, test.expected)
			}
		}
	}
}

func generateLinks(order binary.AppendByteOrder, generate func(request) (source, target []int)) (links []payload.Link) {
	encodeWords := func(words []int) (data []byte) {
		for _, word := range words {
			data = order.AppendUint16(data, uint16(word))
		}
		return data
	}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 300 {
		r := request{route: random.IntN(2000), other: random.IntN(60000), component: random.IntN(5), clock: index / 50, random: random}
		source, target := generate(r)
		links = append(links, payload.Link{
			SourceType: 0, TargetType: 1, Source: encodeWords(source), Target: encodeWords(target),
			Component: deployment.ComponentIndex(r.component), Time: int64(index) * int64(2*time.Millisecond),
		})
	}
	return links
}
