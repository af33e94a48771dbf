package execution

import (
	"net/netip"
	"slices"
	"time"
)

// Host is one of the three hosts. Each has one component, whose id is Host+1.
type Host int

// The hosts.
const (
	Client Host = iota
	Relay
	Server
	HostCount
)

var hostNames = []string{"client-host", "relay-host", "server-host"}

func (h Host) String() string { return hostNames[h] }

// FindHost is the inverse of Host.String. It returns -1 for any other name.
func FindHost(name string) Host { return Host(slices.Index(hostNames, name)) }

// Component returns the name of the component on h.
func (h Host) Component() string { return [...]string{"client", "relay", "server"}[h] }

// Address returns the address of h on a redundant channel. Only RaSTA uses channel 1.
func (h Host) Address(channel int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 51, 100, byte(int(h) + 1 + 128*channel)})
}

// ListenAddress returns the address at which h accepts calls on a channel.
func (h Host) ListenAddress(channel int) netip.AddrPort {
	return netip.AddrPortFrom(h.Address(channel), uint16(8080+int(h)+4*channel))
}

// Codec is the protocol of an execution.
type Codec string

// The codecs.
const (
	BinaryTCP Codec = "tcp"
	BinaryUDP Codec = "udp"
	HTTP      Codec = "http"
	RaSTA     Codec = "rasta"
)

// Codecs lists every Codec.
var Codecs = []Codec{BinaryTCP, BinaryUDP, HTTP, RaSTA}

// IsStream reports whether c runs on TCP.
func (c Codec) IsStream() bool { return c == BinaryTCP || c == HTTP }

// Plan describes the programs and the network of an execution. Its times count from the start of the execution.
type Plan struct {
	Seed  uint64
	Codec Codec
	// Hops lead from Client to Server, directly or through Relay.
	Hops     []Hop
	Requests []Request
	// ServiceTime is the usual time that Server takes for a call.
	ServiceTime time.Duration
	// SequenceSize is the width in bytes of the sequence field of BinaryUDP, and FirstSequence its value in the first
	// datagram before any restart.
	SequenceSize  int
	FirstSequence uint32
	// Downtimes are the periods in which the program on Server is not running.
	Downtimes []Period
	// ClosesAtEnd says that the callers close their connections within the recording.
	ClosesAtEnd bool
	// WrapsSequences says that one TCP stream is renumbered after the recording, so that it passes 2^32.
	WrapsSequences bool
}

// Period is the time from Start to just before End.
type Period struct{ Start, End time.Duration }

// Contains reports whether at lies in p.
func (p Period) Contains(at time.Duration) bool { return p.Start <= at && at < p.End }

// Hop is a caller, its callee and the link between them.
type Hop struct {
	Caller, Callee Host
	Timeout        time.Duration // of a call, including its handshake
	PoolSize       int           // the connections that stay open; with 0, each call has its own
	IsPipelined    bool          // a connection of a full pool takes several calls at once
	HalfCloses     bool          // with PoolSize 0, the caller sends a FIN after its call
	OnTimeout      Closure
	UsesNagle      bool

	Latency, Jitter         time.Duration
	LossRate, DuplicateRate float64
	Interruptions           []Interruption
}

// Interruption is a period in which a link loses every packet in one or both directions.
type Interruption struct {
	Period
	LosesForward, LosesBackward bool
}

// Closure is a way to end a connection.
type Closure string

// The closures.
const (
	KeepOpen Closure = ""
	Close    Closure = "close"
	Reset    Closure = "reset"
)

// Request is one call or event of Client, which Relay forwards. Its index in Plan.Requests plus FirstKey is its key field.
type Request struct {
	Start   time.Duration
	IsEvent bool
	// Call and Reply apply on every hop.
	Call, Reply Shape
	// After ServiceTime, Server performs Action and then Closure.
	ServiceTime time.Duration
	Action      Action
	Closure     Closure
}

// FirstKey is the key of the first request.
const FirstKey = 1000

// Shape says how a message is written.
type Shape struct {
	BodySize  int
	IsChunked bool // HTTP only
	// SplitShare, unless 0, is the share of the bytes in the first of two writes, which are Pause apart.
	SplitShare float64
	Pause      time.Duration
}

// Action is what Server does with a call.
type Action string

// The actions.
const (
	Succeed  Action = "succeed"
	Fail     Action = "fail"
	Ignore   Action = "ignore"
	Truncate Action = "truncate" // only the first write of a successful reply
)

// ListHosts returns the hosts that run a program.
func (p *Plan) ListHosts() []Host {
	hosts := []Host{Client}
	for _, hop := range p.Hops {
		hosts = append(hosts, hop.Callee)
	}
	return hosts
}
