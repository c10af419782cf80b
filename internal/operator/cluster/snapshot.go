package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/execution"
)

// maxSnapshotSources is the number of nodes that SaveSnapshot tries before it fails.
const maxSnapshotSources = 5

// SavedSnapshot describes the file that SaveSnapshot wrote.
type SavedSnapshot struct {
	File string `json:"file"`
	Node string `json:"node"`
	// Height is 0 for the genesis state.
	Height  uint64     `json:"height"`
	BlockID chain.Hash `json:"block_id"`
	Hash    chain.Hash `json:"hash"`
	Bytes   int        `json:"bytes"`
}

type snapshotRequest struct {
	Name string `json:"name"`
	// AcceptedHeight is 0 for a node that does not report it. It is then read from the disk.
	AcceptedHeight uint64 `json:"accepted_height"`
	SnapshotDelay  uint64 `json:"snapshot_delay"`
	// SnapshotInterval tells scheduled snapshots from checkpoints, whose hash no block carries.
	SnapshotInterval uint64 `json:"snapshot_interval"`
}

// snapshotResponse has no State if the node has no committed snapshot.
type snapshotResponse struct {
	AcceptedHeight uint64 `json:"accepted_height"`
	State          []byte `json:"state"`
}

// SnapshotTask reads a node's newest snapshot whose hash an accepted block carries.
var SnapshotTask = host.Task[snapshotRequest, snapshotResponse]{Name: "read-snapshot", Run: readCommittedSnapshot}

func readCommittedSnapshot(_ context.Context, local *host.Local, request snapshotRequest) (response snapshotResponse, err error) {
	dataDirectory, err := local.GetDataDirectory(request.Name)
	if err != nil {
		return response, err
	}
	if response.AcceptedHeight = request.AcceptedHeight; response.AcceptedHeight == 0 {
		if response.AcceptedHeight, _, err = store.ReadHead(dataDirectory); err != nil {
			return response, err
		}
	}
	paths, err := store.ListSnapshotFiles(dataDirectory)
	for _, path := range paths {
		manifest, state, readErr := store.ReadSnapshotFile(path)
		if readErr == nil && manifest.Height%max(request.SnapshotInterval, 1) == 0 && manifest.Height+request.SnapshotDelay <= response.AcceptedHeight {
			response.State = state
			return response, nil
		}
		err = errors.Join(err, readErr)
	}
	return response, err
}

// SaveSnapshot writes the newest snapshot that the chain has committed to into a portable file, for
// AddOptions.SnapshotFile. Before the first one that is the genesis state. The nodes may be running
// or stopped.
func (n *Network) SaveSnapshot(ctx context.Context, path string) (*SavedSnapshot, error) {
	genesis, err := n.GetGenesis()
	if err != nil {
		return nil, err
	}
	report, err := n.GetStatus(ctx, Selector{})
	if err != nil {
		return nil, err
	}
	sources := filterSlice(report.Nodes, func(status NodeStatus) bool {
		return status.State == inventory.Active && !status.HostUnreachable && !status.Unmanaged && status.Health != client.HealthDiverged
	})
	slices.SortStableFunc(sources, func(a, b NodeStatus) int { return cmp.Compare(b.AcceptedHeight, a.AcceptedHeight) })
	failures := []error{errors.New("no node has a readable snapshot")}
	for _, source := range sources[:min(len(sources), maxSnapshotSources)] {
		state, err := n.fetchSnapshot(ctx, genesis, source)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", source.Name, err))
			continue
		}
		encoded := state.Encode()
		manifest := store.NewManifest(state.Height, state.BlockID, encoded)
		if err := store.WriteSnapshotFile(path, manifest, encoded); err != nil {
			return nil, err
		}
		return &SavedSnapshot{path, source.Name, state.Height, state.BlockID, state.ComputeCommitment(chain.Rules2), len(encoded)}, nil
	}
	return nil, errors.Join(failures...)
}

func (n *Network) fetchSnapshot(ctx context.Context, genesis *chain.Genesis, source NodeStatus) (*execution.State, error) {
	target, err := n.ConnectHost(source.Host)
	if err != nil {
		return nil, err
	}
	parameters := genesis.Parameters
	response, err := SnapshotTask.Call(ctx, target, snapshotRequest{source.Name, source.AcceptedHeight, parameters.SnapshotDelay(), parameters.SnapshotInterval})
	switch {
	case err != nil:
		return nil, err
	case response.State != nil:
		return execution.DecodeState(genesis, response.State)
	case response.AcceptedHeight >= parameters.SnapshotInterval+parameters.SnapshotDelay():
		return nil, fmt.Errorf("it has accepted height %d, but stores no committed snapshot", response.AcceptedHeight)
	}
	accounts, err := n.GetAccounts()
	if err != nil {
		return nil, err
	}
	return execution.NewState(genesis, accounts), nil
}
