package wire

import (
	"fmt"
	"slices"
	"strings"
)

var kindNames = []string{UnknownKind: "unknown", KindCall: "call", KindReply: "reply", KindEvent: "event", KindTimer: "timer"}

func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return kindNames[UnknownKind]
	}
	return kindNames[k]
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It accepts any letter case.
func (k *Kind) UnmarshalText(text []byte) error {
	index := slices.Index(kindNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("kind %q is not call, reply, event or timer", text)
	}
	*k = Kind(index)
	return nil
}

func (t Transport) String() string {
	switch t {
	case TCP:
		return "tcp"
	case UDP, RedundantUDP:
		return "udp"
	}
	return fmt.Sprintf("protocol %d", uint8(t))
}

// ParseTransport returns the transport that name spells in any letter case.
func ParseTransport(name string) (transport Transport, valid bool) {
	for _, transport := range []Transport{TCP, UDP} {
		if strings.EqualFold(name, transport.String()) {
			return transport, true
		}
	}
	return 0, false
}
