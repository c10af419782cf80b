package observe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/snapshot"
)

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
	// SnapshotStep tells scheduled snapshots from checkpoints, whose hash no block carries.
	SnapshotStep uint64 `json:"snapshot_step"`
	// The response has ChunkCount chunks from FirstChunk on, or all if ChunkCount is 0.
	FirstChunk int `json:"first_chunk"`
	ChunkCount int `json:"chunk_count"`
}

// snapshotResponse has no State if the node has no committed snapshot.
type snapshotResponse struct {
	AcceptedHeight uint64 `json:"accepted_height"`
	State          []byte `json:"state"`
	// HasMore says that further chunks follow State.
	HasMore bool `json:"has_more"`
}

// SnapshotTask reads a node's newest snapshot whose hash an accepted block carries.
var SnapshotTask = host.Task[snapshotRequest, snapshotResponse]{Name: "read-snapshot", Run: readCommittedSnapshot}

func readCommittedSnapshot(_ context.Context, local *host.Local, request snapshotRequest) (response snapshotResponse, err error) {
	disk, err := local.InspectDisk(request.Name)
	if err != nil {
		return response, err
	}
	if response.AcceptedHeight = request.AcceptedHeight; response.AcceptedHeight == 0 {
		if response.AcceptedHeight, _, err = disk.ReadHead(); err != nil {
			return response, err
		}
	}
	paths, err := disk.ListSnapshotFiles()
	for _, path := range paths {
		manifest, readErr := snapshot.ReadFileManifest(vfs.OS{}, path)
		if readErr == nil && manifest.Height%max(request.SnapshotStep, 1) == 0 && manifest.Height+request.SnapshotDelay <= response.AcceptedHeight {
			chunkCount := cmp.Or(request.ChunkCount, len(manifest.ChunkHashes))
			if response.State, readErr = snapshot.ReadFileChunks(path, request.FirstChunk, chunkCount); readErr == nil {
				response.HasMore = request.FirstChunk+chunkCount < len(manifest.ChunkHashes)
				return response, nil
			}
		}
		err = errors.Join(err, readErr)
	}
	return response, err
}

// SaveSnapshot writes the result of FetchCommittedState to a portable file, for AddOptions.SnapshotFile.
func (o *Observer) SaveSnapshot(ctx context.Context, path string) (*SavedSnapshot, error) {
	nodeName, state, err := o.FetchCommittedState(ctx)
	if err != nil {
		return nil, err
	}
	return writeSnapshot(path, nodeName, state)
}

// FetchCommittedState returns the name of a node, and its newest snapshot that the chain has committed to.
// Before the first one that is the genesis state. The nodes may be running or stopped. A node's
// snapshot is used only if it has the hash that the chain carries.
func (o *Observer) FetchCommittedState(ctx context.Context) (string, *execution.State, error) {
	genesis, err := o.GetGenesis()
	if err != nil {
		return "", nil, err
	}
	return o.fetchCommittedState(ctx, genesis, time.Now().Add(time.Duration(genesis.AccountCount)*writeTimePerAccount))
}

// fetchCommittedState waits until writeDeadline for running nodes that have none, since they may be writing their first.
func (o *Observer) fetchCommittedState(ctx context.Context, genesis *chain.Genesis, writeDeadline time.Time) (string, *execution.State, error) {
	current, err := o.GetInventory(ctx)
	if err != nil {
		return "", nil, err
	}
	sources, unread := o.listChainSources(ctx, current)
	if len(sources) == 0 {
		return "", nil, errors.Join(errors.New("no node has a readable snapshot"), unread)
	}
	parameters, headHeight, step := genesis.Parameters, o.readCurrentHeight(ctx, sources[0]), genesis.Parameters.GetSnapshotStep()
	var failures []error
	// A node skips a snapshot for which its disk has no space, and may still be writing the newest.
	for height := (headHeight - min(headHeight, parameters.SnapshotDelay())) / step * step; height > 0 && len(failures) <= maxSkippedSnapshots; height -= step {
		nodeName, state, err := o.fetchSnapshotAt(ctx, genesis, sources, height)
		if errors.Is(err, errSnapshotNotDue) {
			continue
		} else if err != nil {
			failures = append(failures, err)
			continue
		}
		if unread != nil {
			o.ReportProgress("nodes that cannot be read may have a newer snapshot: %v", unread)
		}
		if len(failures) > 0 {
			o.ReportProgress("saving an earlier snapshot: %v", failures[0])
		}
		return nodeName, state, nil
	}
	isRunning := slices.ContainsFunc(sources, func(source inventory.NodeStatus) bool { return source.Detail != nil })
	if len(failures) > 0 && isRunning && time.Now().Add(snapshotPollInterval).Before(writeDeadline) && clock.Sleep(ctx, snapshotPollInterval) {
		return o.fetchCommittedState(ctx, genesis, writeDeadline)
	} else if len(failures) > 0 {
		return "", nil, errors.Join(failures[0], unread)
	} else if unread != nil {
		return "", nil, fmt.Errorf("no node that can be read has a committed snapshot, but the others may: %w", unread)
	}
	state, err := o.NewGenesisState(ctx, genesis)
	return sources[0].Name, state, err
}

// readCurrentHeight returns the accepted height of source. While the inventory waited for a silent host, the nodes may have
// deleted every snapshot up to the height that it lists.
func (o *Observer) readCurrentHeight(ctx context.Context, source inventory.NodeStatus) uint64 {
	if plan.FollowsQuorum(source) {
		ctx, cancel := context.WithTimeout(ctx, QueryTimeout)
		defer cancel()
		if status, err := o.NewNodeClient(source.APIURL).GetStatus(ctx); err == nil {
			return max(status.AcceptedHeight, source.AcceptedHeight)
		}
	}
	return source.AcceptedHeight
}

// NewGenesisState returns the state at height 0.
func (o *Observer) NewGenesisState(ctx context.Context, genesis *chain.Genesis) (state *execution.State, err error) {
	err = o.Local.UseAccounts(ctx, genesis, func(accounts chain.Accounts) error {
		state = execution.NewState(genesis, accounts)
		return nil
	})
	return state, err
}

const (
	// chunksPerRequest bounds the memory that an agent takes for a response, at about 30 MB.
	chunksPerRequest = 8
	// A running node takes up to writeTimePerAccount to store a snapshot, at 16 bytes an account and its paced rate.
	writeTimePerAccount  = 2 * time.Microsecond
	snapshotPollInterval = 500 * time.Millisecond
)

// maxSkippedSnapshots bounds the earlier snapshots that SaveSnapshot tries.
const maxSkippedSnapshots = 3

var errSnapshotNotDue = errors.New("the chain has no snapshot at that height")

// fetchSnapshotAt returns the snapshot at height from the first of sources whose state the chain carries.
func (o *Observer) fetchSnapshotAt(ctx context.Context, genesis *chain.Genesis, sources []inventory.NodeStatus, height uint64) (string, *execution.State, error) {
	carrier, err := o.findHeader(ctx, sources, height+genesis.Parameters.SnapshotDelay())
	if err != nil {
		return "", nil, fmt.Errorf("read the block that carries the hash of snapshot %d: %w", height, err)
	} else if carrier.SnapshotHash.IsZero() {
		return "", nil, errSnapshotNotDue
	}
	failures := map[string]error{}
	for _, source := range sources {
		state, err := o.fetchSnapshot(ctx, genesis, source, &carrier)
		if err == nil {
			return source.Name, state, nil
		}
		failures[source.Name] = err
	}
	return "", nil, fmt.Errorf("no node has the snapshot at height %d that the chain has committed to: %w", height, errors.Join(plan.GroupFailures("", failures)...))
}

func writeSnapshot(path, nodeName string, state *execution.State) (*SavedSnapshot, error) {
	encoded := state.Encode()
	targetPath, err := resolveOutputPath(path)
	if err != nil {
		return nil, err
	}
	if err := snapshot.WriteFile(targetPath, snapshot.NewManifest(state.Height, state.BlockID, encoded), encoded); err != nil {
		return nil, err
	}
	return &SavedSnapshot{path, nodeName, state.Height, state.BlockID, state.ComputeCommitment(chain.Rules2), len(encoded)}, nil
}

// resolveOutputPath follows a symbolic link at path, which an atomic write would replace. It refuses all but regular files.
func resolveOutputPath(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		return path, nil
	}
	if info, err := os.Stat(path); err != nil {
		return "", err
	} else if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	return filepath.EvalSymlinks(path)
}

// fetchSnapshot returns the state of source that carrier commits to.
func (o *Observer) fetchSnapshot(ctx context.Context, genesis *chain.Genesis, source inventory.NodeStatus, carrier *chain.Header) (*execution.State, error) {
	target, err := o.ConnectHost(source.Host)
	if err != nil {
		return nil, err
	}
	request := snapshotRequest{source.Name, carrier.Height, genesis.Parameters.SnapshotDelay(), genesis.Parameters.GetSnapshotStep(), 0, chunksPerRequest}
	var encoded []byte
	for hasMore := true; hasMore; request.FirstChunk += chunksPerRequest {
		response, err := SnapshotTask.Call(ctx, target, request)
		if err != nil || response.State == nil {
			return nil, cmp.Or(err, errors.New("it stores no committed snapshot"))
		}
		encoded, hasMore = append(encoded, response.State...), response.HasMore
	}
	return execution.DecodeCommittedState(genesis, encoded, carrier)
}
