package node

import (
	"context"
	"testing"

	"rowena.example/snownet/internal/protocol/engine"
)

func TestOnlyAHigherPeerInterruptsTheSyncBackoff(t *testing.T) {
	d := &driver{syncWakeup: make(chan engine.Status)}
	stalled := engine.Status{NeedsSync: true, DecidedHeight: 98, NetworkHeight: 98}
	healed := engine.Status{NeedsSync: true, DecidedHeight: 98, NetworkHeight: 700}

	isBehind := d.runUntilBehind(t.Context(), func(ctx context.Context) {
		// The second send completes only after the first status has been handled.
		d.syncWakeup <- stalled
		d.syncWakeup <- stalled
		if ctx.Err() != nil {
			t.Error("the wait was canceled although no peer is ahead")
		}
	})
	if isBehind {
		t.Error("runUntilBehind returned true although no peer is ahead")
	}

	isBehind = d.runUntilBehind(t.Context(), func(ctx context.Context) {
		d.syncWakeup <- healed
		<-ctx.Done()
	})
	if !isBehind {
		t.Error("runUntilBehind returned false although a peer is ahead")
	}
}
