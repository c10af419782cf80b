package statesync

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// maxGenesisDownloaders caps the peers that download the genesis from one node. The others are
	// refused and turn to nodes that have finished meanwhile, so the copies multiply in a tree.
	maxGenesisDownloaders = 2
	// genesisLeaseTimeout is how long a downloader keeps its slot after its last request.
	genesisLeaseTimeout = time.Second
)

// replyBuffer holds a blocks reply and the frame header of the block being read. Buffers are reused
// because the first touch of a page costs a virtual machine more than all other work on its bytes.
type replyBuffer [maxBlocksReplySize + 1024]byte

var replyBuffers = sync.Pool{New: func() any { return new(replyBuffer) }}

// ServeChain answers peers' requests for blocks, snapshots and outcomes from dataStore. While
// checkNode returns an error, or the history is not proven yet, every request gets an error.
func ServeChain(network Network, dataStore *store.Store, checkNode func() error, getCoverage func() Coverage, runLookupTurn TurnRunner) {
	checkServable := func() error {
		if err := checkNode(); err != nil || dataStore.History.GetAccumulator() != nil {
			return err
		}
		return errNoAccumulator
	}
	s := server{network: network, checkServable: checkServable}
	bulk := server{network, checkServable, newPacer(maxServedBytesPerSecond, maxPacedRequests)}
	handleJSON(s, methodSummary, func(_ chain.ValidatorID, head Head) (summary, error) {
		offer, summaryErr := buildSummary(dataStore, getCoverage())
		relation, err := relateHead(dataStore.History, head)
		offer.ChainRelation, offer.BlockBytes = relation, dataStore.History.SumBlockBytesAbove(head.Height)
		return offer, errors.Join(summaryErr, err)
	})
	handleBytes(s, methodIDList, func(_ context.Context, _ chain.ValidatorID, span ancestry.Span) ([]byte, error) {
		if span.First == 0 || span.Last-span.First >= ancestry.MaxSpanLength {
			return nil, fmt.Errorf("heights %d to %d must be a span of 1 to %d blocks", span.First, span.Last, ancestry.MaxSpanLength)
		} else if ids := dataStore.History.FindIDList(span); ids != nil {
			return ids.AppendEncoded(nil), nil
		}
		return nil, fmt.Errorf("ID list of heights %d to %d: %w", span.First, span.Last, storage.ErrNotStored)
	})
	lookups, lookupPacer := newLookupServer(dataStore.History, runLookupTurn), newPacer(maxServedBytesPerSecond, maxLookupDownloads)
	handleBytes(s, methodNonce, func(ctx context.Context, _ chain.ValidatorID, request nonceRequest) ([]byte, error) {
		report, err := lookups.answerRequest(ctx, request, getCoverage())
		if err != nil {
			return nil, err
		}
		return json.Marshal(report)
	})
	handleBytes(s, methodManifest, func(_ context.Context, _ chain.ValidatorID, height uint64) ([]byte, error) {
		for _, manifest := range dataStore.Snapshots.List() {
			if manifest.Height == height {
				return manifest.AppendEncoded(nil), nil
			}
		}
		return nil, fmt.Errorf("snapshot at height %d: %w", height, storage.ErrNotStored)
	})
	handleBytes(bulk, methodSnapshotChunk, func(_ context.Context, _ chain.ValidatorID, request chunkRequest) ([]byte, error) {
		return dataStore.Snapshots.ReadChunk(request.Height, request.Index)
	})
	handleBytes(s, methodHeaders, func(_ context.Context, _ chain.ValidatorID, request rangeRequest) ([]byte, error) {
		return readHeaders(dataStore.History, request)
	})
	handleBytes(s, methodBlocks, func(ctx context.Context, _ chain.ValidatorID, request rangeRequest) ([]byte, error) {
		readBlocks := func() ([]byte, error) {
			buffer := replyBuffers.Get().(*replyBuffer)
			p2p.AfterReply(ctx, func() { replyBuffers.Put(buffer) })
			return dataStore.History.ReadEncoded(buffer[:], request.From, request.To, maxBlocksReplySize)
		}
		if request.IsLookup && request.From == request.To {
			return lookupPacer.buildReply(ctx, readBlocks)
		}
		return bulk.pacer.buildReply(ctx, readBlocks)
	})
}

// relateHead compares the head in a peer's request with the chain of stored.
func relateHead(stored *history.History, head Head) (ChainRelation, error) {
	accumulator := stored.GetAccumulator()
	if accumulator == nil {
		return ChainRelation{}, errNoAccumulator
	}
	return ChainRelation{accumulator.GetHead(), stored.CheckHead(head)}, nil
}

func buildSummary(dataStore *store.Store, coverage Coverage) (summary, error) {
	result := summary{Coverage: coverage, Ranges: dataStore.History.ListRanges(), IsArchive: dataStore.History.IsArchive()}
	result.Unchecked = dataStore.History.ListUncheckedRanges()
	result.Expired = dataStore.History.ListExpiredRanges()
	result.Unsynced = interval.Subtract(result.Ranges, dataStore.History.ListSyncedRanges())
	for _, manifest := range dataStore.Snapshots.ListScheduled() {
		result.Snapshots, result.SnapshotBytes = append(result.Snapshots, manifest.Height), cmp.Or(result.SnapshotBytes, manifest.Size)
	}
	if len(result.Ranges) == 0 {
		return result, nil
	}
	header, _, err := dataStore.History.ReadHeader(result.Ranges[len(result.Ranges)-1].Last)
	result.Height, result.Epoch = header.Height, header.Epoch
	return result, err
}

func readHeaders(history *history.History, request rangeRequest) (reply []byte, err error) {
	if request.To < request.From || request.To-request.From >= maxHeaders {
		return nil, fmt.Errorf("heights %d to %d must be a range of 1 to %d headers", request.From, request.To, maxHeaders)
	}
	headers, err := history.ReadHeaders(interval.Range{First: request.From, Last: request.To})
	for _, header := range headers {
		reply = header.AppendEncoded(reply)
	}
	return reply, err
}

// ServeGenesis answers peers' requests for the genesis files.
func ServeGenesis(network Network, genesis *chain.Genesis, accounts chain.Accounts) {
	leases := &leaseTable{expiries: map[chain.ValidatorID]time.Time{}}
	s := server{network: network, checkServable: func() error { return nil }}
	handleBytes(s, methodGenesis, func(_ context.Context, from chain.ValidatorID, _ struct{}) ([]byte, error) {
		return genesis.Bytes(), leases.renewLease(from, time.Now())
	})
	handleBytes(s, methodAccountsChunk, func(_ context.Context, from chain.ValidatorID, request chunkRequest) ([]byte, error) {
		chunks := splitChunks(accounts)
		if request.Index < 0 || request.Index >= len(chunks) {
			return nil, fmt.Errorf("chunk index %d must be 0 to %d", request.Index, len(chunks)-1)
		}
		return chunks[request.Index], leases.renewLease(from, time.Now())
	})
}

// leaseTable admits at most maxGenesisDownloaders peers at a time.
type leaseTable struct {
	mutex    sync.Mutex
	expiries map[chain.ValidatorID]time.Time
}

// errBusy must keep its text, by which release 4 recognizes it.
var errBusy = &p2p.RemoteError{Message: "other peers are downloading the genesis from this node", IsBusy: true}

func (t *leaseTable) renewLease(peer chain.ValidatorID, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.expiries, func(id chain.ValidatorID, expiry time.Time) bool { return id == peer || now.After(expiry) })
	if len(t.expiries) >= maxGenesisDownloaders {
		return errBusy
	}
	t.expiries[peer] = now.Add(genesisLeaseTimeout)
	return nil
}

// server registers handlers that run only while checkServable returns nil.
type server struct {
	network       Network
	checkServable func() error
	// pacer is nil for methods with cheap replies.
	pacer *pacer
}

// handleBytes registers a method with a JSON request and a binary reply.
func handleBytes[Request any](s server, method string, handle func(context.Context, chain.ValidatorID, Request) ([]byte, error)) {
	s.network.Handle(method, func(ctx context.Context, from chain.ValidatorID, data []byte) ([]byte, error) {
		if err := s.checkServable(); err != nil {
			return nil, err
		}
		var request Request
		if err := json.Unmarshal(data, &request); err != nil {
			return nil, fmt.Errorf("decode %s request: %w", method, err)
		}
		if s.pacer != nil {
			return s.pacer.buildReply(ctx, func() ([]byte, error) { return handle(ctx, from, request) })
		}
		return handle(ctx, from, request)
	})
}

// handleJSON registers a method with a JSON request and a JSON reply.
func handleJSON[Request, Reply any](s server, method string, handle func(chain.ValidatorID, Request) (Reply, error)) {
	handleBytes(s, method, func(_ context.Context, from chain.ValidatorID, request Request) ([]byte, error) {
		reply, err := handle(from, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}
