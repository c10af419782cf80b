package api

import (
	"context"
	"errors"
)

type runningLookupKey struct{}

// localOnlyKey marks a context in which BeginPeerLookup returns errNeedsPeers.
type localOnlyKey struct{}

var errNeedsPeers = errors.New("the look-up needs peers")

// runningLookup holds the slot of one call of Backend.FindNonceUse.
type runningLookup struct {
	held        *slot
	peerLookups *concurrencyLimit
}

func (l *runningLookup) releaseSlot() {
	if l.held != nil {
		l.held.release()
	}
}

// BeginPeerLookup exchanges the slot of the Backend.FindNonceUse call with ctx for one of the look-ups at peers,
// so that silent peers do not delay look-ups in the local history. The call must return its error.
func BeginPeerLookup(ctx context.Context) (err error) {
	if ctx.Value(localOnlyKey{}) != nil {
		return errNeedsPeers
	}
	if lookup, isLimited := ctx.Value(runningLookupKey{}).(*runningLookup); isLimited {
		lookup.releaseSlot()
		lookup.held, err = lookup.peerLookups.acquire(ctx)
	}
	return err
}
