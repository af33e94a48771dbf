package agent

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

const (
	// maxCheckedPackets bounds the sample from which an import decides whose capture it is.
	maxCheckedPackets = 200_000
	forceAdvice       = "--force uploads it nevertheless"
)

// checkHost returns an input error if the published model shows that the recording is not that of i.Host.
func (i *importer) checkHost(ctx context.Context, description api.HostDescription) error {
	switch {
	case i.Mirror != nil:
		return i.checkMirror(ctx)
	case description.ModelVersion == "":
		return nil
	case !description.IsKnown:
		return input.Errorf("host %q is not in the published model %s; %s", i.Host, description.ModelVersion, forceAdvice)
	}
	counts, err := countAddresses(ctx, i.recording, i.epoch.Range(), description.Addresses)
	if err != nil {
		return err
	}
	if counts.total > 0 && counts.own == 0 {
		return input.Errorf("no packet has an address of host %q, which are %v in the published model; %s, "+
			"as is right for a standby that used only an address of another host",
			i.Host, description.Addresses, forceAdvice)
	}
	// The capture of a peer holds packets of the host too, but only those that the two exchanged. Beside packets with a second
	// peer, a minority of foreign ones is what a switch floods.
	for _, peer := range counts.peers {
		if count := counts.foreign[peer]; 2*count > counts.total || len(counts.peers) == 1 && counts.hasThirdParty(peer) && !counts.handshakes.isRemote(peer) {
			return input.Errorf("%[2]d of %[3]d packets are between %[1]v and hosts other than %[4]q, so this is a capture of %[1]v, "+
				"or of a standby that has used that address, unless the deployment lacks an address of %[4]q; %[5]s", peer, count, counts.total, i.Host, forceAdvice)
		}
	}
	return nil
}

// checkMirror returns an input error if the recording has no packet of a host of i.Mirror, or only those that a tap of their peers holds.
func (i *importer) checkMirror(ctx context.Context) error {
	var addresses []netip.Addr
	for _, host := range i.Mirror.Hosts {
		addresses = slices.Concat(addresses, host.Addresses, host.ServiceAddresses)
	}
	counts, err := countAddresses(ctx, i.recording, i.epoch.Range(), addresses)
	if err == nil && counts.total > 0 && counts.own == 0 {
		return input.Errorf("no packet has an address of a host of tap %q; %s", i.Host, forceAdvice)
	}
	if err == nil && counts.own > 0 && !slices.ContainsFunc(counts.peers, func(peer netip.Addr) bool { return counts.foreign[peer] == 0 }) {
		return input.Errorf("each of the %d peers of the hosts of tap %q has packets with other hosts too, so this is a capture of those peers; %s",
			len(counts.peers), i.Host, forceAdvice)
	}
	return err
}

// fetchDescription retries like an upload. A collector that lacks the route gives an empty description.
func (i *importer) fetchDescription(ctx context.Context) (api.HostDescription, error) {
	host := i.Host
	if i.Mirror != nil { // its hosts have the same epochs and ports
		host = i.Mirror.Hosts[0].Name
	}
	for {
		description, err := i.DescribeHost(ctx, host, i.epoch.Start)
		switch status := api.GetStatusCode(err); {
		case err == nil || status == http.StatusNotFound:
			return description, nil
		case api.IsPermanent(err):
			return description, err
		case status == 0 && i.ConnectTimeout > 0 && time.Since(i.startTime) > i.ConnectTimeout:
			return description, fmt.Errorf("no collector responded within %s: %w", i.ConnectTimeout, err)
		}
		i.sender.failureWarning.Do(func() { i.Logger.Warn("cannot reach a collector; retrying", "error", err) })
		if !wait.Sleep(ctx, retryDelay) {
			return description, ctx.Err()
		}
	}
}

// addressCounts counts unicast TCP and UDP packets.
type addressCounts struct {
	total, own int
	peers      []netip.Addr       // the other addresses of the own packets
	foreign    map[netip.Addr]int // the other packets, under both of their addresses
	// foreignSent holds the number of those by their source, and sendsDatagrams the sources of those that are UDP.
	foreignSent    map[netip.Addr]int
	sendsDatagrams map[netip.Addr]bool
	handshakes     *handshakeTracker
}

// hasThirdParty reports whether peer has foreign packets as in its own capture. A switch floods only one direction of a TCP connection.
func (c *addressCounts) hasThirdParty(peer netip.Addr) bool {
	return c.sendsDatagrams[peer] || c.foreignSent[peer] > 0 && c.foreignSent[peer] < c.foreign[peer]
}

func countAddresses(
	ctx context.Context, recording *capture.Recording, span timeline.Range, ownAddresses []netip.Addr,
) (addressCounts, error) {
	counts := addressCounts{foreign: map[netip.Addr]int{}, foreignSent: map[netip.Addr]int{}, sendsDatagrams: map[netip.Addr]bool{}}
	counts.handshakes = newHandshakeTracker()
	peers, isOwn := map[netip.Addr]bool{}, map[netip.Addr]bool{}
	for _, address := range ownAddresses {
		isOwn[normalizeEndpoint(netip.AddrPortFrom(address, 0)).Addr()] = true
	}
	var parser packet.Parser
	var parsed packet.Packet
	for busy := range recording.SplitBusyRanges(span) {
		frames, err := capture.ReadFrames(ctx, recording, "", busy)
		if err != nil {
			return counts, err
		}
		for index := range frames {
			if !parser.Parse(&frames[index], &parsed) {
				continue
			}
			counts.handshakes.addPacket(frames[index].Time, &parsed)
			switch source, destination := parsed.Source.Addr(), parsed.Destination.Addr(); {
			case isOwn[source]:
				peers[destination] = true
				counts.own++
			case isOwn[destination]:
				peers[source] = true
				counts.own++
			case destination.IsMulticast() || parsed.IsLinkBroadcast:
				continue
			default:
				counts.foreign[source]++
				counts.foreign[destination]++
				counts.foreignSent[source]++
				counts.sendsDatagrams[source] = counts.sendsDatagrams[source] || parsed.Protocol == packet.UDP
			}
			counts.total++
		}
		if counts.total >= maxCheckedPackets && counts.own > 0 {
			break
		}
	}
	counts.peers = slices.SortedFunc(maps.Keys(peers), netip.Addr.Compare)
	return counts, nil
}
