package decode

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/engine/tapcheck"
)

// Package observe still uses these names for declarations of other packages.
type (
	Signal     = dissect.Signal
	SignalKind = dissect.SignalKind
)

// See Signal.
const (
	Reset, Close, Unreachable        = dissect.Reset, dissect.Close, dissect.Unreachable
	Heartbeat, Disconnect, IdleReset = dissect.Heartbeat, dissect.Disconnect, dissect.IdleReset
	UnpairedCallID, MaxChannelDelay  = dissect.UnpairedCallID, rasta.MaxChannelDelay
)

// See Signal.
var (
	NamesAddress          = tapcheck.NamesAddress
	IsRaSTAOpening        = rasta.IsOpening
	IsRaSTARetransmission = rasta.IsRetransmission
	FindRaSTAConfirmation = rasta.FindConfirmation
)
