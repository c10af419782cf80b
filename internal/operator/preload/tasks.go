package preload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// Head is what a node starts from: a snapshot, and the accepted blocks after it.
type Head struct {
	// Snapshot names the host's shared file that holds the encoded state.
	Snapshot host.File `json:"snapshot"`
	Tail     [][]byte  `json:"tail"`
}

// Staged is the result of Stage.
type Staged struct {
	Head Head `json:"head"`
	// IsResumed means that the chain is that of an interrupted command.
	IsResumed bool `json:"is_resumed"`
}

type installRequest struct {
	Head  Head             `json:"head"`
	Nodes []inventory.Node `json:"nodes"`
	// LinksHistory gives the archive nodes the history that this host has staged.
	LinksHistory bool `json:"links_history"`
	// LimitsBackfill keeps the other nodes from downloading the staged history.
	LimitsBackfill bool `json:"limits_backfill"`
}

var (
	installTask       = host.Task[installRequest, struct{}]{Name: "preload-install", Run: installHead}
	removeStagingTask = host.Task[struct{}, struct{}]{Name: "preload-remove-staging", Run: removeStaging}
)

// ListTasks returns the tasks that an agent must run for FillNetwork.
func ListTasks() []host.AnyTask {
	return []host.AnyTask{installTask, removeStagingTask}
}

// getStagingPath returns the directory that holds the chain until every node has it, so that an
// interrupted command leaves the nodes at the genesis. It is deleted with the network.
func getStagingPath(local *host.Local) string {
	return filepath.Join(local.GetGenesisDirectory(), "generate.tmp")
}

func removeStaging(_ context.Context, local *host.Local, _ struct{}) (struct{}, error) {
	return struct{}{}, statefile.RemoveTree(local.Environment.Files, getStagingPath(local))
}

// WriteFunc stores a chain in the empty store staged: its history, and its end by StoreHead.
type WriteFunc func(staged *store.Store, genesis *chain.Genesis) error

// Stage calls write, which needs about neededBytes of disk, unless an interrupted command has staged a chain.
func Stage(ctx context.Context, local *host.Local, sourceName string, neededBytes int64, write WriteFunc) (response Staged, err error) {
	staging := getStagingPath(local)
	// The node's lock also serializes this call with a canceled one that has not returned yet.
	err = local.RunWhileStopped(ctx, sourceName, func(disk host.StoppedDisk) error {
		height, _, err := disk.ReadHead()
		// Once a node has received the staged chain, the others must get the same one.
		switch response.IsResumed = height > 0; {
		case err != nil:
			return err
		case !response.IsResumed:
			if err := writeStaging(local, sourceName, neededBytes, write); err != nil {
				return errors.Join(err, statefile.RemoveTree(local.Environment.Files, staging))
			}
		case !statefile.Exists(staging):
			return fmt.Errorf("%s already holds a chain: run 'snownet up', or 'snownet down --delete' first", sourceName)
		}
		response.Head, err = shareStagedHead(ctx, local)
		return err
	})
	return response, err
}

func writeStaging(local *host.Local, sourceName string, neededBytes int64, write WriteFunc) error {
	staging := getStagingPath(local)
	genesis, err := local.ReadGenesis()
	config, configErr := local.ReadNodeConfig(sourceName)
	stores, storesErr := config.ReadStoreConfig()
	if err := errors.Join(err, configErr, storesErr, statefile.RemoveTree(local.Environment.Files, staging)); err != nil {
		return err
	}
	freeBytes, err := local.Environment.Files.GetFreeBytes(filepath.Dir(staging))
	if err != nil {
		return err
	}
	if neededBytes > freeBytes {
		return fmt.Errorf("the chain needs about %d MiB, and %s has %d MiB free", neededBytes>>20, filepath.Dir(staging), freeBytes>>20)
	}
	options := store.Options{
		Files: local.Environment.Files, Archive: true, RetentionBytes: config.RetentionBytes,
		Stores: stores, IsStaged: true,
	}
	return store.Use(staging, options, func(staged *store.Store) error { return write(staged, genesis) })
}

// shareStagedHead writes the staged snapshot to a shared file, which other hosts can copy.
func shareStagedHead(ctx context.Context, local *host.Local) (head Head, err error) {
	staging := getStagingPath(local)
	err = store.Use(staging, store.Options{Files: local.Environment.Files, Archive: true}, func(staged *store.Store) (err error) {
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
func (h Head) readSnapshot(ctx context.Context, holder host.Host) ([]byte, error) {
	contents, err := holder.ReadFile(ctx, h.Snapshot)
	if err != nil {
		return nil, fmt.Errorf("read the staged snapshot: %w", err)
	}
	encodedState, err := io.ReadAll(io.LimitReader(contents, snapshot.MaxBytes))
	return encodedState, errors.Join(err, contents.Close())
}

// decode checks that the last block of the tail carries the hash of encodedState.
func (h Head) decode(genesis *chain.Genesis, encodedState []byte) (snapshot.Manifest, []*chain.Block, error) {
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
	installHistory := host.StoppedDisk.LinkHistory // The staging directory is deleted afterwards, so one node can take its files.
	for _, node := range request.Nodes {
		err := local.RunWhileStopped(ctx, node.Name, func(disk host.StoppedDisk) error {
			switch height, id, err := disk.ReadHead(); {
			case err != nil:
				return err
			case height > 0 && id != manifest.BlockID && id != tail[len(tail)-1].ID:
				return fmt.Errorf("it holds another chain, which ends with block %d (%s)", height, id)
			}
			// Committing the tail twice is harmless: a replay skips heights that it has accepted.
			err := disk.UseNewStore(func(target *store.Store) error {
				return StoreHead(target, encodedState, tail)
			})
			if err == nil && node.Archive && request.LinksHistory {
				err = installHistory(disk, getStagingPath(local))
				installHistory = host.StoppedDisk.CopyHistory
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
