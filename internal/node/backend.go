package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
)

const (
	// submitBatchSize bounds the transfers submitted under one hold of the engine's mutex, so that a
	// large request does not delay polls.
	submitBatchSize = 256
	// publishTimeout bounds a read's wait for the history to reach the ledger's height.
	publishTimeout = time.Second
	// lookupTimeout bounds a look-up through peers.
	lookupTimeout = 3 * time.Second
	// liveEndpointAge is the longest silence of a peer that ListEndpoints still names.
	liveEndpointAge = time.Minute
)

var errNotCaughtUp = fmt.Errorf("%w: it is catching up", api.ErrUnavailable)

// getServingDriver returns the driver, if the node has caught up.
func (n *Node) getServingDriver() (*driver, error) {
	// The verdict is reset before a driver is replaced, so it is read second.
	if d := n.currentDriver.Load(); d != nil && n.health.getReport().servesReads {
		return d, nil
	}
	return nil, errNotCaughtUp
}

// Submit implements api.Backend.
func (n *Node) Submit(submissions []api.Submission) []error {
	d, err := n.getServingDriver()
	if fault := n.health.describeDiskFault(); err == nil && fault != "" {
		err = fmt.Errorf("%w: %s", api.ErrUnavailable, fault)
	}
	if err == nil && d.session.pruner.IsOutOfSpace() {
		err = fmt.Errorf("%w: %s", api.ErrUnavailable, d.session.describeExcessHistory())
	}
	if err == nil {
		err = n.flagReceiverKeys(submissions)
	}
	if err != nil {
		return slices.Repeat([]error{err}, len(submissions))
	}
	results := make([]error, 0, len(submissions))
	for batch := range slices.Chunk(submissions, submitBatchSize) {
		isRunning := d.runner.step(func(e *engine.Engine, now time.Duration) {
			for _, submission := range batch {
				if submission.IsSettled {
					results = append(results, api.ErrNonceSettled)
					continue
				}
				wasPending := e.IsPending(submission.Transfer.Payment)
				results = append(results, convertSubmitError(e.Submit(now, submission.Transfer, submission.Age), wasPending))
			}
		})
		if !isRunning {
			results = append(results, slices.Repeat([]error{errNotCaughtUp}, len(batch))...)
		}
	}
	d.waitForKeyRefusals(results)
	return results
}

// waitForKeyRefusals returns once the published height has the blocks that justify each api.ErrKeyReplaced in results,
// since the answer states that height. If the wait fails, its error replaces those results.
func (d *driver) waitForKeyRefusals(results []error) {
	if !slices.Contains(results, api.ErrKeyReplaced) {
		return
	}
	err := d.readLedger(func(api.Ledger, uint64) {})
	for index := range results {
		if err != nil && errors.Is(results[index], api.ErrKeyReplaced) {
			results[index] = err
		}
	}
}

// flagReceiverKeys ends the way back to release 4 before a transfer that it cannot decode is pending, and so can enter a block at any time.
func (n *Node) flagReceiverKeys(submissions []api.Submission) error {
	for index := range submissions {
		if submission := &submissions[index]; !submission.IsSettled && submission.Transfer.HasReceiverKey() {
			if err := n.storage.Log.FlagReceiverKeys(); err != nil {
				return fmt.Errorf("%w: it cannot record a transfer with a receiver's key: %w", api.ErrUnavailable, err)
			}
			break
		}
	}
	return nil
}

// CheckThrottle implements api.Backend.
func (n *Node) CheckThrottle(submissions []api.Submission) (refusals []error) {
	if d, err := n.getServingDriver(); err == nil {
		refusals = make([]error, len(submissions))
		d.runner.inspect(func(e *engine.Engine, _ time.Duration) {
			for index := range submissions {
				refusals[index] = convertSubmitError(e.CheckThrottle(submissions[index].Transfer.Payment, submissions[index].Age), false)
			}
		})
	}
	return refusals
}

func convertSubmitError(err error, wasPending bool) error {
	switch {
	case err == nil && wasPending:
		return api.ErrAlreadyPending
	case err == nil:
		return nil
	case errors.Is(err, engine.ErrAccountFull):
		return api.ErrAccountFull
	case errors.Is(err, engine.ErrPoolFull):
		return api.ErrPoolFull
	case errors.Is(err, engine.ErrNonceSettled):
		return api.ErrNonceSettled
	case errors.Is(err, engine.ErrKeyReplaced):
		return api.ErrKeyReplaced
	}
	return fmt.Errorf("%w: %w", api.ErrUnavailable, err)
}

// DescribePending implements api.Backend.
func (n *Node) DescribePending(payments []chain.Payment) []api.PendingState {
	d, err := n.getServingDriver()
	if err != nil {
		return make([]api.PendingState, len(payments))
	}
	states := make([]api.PendingState, 0, len(payments))
	for batch := range slices.Chunk(payments, submitBatchSize) {
		d.runner.inspect(func(e *engine.Engine, _ time.Duration) {
			for _, payment := range batch {
				states = append(states, describePayment(e, payment))
			}
		})
	}
	return states
}

func describePayment(e *engine.Engine, payment chain.Payment) api.PendingState {
	switch {
	case !e.IsPending(payment):
		return api.NotPending
	case e.AwaitsKey(payment):
		return api.AwaitingKey
	case e.GetState().GetNonceState(nil, payment.NonceKey()) == ledger.NonceWaiting:
		return api.AwaitingNonces
	}
	return api.Pending
}

// ReadLedger implements api.Backend.
func (n *Node) ReadLedger(read func(ledger api.Ledger, height uint64)) error {
	d, err := n.getServingDriver()
	if err != nil {
		return err
	}
	return d.readLedger(read)
}

// readLedger calls read under the mutex, and returns once the history has the same height.
func (d *driver) readLedger(read func(ledger api.Ledger, height uint64)) error {
	var height uint64
	var isCaughtUp bool
	d.runner.inspect(func(e *engine.Engine, now time.Duration) {
		// After a pause of the process, the engine knows before the next health verdict does.
		if isCaughtUp = e.GetStatus(now).ServesReads; isCaughtUp {
			height = e.GetState().Height
			read(api.NewLedger(e.GetState()), height)
		}
	})
	if !isCaughtUp {
		return errNotCaughtUp
	}
	if d.published.getHead().Height >= height {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), publishTimeout)
	defer cancel()
	if err := d.published.waitForHeight(ctx, height); err != nil {
		return fmt.Errorf("%w: its history is behind its ledger: %w", api.ErrUnavailable, err)
	}
	return nil
}

// FindNonceUse implements api.Backend. The ledger says whether the nonce is settled. The key table,
// the local history, or else a peer's, says by whom.
func (n *Node) FindNonceUse(ctx context.Context, key chain.NonceKey) (chain.NonceUse, error) {
	d, err := n.getServingDriver()
	if err != nil {
		return chain.NonceUse{}, err
	}
	var nonceState ledger.NonceState
	var height uint64
	err = d.readLedger(func(ledger api.Ledger, ledgerHeight uint64) {
		nonceState, height = ledger.GetNonceState(key), ledgerHeight
	})
	if err != nil {
		return chain.NonceUse{}, err
	}
	if nonceState == ledger.NonceUnused {
		return chain.NonceUse{}, api.ErrNonceUnused
	} else if use, isFound := d.runner.engine.GetState().Keys.FindNonceUse(key); isFound {
		return use, nil
	}

	searched := n.storage.History.ListSearchableRanges()
	use, err := readChecked(ctx, n.firstCheckDone, func() (use chain.NonceUse, err error) {
		if budgetErr := n.lookupBudget.RunLookup(ctx, func() { use, err = n.storage.History.FindLocalNonceUse(key) }); budgetErr != nil {
			return use, budgetErr
		}
		return use, err
	})
	if errors.Is(err, storage.ErrOnlyInStores) { // A slow store must hold no turn and no slot of the local look-ups.
		if err := api.BeginPeerLookup(ctx); err != nil {
			return chain.NonceUse{}, err
		}
		use, err = n.storage.History.FindCheckedNonceUse(key)
	}
	if err == nil {
		return use, nil
	}
	if ctx.Err() != nil {
		return chain.NonceUse{}, ctx.Err()
	}
	// lookupErr is why a use that the search did not find may still be stored somewhere.
	var lookupErr error
	if searched = interval.Intersect(searched, n.storage.History.ListSearchableRanges()); !errors.Is(err, storage.ErrNotStored) && !errors.Is(err, storage.ErrUnchecked) {
		searched, lookupErr = nil, err
	}
	unsearched := interval.Subtract([]interval.Range{{First: 1, Last: height}}, searched)
	if len(unsearched) > 0 {
		if err := api.BeginPeerLookup(ctx); err != nil {
			return chain.NonceUse{}, err
		}
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		report, peerErr := d.session.syncClient.FindNonceUse(ctx, unsearched, key)
		if report.Use != nil {
			return *report.Use, nil
		}
		if peerErr != nil && errors.Is(err, storage.ErrUnchecked) {
			peerErr = fmt.Errorf("%w, and %w", err, peerErr)
		}
		lookupErr, unsearched = cmp.Or(lookupErr, peerErr), interval.Subtract(unsearched, report.Searched)
	}
	switch {
	case len(unsearched) > 0:
		return chain.NonceUse{}, convertAbsence(lookupErr)
	// An expired nonce may have been used before, so only a search of the whole chain shows that it was not.
	case nonceState == ledger.NonceExpired:
		return chain.NonceUse{Height: height, Outcome: chain.NonceExpired}, nil
	}
	return chain.NonceUse{}, convertAbsence(cmp.Or(lookupErr, errors.New("a search of the whole chain missed a nonce that is used")))
}

// convertAbsence returns the API's error for history that was not found: ErrPruned only if lookupErr is nil.
func convertAbsence(lookupErr error) error {
	if lookupErr == nil {
		return api.ErrPruned
	}
	return fmt.Errorf("%w: it lacks that history, and %w", api.ErrUnavailable, lookupErr)
}

// findFirstStoredHeight returns the start of the history's checked range that contains height, or height+1.
func (n *Node) findFirstStoredHeight(height uint64) uint64 {
	for _, stored := range n.storage.History.ListCheckedRanges() {
		if stored.Contains(height) {
			return stored.First
		}
	}
	return height + 1
}

// ReadBlock implements api.Backend.
func (n *Node) ReadBlock(ctx context.Context, height uint64) (chain.ExecutedBlock, error) {
	block, err := readChecked(context.Background(), n.firstCheckDone, func() (chain.ExecutedBlock, error) { return n.storage.History.ReadCheckedBlock(height) })
	err = n.retryAtPeers(ctx, err, func(ctx context.Context, peers *statesync.RemoteHistory) (err error) {
		block, err = peers.ReadBlock(ctx, height)
		return err
	})
	return block, err
}

// StoresBlock implements api.Backend.
func (n *Node) StoresBlock(height uint64) bool {
	return n.findFirstStoredHeight(height) <= height && !n.storage.History.IsOnlyInStores(height)
}

// ReadHeader implements api.Backend.
func (n *Node) ReadHeader(ctx context.Context, height uint64) (chain.Header, chain.Hash, error) {
	header, id, err := n.storage.History.ReadHeader(height)
	if err == nil {
		err = n.storage.History.VerifyLinks(height)
	}
	err = n.retryAtPeers(ctx, err, func(ctx context.Context, peers *statesync.RemoteHistory) (err error) {
		header, id, err = peers.ReadHeader(ctx, height)
		return err
	})
	return header, id, err
}

// retryAtPeers calls read if localError says that the local history lacks a block, or holds it damaged
// or unchecked.
func (n *Node) retryAtPeers(ctx context.Context, localError error, read func(context.Context, *statesync.RemoteHistory) error) error {
	_, isDamaged := errors.AsType[*storage.DamageError](localError)
	isDamaged = isDamaged || errors.Is(localError, storage.ErrStoresUnavailable)
	isHeld := isDamaged || errors.Is(localError, storage.ErrUnchecked)
	if !isHeld && !errors.Is(localError, storage.ErrNotStored) {
		return localError
	}
	s := n.currentSession.Load()
	ctx, cancel := statesync.WithSearchTimeout(ctx, lookupTimeout)
	defer cancel()
	switch err := read(ctx, s.remoteHistory); {
	case err == nil:
		return nil
	case !errors.Is(err, statesync.ErrGone):
		return convertAbsence(err)
	case isDamaged: // The salvage, or the return of a store, may still make the block readable.
		return convertAbsence(localError)
	}
	return api.ErrPruned
}

// ListEndpoints implements api.Backend.
func (n *Node) ListEndpoints() []client.Endpoint {
	endpoints := []client.Endpoint{{Name: n.config.Name, Site: n.config.Site, URL: n.apiURL}}
	if s := n.currentSession.Load(); s != nil {
		for _, peer := range s.network.ListPeers() {
			if time.Since(peer.LastHeard) < liveEndpointAge {
				endpoints = append(endpoints, client.Endpoint{Name: peer.Name, Site: peer.Site, URL: peer.APIURL})
			}
		}
	}
	return endpoints
}
