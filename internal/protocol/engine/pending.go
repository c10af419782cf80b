package engine

import (
	"time"

	"rowena.example/snownet/internal/protocol/forward"
)

// A node that stops drops the transfers that wait for earlier nonces once no peer has taken any for shutdownDelegationTimeout.
const shutdownDelegationTimeout = time.Second

// PendingTransfer is a client's transfer without an answer.
type PendingTransfer = forward.PendingTransfer

// ListPending returns the transfers without an answer, for the AdoptPending of the engine that replaces this one.
func (e *Engine) ListPending(now time.Duration) []PendingTransfer {
	return e.forwarder.ListPending(now)
}

// AdoptPending takes over those transfers of an earlier engine whose nonces are not settled. Call it after Start.
func (e *Engine) AdoptPending(transfers []PendingTransfer) {
	for i := range transfers {
		e.forwarder.AdoptPending(&transfers[i])
	}
}
