// Package continuity tests whether a state can descend from a disk's blocks, if no stored block links the two.
//
// An epoch normally has one chain, but a network that is restored from a backup begins a second one. No hash
// spans a gap, so this package compares what no later block can undo. A conflict proves two chains. The
// absence of one does not prove a single chain.
package continuity

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/storedstate"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// maxSampledBlocks bounds the blocks that ReadSample reads for nonces.
	maxSampledBlocks = 1024
	// ReadSample reads no further block once it has maxSampledNonces.
	maxSampledNonces = 16384
)

// Sample holds facts about a chain up to Height that also hold for every continuation.
type Sample struct {
	Height uint64 `json:"height"`
	// UsedNonces are those of the newest transfers.
	UsedNonces []chain.NonceKey `json:"used_nonces"`
	// Members is the roster's table at Height, which is in Epoch. It is empty if the disk cannot compute it.
	Members []roster.Member `json:"members"`
	Epoch   uint32          `json:"epoch"`
}

// ReadSample returns the Sample of source at height. It omits what depends on missing or damaged data.
func ReadSample(source *store.Store, genesis *chain.Genesis, height uint64) Sample {
	sample := Sample{Height: height}
	for offset := uint64(0); offset < min(height, maxSampledBlocks) && len(sample.UsedNonces) < maxSampledNonces; offset++ {
		block, err := source.History.ReadBlock(height - offset)
		if err != nil || block.CheckOutcomes() != nil {
			continue
		}
		for index, outcome := range block.Outcomes {
			if outcome.UsesNonce() {
				sample.UsedNonces = append(sample.UsedNonces, block.Transfers[index].NonceKey())
			}
		}
	}
	sample.Members, sample.Epoch = computeMembers(source, genesis, height)
	return sample
}

// computeMembers applies the roster changes up to height to the newest snapshot below it, or to the genesis.
func computeMembers(source *store.Store, genesis *chain.Genesis, height uint64) (members []roster.Member, epoch uint32) {
	table, baseHeight := roster.New(genesis.Parameters.Depth, genesis.Validators, 1), uint64(0)
	for _, manifest := range source.Snapshots.List() {
		if manifest.Height > height {
			continue
		}
		if state, err := (storedstate.Reader{Genesis: genesis, Store: source}).DecodeSnapshot(manifest.Height); err == nil {
			table, baseHeight, epoch = state.Roster, state.Height, state.Epoch
			break
		}
	}
	if height-baseHeight > 2*genesis.Parameters.SnapshotInterval {
		return nil, 0
	}
	for next := baseHeight + 1; next <= height; next++ {
		block, err := source.History.ReadBlock(next)
		if err != nil || block.Epoch != epoch {
			return nil, 0
		}
		table, _ = table.ApplyUnder(block.Rules, next, block.Changes)
	}
	for slot := range table.SlotCount() {
		members = append(members, *table.GetMember(roster.Slot(slot)))
	}
	return members, epoch
}

// FindConflict says why later cannot descend from the chain of s, or returns "".
func (s Sample) FindConflict(later *execution.State) string {
	if later.Height < s.Height {
		return ""
	}
	for _, key := range s.UsedNonces {
		if later.Ledger.GetNonceState(key) == ledger.NonceUnused {
			return fmt.Sprintf("nonce %d of account %d is used at height %d, but unused at height %d", key.Nonce, key.Account, s.Height, later.Height)
		}
	}
	if len(s.Members) > 0 && later.Epoch == s.Epoch && !later.Roster.MayDescendFrom(s.Members, s.Height) {
		return fmt.Sprintf("the roster at height %d cannot follow from that at height %d", later.Height, s.Height)
	}
	return ""
}

type sampleRequest struct {
	Name   string `json:"name"`
	Sample Sample `json:"sample"`
}

// The tasks of CompareDisks.
var (
	ReadSampleTask   = host.Task[sampleRequest, Sample]{Name: "read-chain-sample", Run: readNodeSample}
	FindConflictTask = host.Task[sampleRequest, string]{Name: "find-chain-conflict", Run: findNodeConflict}
)

func readNodeSample(ctx context.Context, local *host.Local, request sampleRequest) (sample Sample, err error) {
	genesis, err := local.ReadGenesis()
	if err != nil {
		return Sample{}, err
	}
	options := store.Options{Archive: true, RepairLog: true, MarkDirectory: nodeconfig.FormatMarkDirectory(local.GetGenesisDirectory(), request.Name)}
	err = local.RunWhileStopped(ctx, request.Name, func(dataDirectory string) error {
		return store.Use(dataDirectory, options, func(opened *store.Store) error {
			sample = ReadSample(opened, genesis, request.Sample.Height)
			return nil
		})
	})
	return sample, err
}

func findNodeConflict(_ context.Context, local *host.Local, request sampleRequest) (string, error) {
	genesis, genesisErr := local.ReadGenesis()
	dataDirectory, directoryErr := local.GetDataDirectory(request.Name)
	if err := errors.Join(genesisErr, directoryErr); err != nil {
		return "", err
	}
	for _, key := range request.Sample.UsedNonces {
		if int(key.Account) >= genesis.AccountCount {
			return fmt.Sprintf("the genesis has no account %d", key.Account), nil
		}
	}
	paths, err := snapshot.ListFiles(dataDirectory)
	for _, path := range paths {
		if _, encoded, err := snapshot.ReadFile(path); err == nil {
			if state, err := execution.DecodeState(genesis, encoded); err == nil {
				return request.Sample.FindConflict(state), nil
			}
		}
	}
	return "", err
}

// CompareDisks is Sample.FindConflict for the chain up to height of the stopped node earlierName, and the newest
// readable snapshot of laterName, which may be running.
func CompareDisks(ctx context.Context, earlierHost host.Host, earlierName string, height uint64, laterHost host.Host, laterName string) (conflict string, err error) {
	sample, err := ReadSampleTask.Call(ctx, earlierHost, sampleRequest{earlierName, Sample{Height: height}})
	if err != nil {
		return "", err
	}
	return FindConflictTask.Call(ctx, laterHost, sampleRequest{laterName, sample})
}
