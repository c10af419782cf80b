package engine

import (
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/step"
)

// The types of a driver's interface. Package step documents them.
type (
	Output    = step.Output
	Datagram  = step.Datagram
	Message   = step.Message
	Decision  = step.Decision
	Refusal   = step.Refusal
	Stage     = step.Stage
	StageTime = step.StageTime
	Counters  = step.Counters
)

// The stages of a transfer's path.
const (
	StagePropose = step.StagePropose
	StageVerify  = step.StageVerify
	StageLock    = step.StageLock
	StageDecide  = step.StageDecide
	StageSync    = step.StageSync
	StageTotal   = step.StageTotal
)

// The caps that drivers rely on.
const (
	MaxDatagramSize    = message.MaxDatagramSize
	MaxUndecidedBlocks = consensus.MaxUndecidedBlocks
)

// The errors of Submit.
var (
	ErrPoolFull     = forward.ErrPoolFull
	ErrAccountFull  = forward.ErrAccountFull
	ErrNonceSettled = forward.ErrNonceSettled
	ErrKeyReplaced  = forward.ErrKeyReplaced
)
