package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/wal"
)

// Check executes the log's accepted and undecided blocks on the newest snapshot, and writes nothing. The error is an
// *execution.UnknownRulesError if this release could not continue that chain, and a *label.UnavailableError if a part
// of the directory may be unmounted. Damage is no error, because the node repairs it from its peers.
func (d Directory) Check(ctx context.Context) error {
	observed := label.Observe(d.Files, d.Path)
	if err := label.CheckAdoptable(label.Label{GenesisHash: d.Genesis.Hash, NodeName: d.NodeName}, observed); err != nil {
		return err
	}
	state, err := d.loadNewestState()
	if err != nil {
		return err
	}
	replay := logReplay{state: state, snapshotHeight: state.Height, genesisHash: d.Genesis.Hash, results: map[chain.Hash]*execution.Result{}, err: state.CheckNextRules()}
	err = wal.NewClosedLog(d.Files, d.Path).ScanRecords(func(record chain.Record) {
		if replay.err = cmp.Or(replay.err, ctx.Err()); replay.err == nil {
			replay.err = replay.applyRecord(record)
		}
	})
	if err != nil && !storage.IsDamage(err) {
		return err
	}
	_, peerFileErr := d.Files.GetFileID(filepath.Join(d.Path, nodeconfig.PeerFileName))
	replay.mayHaveHistory = replay.mayHaveHistory || d.IsArchive || !errors.Is(peerFileErr, fs.ErrNotExist)
	return cmp.Or(replay.err, replay.checkPartsArePresent(observed, d.Genesis.Parameters))
}

// loadNewestState returns the state of the newest snapshot that decodes, or else that of the genesis.
func (d Directory) loadNewestState() (*execution.State, error) {
	for encoded := range snapshot.ReadIntactStates(d.Files, d.Path) {
		if state, err := execution.DecodeState(d.Genesis, encoded); err == nil || errors.Is(err, execution.ErrOtherNetwork) {
			return state, err
		}
	}
	return execution.NewState(d.Genesis, d.Accounts), nil
}

// logReplay executes the blocks of a log that extend state.
type logReplay struct {
	state       *execution.State
	genesisHash chain.Hash
	// results holds the undecided blocks, by ID.
	results        map[chain.Hash]*execution.Result
	acceptedHeight uint64
	snapshotHeight uint64
	// mayHaveHistory is false for a node that has never run and is no archive node. 'generate' gives it
	// a snapshot, a log of the blocks above that, and no history.
	mayHaveHistory bool
	err            error
}

func (r *logReplay) applyRecord(record chain.Record) error {
	switch block := record.Block; record.Kind {
	case chain.BlockRecord:
		if block.Height == 1 && block.Parent != r.genesisHash {
			return fmt.Errorf("the log belongs to another network (genesis %.16s): move the directory away", block.Parent)
		} else if highest := r.state.GetHighestRules(); block.Rules > highest {
			return &execution.UnknownRulesError{Height: block.Height, Rules: block.Rules, Highest: highest}
		}
		// A block below the snapshot, or one that a faulty release has logged, does not execute.
		if result, err := r.state.Execute(r.results[block.Parent], block); err == nil {
			r.results[block.ID] = result
			return r.state.CheckRules(block.Height+1, result.Schedule.InForce)
		}
	case chain.AcceptRecord:
		if result := r.results[record.BlockID]; result != nil && result.Parent == r.state.BlockID {
			r.state.Commit(result)
		}
		delete(r.results, record.BlockID)
		r.acceptedHeight = max(r.acceptedHeight, record.Height)
		r.mayHaveHistory = r.mayHaveHistory || record.Height <= r.snapshotHeight
	case chain.VoteRecord, chain.LockRecord:
		r.mayHaveHistory = true
	}
	return nil
}

// checkPartsArePresent fails if a subdirectory is empty, unless the log recomputes everything that an unmounted disk could hold there.
func (r *logReplay) checkPartsArePresent(observed label.Observation, parameters chain.Parameters) error {
	acceptedHeight := max(r.acceptedHeight, r.snapshotHeight)
	// A log that has replaced a quarantined one may end below the history.
	isLogComplete := r.state.Height >= acceptedHeight && !observed[0].HasFiles
	expectsFiles := map[string]bool{
		storage.LogDirectoryName: true,
		// A crash may precede the first write of the history, and that of the first snapshot.
		storage.HistoryDirectoryName:  r.mayHaveHistory && (acceptedHeight > parameters.Depth || !isLogComplete),
		storage.SnapshotDirectoryName: acceptedHeight >= 2*parameters.SnapshotInterval || r.state.Height < acceptedHeight,
	}
	for _, part := range observed[1:] {
		if !part.HasFiles && part.Label == nil && expectsFiles[filepath.Base(part.Path)] {
			return label.Classify(label.Label{}, label.Observation{part}).Err()
		}
	}
	return nil
}
