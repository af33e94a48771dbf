package draft

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
)

// ProtoSources names the .proto files of the gRPC ports. Its paths are relative to the working directory.
type ProtoSources struct {
	Files, ImportPaths []string
	OutputDirectory    string // of the drafted protocol.yaml, to which that refers them
}

// listGRPCPorts returns the ports with HTTP/2, and without a request of HTTP/1.
func listGRPCPorts(services serviceSet) (ports []string) {
	for _, port := range slices.Sorted(maps.Keys(services)) {
		if found := services[port]; len(found.http2Servers) > 0 && len(found.requests) == 0 {
			ports = append(ports, fmt.Sprint(port))
		}
	}
	return ports
}

// describeSharedPorts returns a sentence for each port that carries both HTTP/1 and HTTP/2.
func describeSharedPorts(services serviceSet) (sentences []string) {
	for _, port := range slices.Sorted(maps.Keys(services)) {
		if found := services[port]; len(found.http2Servers) > 0 && len(found.requests) > 0 {
			sentences = append(sentences, fmt.Sprintf("port %d carries HTTP/1 at %v and HTTP/2 at %v, but a port can have only one protocol", port,
				slices.SortedFunc(maps.Keys(found.http1Servers), netip.Addr.Compare), slices.SortedFunc(maps.Keys(found.http2Servers), netip.Addr.Compare)))
		}
	}
	return sentences
}

// listTypeNames returns the names of the types on ports, in the spelling of formatTypeName.
func (s ProtoSources) listTypeNames(ports []string) (nameSet, error) {
	names := nameSet{}
	text, err := s.formatProtocol(ports, "")
	if err != nil || len(ports) == 0 || len(s.Files) == 0 {
		return names, err
	}
	description, err := parseDescription("protocols:\n" + text)
	if err != nil {
		return nil, err
	}
	for _, described := range description.Types() {
		names[formatTypeName(described.Name)] = true
	}
	return names, nil
}

// formatProtocol returns the entry of protocol.yaml for ports. Its paths are relative to directory, or absolute if that is empty.
func (s ProtoSources) formatProtocol(ports []string, directory string) (string, error) {
	if len(ports) == 0 {
		return "", nil
	} else if len(s.Files) == 0 {
		return fmt.Sprintf("  %sthe ports %s carry HTTP/2, and are left out; for gRPC, draft again with --proto\n", guessMarker, strings.Join(ports, ", ")), nil
	}
	files, err := rebasePaths(s.Files, directory)
	if err != nil {
		return "", err
	}
	text := fmt.Sprintf("  - name: grpc\n    codec: grpc\n    transport: tcp\n    ports: %s\n    proto_files: %s\n", formatFlow(ports), formatFlow(files))
	importPaths, err := rebasePaths(s.ImportPaths, directory)
	if len(importPaths) > 0 {
		text += fmt.Sprintf("    import_paths: %s\n", formatFlow(importPaths))
	}
	return text, err
}

func rebasePaths(paths []string, directory string) (rebased []string, err error) {
	base, err := filepath.Abs(directory)
	for _, path := range paths {
		if err == nil {
			path, err = filepath.Abs(path)
		}
		if err == nil && directory != "" {
			path, err = filepath.Rel(base, path)
		}
		rebased = append(rebased, path)
	}
	return rebased, err
}

// addGRPCCalls adds the gRPC calls of each of captures.Hosts() to its set. Their methods depend on the earlier packets of
// their connections, so this decodes whole tiles.
func addGRPCCalls(ctx context.Context, captures *capture.Directory, description *protocol.Description, sets []map[exchange]bool) error {
	if !slices.ContainsFunc(description.Protocols, func(described protocol.Protocol) bool { return described.Codec == protocol.GRPC }) {
		return nil
	}
	decoder := decode.NewDecoder(description, nil)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, host := range captures.Hosts() {
		group.Go(func() error {
			return decodeSample(ctx, captures, host, decoder, func(event *wire.Event) {
				if found, isCall := convertGRPCCall(description, event); isCall {
					sets[index][found] = true
				}
			})
		})
	}
	return group.Wait()
}

// decodeSample calls visit with the messages in the first maxSampledPackets packets of host.
func decodeSample(ctx context.Context, captures *capture.Directory, host string, decoder *decode.Decoder, visit func(*wire.Event)) error {
	recording, err := captures.Recording(host)
	if err != nil {
		return err
	}
	parsed := map[timeline.Tile]*flow.Packets{}
	readPackets := func(tile timeline.Tile) *flow.Packets {
		if parsed[tile] == nil {
			window, readErr := captures.ReadWindow(ctx, host, tile.Range())
			packets, parseErr := decoder.ParseWindow(deployment.UnknownHost, window)
			parsed[tile], err = packets, cmp.Or(err, readErr, parseErr)
		}
		return parsed[tile]
	}
	packetCount := 0
	for _, covered := range recording.Coverage() {
		for tile := timeline.TileAt(covered.Start); tile.Range().Start < covered.End && packetCount < maxSampledPackets && err == nil; tile++ {
			tap := decoder.DecodeTile(deployment.UnknownHost, tile, readPackets)
			packetCount += tap.PacketCount
			for index := range tap.Events {
				visit(&tap.Events[index])
			}
		}
	}
	return err
}

func convertGRPCCall(description *protocol.Description, event *wire.Event) (found exchange, isCall bool) {
	source, destination := event.ID.Flow.Source, event.ID.Flow.Destination
	position := description.FindProtocolByPorts(event.ID.Flow.Transport, source.Port(), destination.Port())
	if event.Kind != wire.KindCall || event.Type == wire.UnknownType || position < 0 || description.Protocols[position].Codec != protocol.GRPC ||
		isHostLocal(source.Addr(), destination.Addr()) {
		return found, false
	}
	return exchange{
		source: source.Addr(), destination: destination.Addr(), port: destination.Port(),
		messageType: description.Types()[event.Type].Name, isTypeUncertain: event.GetTypeConfidence() < trace.Confident,
	}, true
}

// removeUncertainCalls keeps a call of an uncertain type only if its listener has no other.
func removeUncertainCalls(exchanges []exchange) []exchange {
	hasCertainCall := map[netip.AddrPort]bool{}
	for _, current := range exchanges {
		if !current.isTypeUncertain {
			hasCertainCall[netip.AddrPortFrom(current.destination, current.port)] = true
		}
	}
	return slices.DeleteFunc(exchanges, func(current exchange) bool {
		return current.isTypeUncertain && hasCertainCall[netip.AddrPortFrom(current.destination, current.port)]
	})
}
