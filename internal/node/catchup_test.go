package node

import (
	"context"
	"testing"

	"rowena.example/snownet/internal/protocol/engine"
)

func TestOnlyAHigherPeerInterruptsTheSyncBackoff(t *testing.T) {
	worker := &catchUp{wakeup: make(chan engine.Status)}
	stalled := engine.Status{NeedsSync: true, DecidedHeight: 98, NetworkHeight: 98}
	healed := engine.Status{NeedsSync: true, DecidedHeight: 98, NetworkHeight: 700}

	isBehind := worker.runUntilBehind(t.Context(), 0, func(ctx context.Context) {
		// The second send completes only after the first status has been handled.
		worker.wakeup <- stalled
		worker.wakeup <- stalled
		if ctx.Err() != nil {
			t.Error("the wait was canceled although no peer is ahead")
		}
	})
	if isBehind {
		t.Error("runUntilBehind returned true although no peer is ahead")
	}

	isBehind = worker.runUntilBehind(t.Context(), 0, func(ctx context.Context) {
		worker.wakeup <- healed
		<-ctx.Done()
	})
	if !isBehind {
		t.Error("runUntilBehind returned false although a peer is ahead")
	}
}
