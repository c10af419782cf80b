package statesync

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
)

// A look-up that waits for a budget holds one of the network's served calls, so these limits leave some to the other methods.
const maxWaitingSearches, maxLookupDownloads = 8, 4

var errTooManyLookups = fmt.Errorf("%w: it has reached its budget for peers' look-ups", p2p.ErrBusy)

// TurnRunner calls work within the CPU time of a budget. It fails only if ctx ends first.
type TurnRunner func(ctx context.Context, work func()) error

// lookupServer answers peers' look-ups of nonces.
type lookupServer struct {
	history                        *history.History
	runTurn                        TurnRunner
	proofs                         proofBuilder
	waitingCount, storeSearchCount atomic.Int32
}

func newLookupServer(stored *history.History, runTurn TurnRunner) *lookupServer {
	s := &lookupServer{history: stored, runTurn: runTurn}
	s.proofs.history, s.proofs.chunkHashes.GenerationWeight = stored, chunkHashListsPerGeneration
	return s
}

func (s *lookupServer) answerRequest(ctx context.Context, request nonceRequest, coverage Coverage) (report NonceReport, err error) {
	report.Coverage, report.Key = coverage, formatNonceKey(request.NonceKey)
	before := s.history.ListSearchableRanges()
	var use chain.NonceUse
	addProof := func() (err error) {
		if request.NeedsProof {
			report.Proof, err = s.proofs.buildProof(use)
		}
		return err
	}
	err = s.runSearch(ctx, func() (err error) {
		if use, err = s.history.FindLocalNonceUse(request.NonceKey); err != nil {
			return err
		}
		return addProof()
	})
	if errors.Is(err, storage.ErrOnlyInStores) { // A slow store must hold no turn.
		if use, err = s.findUseInStores(request.NonceKey); err == nil {
			err = s.runSearch(ctx, addProof)
		}
	}
	if err == nil {
		report.Use = &use
	} else if !errors.Is(err, storage.ErrNotStored) && !errors.Is(err, storage.ErrUnchecked) {
		return report, err
	}
	// The history may have grown or been pruned during the look-up.
	report.Searched = interval.Intersect(before, s.history.ListSearchableRanges())
	report.ChainRelation, err = relateHead(s.history, request.Head)
	return report, err
}

// findUseInStores leaves half of the served calls to other requests while a store is silent.
func (s *lookupServer) findUseInStores(key chain.NonceKey) (chain.NonceUse, error) {
	defer s.storeSearchCount.Add(-1)
	if s.storeSearchCount.Add(1) > maxWaitingSearches {
		return chain.NonceUse{}, errTooManyLookups
	}
	return s.history.FindCheckedNonceUse(key)
}

func (s *lookupServer) runSearch(ctx context.Context, search func() error) (err error) {
	defer s.waitingCount.Add(-1)
	if s.waitingCount.Add(1) > maxWaitingSearches {
		return errTooManyLookups
	}
	if turnErr := s.runTurn(ctx, func() { err = search() }); turnErr != nil {
		return turnErr
	}
	return err
}
