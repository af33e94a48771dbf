package network

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Router forwards packets between namespaces, and can drop them silently. It configures the namespace
// of its process, which must be a private one. It is safe for concurrent use.
type Router struct{ nodeCount, ruleCount atomic.Int32 }

// makeAddress returns an address of the range for benchmarks (RFC 2544). The router has index 0.
func makeAddress(index int32) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, 0, byte(100 + index)})
}

// NewRouter enables forwarding. It refuses a namespace that has a route, which may be a real network.
func NewRouter() (*Router, error) {
	routes, err := netlink.RouteList(nil, netlink.FAMILY_V4)
	if err != nil {
		return nil, err
	} else if len(routes) > 0 {
		return nil, fmt.Errorf("the network namespace has %d routes, expected a new one without any", len(routes))
	}
	return &Router{}, errors.Join(configureNamespace(), setParameter("ipv4/ip_forward", "1"))
}

// AddNode returns a new namespace that is connected to the router, and its address.
func (r *Router) AddNode() (*Namespace, netip.Addr, error) {
	index := r.nodeCount.Add(1)
	address := makeAddress(index)
	namespace, err := NewNamespace()
	if err != nil {
		return nil, address, err
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name = fmt.Sprintf("link%d", index)
	pair := netlink.NewVeth(attributes)
	pair.PeerName, pair.PeerNamespace = "uplink", netlink.NsFd(namespace.handle)
	return namespace, address, errors.Join(
		netlink.LinkAdd(pair), configureLink(pair.Name, makeAddress(0), address),
		namespace.Run(func() error {
			return errors.Join(configureLink(pair.PeerName, address, makeAddress(0)),
				netlink.RouteAdd(&netlink.Route{Gw: makeAddress(0).AsSlice()}))
		}))
}

// configureLink enables one end of a point-to-point link.
func configureLink(name string, local, peer netip.Addr) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	return errors.Join(netlink.LinkSetUp(link), netlink.AddrAdd(link, &netlink.Addr{
		IPNet: makeHostPrefix(local), Peer: makeHostPrefix(peer),
	}))
}

// DropPackets drops the packets from source to destination until the returned function is called.
// The destination port 0 matches every port.
func (r *Router) DropPackets(source netip.Addr, destination netip.AddrPort) (restore func() error, err error) {
	rule := netlink.NewRule()
	rule.Priority = int(r.ruleCount.Add(1))
	rule.Type = unix.RTN_BLACKHOLE
	rule.Src, rule.Dst = makeHostPrefix(source), makeHostPrefix(destination.Addr())
	if port := destination.Port(); port != 0 {
		rule.Dport = netlink.NewRulePortRange(port, port)
	}
	return func() error { return netlink.RuleDel(rule) }, netlink.RuleAdd(rule)
}

// DropLargePackets silently drops the packets of over maxSize bytes to destination, until the returned function is called.
func (r *Router) DropLargePackets(destination netip.Addr, maxSize uint32) (restore func() error, err error) {
	routes, err := netlink.RouteGet(destination.AsSlice())
	if err != nil {
		return nil, err
	}
	// A token bucket passes no packet that exceeds its capacity.
	const rate = 100 << 20
	bucket := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: routes[0].LinkIndex, Parent: netlink.HANDLE_ROOT},
		Rate:       rate, Limit: 1 << 20, Buffer: netlink.Xmittime(rate, maxSize),
	}
	return func() error { return netlink.QdiscDel(bucket) }, netlink.QdiscAdd(bucket)
}
