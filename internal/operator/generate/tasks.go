package generate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// bytesPerTransfer is a transfer, its outcome and its share of the index, rounded up.
const bytesPerTransfer = 97

// encodedHead is what a node starts from: a snapshot, and the accepted blocks after it.
type encodedHead struct {
	// Snapshot names the host's shared file that holds the encoded state.
	Snapshot host.File `json:"snapshot"`
	Tail     [][]byte  `json:"tail"`
}

type stageRequest struct {
	// SourceName is the node that gets the chain first.
	SourceName string  `json:"source_name"`
	Options    Options `json:"options"`
}

type stageResponse struct {
	Head encodedHead `json:"head"`
	// IsResumed means that the chain is that of an interrupted command.
	IsResumed bool `json:"is_resumed"`
}

type installRequest struct {
	Head  encodedHead      `json:"head"`
	Nodes []inventory.Node `json:"nodes"`
	// LinksHistory gives the archive nodes the history that this host has staged.
	LinksHistory bool `json:"links_history"`
	// LimitsBackfill keeps the other nodes from downloading the generated history.
	LimitsBackfill bool `json:"limits_backfill"`
}

var (
	stageTask         = host.InputTask[stageRequest, stageResponse]{Name: "generate-stage-v2", Run: stageOrResume}
	installTask       = host.Task[installRequest, struct{}]{Name: "generate-install", Run: installHead}
	removeStagingTask = host.Task[struct{}, struct{}]{Name: "generate-remove-staging", Run: removeStaging}
)

// ListTasks returns the tasks that an agent must run for CreateNetwork.
func ListTasks() []host.AnyTask {
	return []host.AnyTask{stageTask, installTask, removeStagingTask}
}

// getStagingPath returns the directory that holds the chain until every node has it, so that an
// interrupted generation leaves the nodes at the genesis. It is deleted with the network.
func getStagingPath(local *host.Local) string {
	return filepath.Join(local.GetGenesisDirectory(), "generate.tmp")
}

func removeStaging(_ context.Context, local *host.Local, _ struct{}) (struct{}, error) {
	return struct{}{}, os.RemoveAll(getStagingPath(local))
}

// stageOrResume builds the chain from a transfer stream, unless an interrupted command has done so.
func stageOrResume(ctx context.Context, local *host.Local, request stageRequest, transfers io.Reader) (response stageResponse, err error) {
	staging := getStagingPath(local)
	// The node's lock also serializes this call with a canceled one that has not returned yet.
	err = local.RunWhileStopped(ctx, request.SourceName, func(dataDirectory string) error {
		height, _, err := store.ReadHead(dataDirectory)
		// Once a node has received the staged chain, the others must get the same one.
		switch response.IsResumed = height > 0; {
		case err != nil:
			return err
		case !response.IsResumed:
			if err := stageChain(ctx, local, request, transfers); err != nil {
				return errors.Join(err, os.RemoveAll(staging))
			}
		case !statefile.Exists(staging):
			return fmt.Errorf("%s already holds a generated chain: run 'snownet up', or 'snownet down --delete' first", request.SourceName)
		}
		response.Head, err = shareStagedHead(ctx, local)
		return err
	})
	return response, err
}

func stageChain(ctx context.Context, local *host.Local, request stageRequest, transfers io.Reader) error {
	staging, options := getStagingPath(local), request.Options
	genesis, err := local.ReadGenesis()
	if err := errors.Join(err, options.Validate(), os.RemoveAll(staging)); err != nil {
		return err
	}
	accounts, err := local.ReadAccounts(genesis)
	if err != nil {
		return err
	}
	freeBytes, err := vfs.OS{}.GetFreeBytes(filepath.Dir(staging))
	if err != nil {
		return err
	}
	if neededBytes := options.TransferCount * bytesPerTransfer; neededBytes > freeBytes {
		return fmt.Errorf("%d transfers need about %d MiB, and %s has %d MiB free", options.TransferCount, neededBytes>>20, filepath.Dir(staging), freeBytes>>20)
	}
	return store.Use(staging, store.Options{Archive: true}, func(staged *store.Store) error {
		return WriteChain(ctx, staged, genesis, accounts, transfers, options)
	})
}

// shareStagedHead writes the staged snapshot to a shared file, which other hosts can copy.
func shareStagedHead(ctx context.Context, local *host.Local) (head encodedHead, err error) {
	staging := getStagingPath(local)
	err = store.Use(staging, store.Options{Archive: true}, func(staged *store.Store) (err error) {
		replayErr := staged.Log.Replay(func(record chain.Record) error {
			if record.Kind == chain.BlockRecord {
				head.Tail = append(head.Tail, record.Block.Bytes())
			}
			return nil
		})
		manifests := staged.Snapshots.List()
		if replayErr != nil || len(head.Tail) == 0 || len(manifests) == 0 {
			return errors.Join(replayErr, fmt.Errorf("%s holds no complete chain", staging))
		}
		encodedState, err := staged.Snapshots.Read(manifests[0].Height)
		if err != nil {
			return err
		}
		head.Snapshot = host.File{Kind: host.SnapshotFile, Hash: chain.ComputeHash(encodedState)}
		return local.WriteFile(ctx, head.Snapshot, bytes.NewReader(encodedState))
	})
	return head, err
}

// readSnapshot returns the encoded state from holder.
func (h encodedHead) readSnapshot(ctx context.Context, holder host.Host) ([]byte, error) {
	contents, err := holder.ReadFile(ctx, h.Snapshot)
	if err != nil {
		return nil, fmt.Errorf("read the generated snapshot: %w", err)
	}
	encodedState, err := io.ReadAll(io.LimitReader(contents, snapshot.MaxBytes))
	return encodedState, errors.Join(err, contents.Close())
}

// decode checks that the last block of the tail carries the hash of encodedState.
func (h encodedHead) decode(genesis *chain.Genesis, encodedState []byte) (snapshot.Manifest, []*chain.Block, error) {
	tail, err := chain.DecodeBlocks(h.Tail)
	if err != nil || len(tail) == 0 {
		return snapshot.Manifest{}, nil, errors.Join(errors.New("the snapshot must be followed by valid blocks"), err)
	}
	state, err := execution.DecodeCommittedState(genesis, encodedState, &tail[len(tail)-1].Header)
	if err != nil {
		return snapshot.Manifest{}, nil, err
	}
	return snapshot.NewManifest(state.Height, state.BlockID, encodedState), tail, nil
}

// installHead can be repeated. It refuses a node that has another chain.
func installHead(ctx context.Context, local *host.Local, request installRequest) (struct{}, error) {
	encodedState, err := request.Head.readSnapshot(ctx, local)
	if err != nil {
		return struct{}{}, err
	}
	genesis, err := local.ReadGenesis()
	if err != nil {
		return struct{}{}, err
	}
	manifest, tail, err := request.Head.decode(genesis, encodedState)
	if err != nil {
		return struct{}{}, err
	}
	installHistory := history.Link // The staging directory is deleted afterwards, so one node can take its files.
	for _, node := range request.Nodes {
		err := local.RunWhileStopped(ctx, node.Name, func(dataDirectory string) error {
			switch height, id, err := store.ReadHead(dataDirectory); {
			case err != nil:
				return err
			case height > 0 && id != manifest.BlockID && id != tail[len(tail)-1].ID:
				return fmt.Errorf("it holds another chain, which ends with block %d (%s)", height, id)
			}
			// Committing the tail twice is harmless: a replay skips heights that it has accepted.
			err := store.Use(dataDirectory, store.Options{Archive: true}, func(target *store.Store) error {
				return storeHead(target, manifest, encodedState, tail)
			})
			if err == nil && node.Archive && request.LinksHistory {
				err = installHistory(getStagingPath(local), dataDirectory)
				installHistory = history.Copy
			}
			return err
		})
		if err == nil && request.LimitsBackfill {
			err = local.SetMinBackfillHeight(ctx, node.Name, manifest.Height+1)
		}
		if err != nil {
			return struct{}{}, fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	return struct{}{}, nil
}
