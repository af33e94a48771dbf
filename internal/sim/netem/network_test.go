package netem

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
)

func TestNetworkLosesDelaysAndDuplicatesPackets(t *testing.T) {
	t.Parallel()
	const delay = 300 * time.Millisecond
	routes := map[byte][]time.Duration{'a': {delay}, 'b': nil, 'c': {0, 2 * delay}}
	var tapped [2]string
	network := NewNetwork(Options{
		Route: func(packet Packet) []time.Duration { return routes[packet.Frame[len(packet.Frame)-1]] },
		Tap: func(host *Host, _ time.Time, packet Packet) {
			tapped[host.Index] += string(packet.Frame[len(packet.Frame)-1:])
		},
	})
	defer network.Close()
	var sockets [2]*net.UDPConn
	for index := range sockets {
		address := netip.AddrFrom4([4]byte{198, 51, 100, byte(index + 1)})
		host, err := network.AddHost(address)
		if errors.Is(err, os.ErrPermission) {
			t.Skip("network namespaces need root:", err)
		}
		testutil.NoError(t, err)
		testutil.NoError(t, host.Run(func() (err error) {
			sockets[index], err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 7000)))
			return err
		}))
		defer sockets[index].Close()
	}
	for _, payload := range []byte("abc") {
		_, err := sockets[0].WriteTo([]byte{payload}, sockets[1].LocalAddr())
		testutil.NoError(t, err)
	}
	testutil.NoError(t, sockets[1].SetReadDeadline(time.Now().Add(time.Minute)))
	received := make([]byte, 3)
	for index := range received {
		_, err := sockets[1].Read(received[index : index+1])
		testutil.NoError(t, err)
	}
	testutil.NoError(t, network.Close())
	if string(received) != "cac" || tapped != [2]string{"abc", "cac"} {
		t.Errorf("received %q and tapped %q, expected cac and [abc cac]", received, tapped)
	}
}
