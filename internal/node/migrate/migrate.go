// Package migrate converts a data directory of release 1, 2 or 3. It keeps the key, the high-water
// mark, the votes, the locks and the block IDs. It derives no chain state, because disks differ: the
// chain itself switches its format with an ordinary block.
//
// Run has four steps, and can be repeated after a crash in any of them:
//
//  1. Check replays the data without writing.
//  2. log/identity gets frame version 2, which those releases refuse.
//  3. The directory is labeled, a log with an unproven end is marked unverified, and release 1's outcomes are proven.
//  4. log/identity records the completion. The store refuses the directory until then.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
	"rowena.example/snownet/internal/storage/wal"
)

// Directory is the data directory of one stopped node.
type Directory struct {
	Files    vfs.FileSystem
	Path     string
	NodeName string
	Genesis  *chain.Genesis
	Accounts chain.Accounts
	// IsArchive says that the node is configured as an archive node.
	IsArchive bool
}

// Report describes a finished migration.
type Report struct {
	// IsLogUnverified says that the node votes only once its peers have shown that its log lacks no vote.
	IsLogUnverified bool `json:"is_log_unverified"`
	// UnprovenRanges are the heights of version-1 blocks whose stored outcomes this directory cannot prove.
	// It omits the newest blocks, which the first version-2 block will prove.
	UnprovenRanges []interval.Range `json:"unproven_ranges,omitempty"`
}

// ListWarnings returns the messages for an operator. r may be nil.
func (r *Report) ListWarnings() (warnings []string) {
	if r != nil && r.IsLogUnverified {
		warnings = append(warnings, "its log was not closed, so it votes once all members have answered, or enough whose logs are complete")
	}
	if r != nil && len(r.UnprovenRanges) > 0 {
		warnings = append(warnings, formatUnprovenWarning(r.UnprovenRanges))
	}
	return warnings
}

// formatUnprovenWarning describes a nonempty Report.UnprovenRanges.
func formatUnprovenWarning(unproven []interval.Range) string {
	return fmt.Sprintf("the outcomes that release 1 stored at heights %d to %d cannot be proven from this disk (such ranges in all: %d); "+
		"unless a peer has proven them, reads get 503 until you run 'snownet discard %[1]d-%[2]d'", unproven[0].First, unproven[0].Last, len(unproven))
}

// Run migrates a directory for which store.NeedsMigration. markDirectory is that of its node.
func (d Directory) Run(ctx context.Context, markDirectory string) (report Report, err error) {
	log := wal.NewClosedLog(d.Files, d.Path)
	var hasKey bool
	err = d.runLocked(func() error {
		stage, err := log.ReadStage()
		if err == nil {
			err = d.Check(ctx)
		}
		if hasKey = stage != wal.StageUnknown; err == nil && hasKey {
			report.IsLogUnverified, err = markLog(log, markDirectory)
		}
		if err != nil {
			return err
		}
		return d.writeLabels()
	})
	if err == nil {
		err = store.Use(d.Path, store.Options{Files: d.Files, Archive: true, OmitsLog: true}, func(opened *store.Store) (err error) {
			states := storedstate.Reader{Genesis: d.Genesis, Accounts: d.Accounts, Store: opened}
			prover := Prover{states, opened.History, d.Genesis.Parameters.Depth, func() {}}
			if report.UnprovenRanges, err = prover.ProveOutcomes(ctx); err != nil || !hasKey {
				return err
			}
			return log.WriteStage(wal.StageCurrent)
		})
	}
	if err != nil {
		return Report{}, fmt.Errorf("migrate %s: %w", d.Path, err)
	}
	return report, nil
}

func (d Directory) runLocked(run func() error) error {
	lock, err := d.Files.Lock(filepath.Join(d.Path, storage.LockFileName))
	if err != nil {
		return err
	}
	return errors.Join(run(), lock.Close())
}

// markLog writes the marker that earlier releases refuse, and marks the log unverified unless its end is proven.
func markLog(log wal.ClosedLog, markDirectory string) (isUnverified bool, err error) {
	if err := log.WriteStage(wal.StageMigrating); err != nil {
		return false, err
	}
	if isProven, err := log.IsEndProven(); err != nil || isProven {
		return false, err
	}
	return true, log.MarkUnverified(markDirectory)
}

// writeLabels keeps the labels of an interrupted run only if they are complete, since a host may have recorded those.
func (d Directory) writeLabels() error {
	expected, observed := label.Label{GenesisHash: d.Genesis.Hash, NodeName: d.NodeName}, label.Observe(d.Files, d.Path)
	if observed[0].Label != nil {
		return label.Classify(expected, observed).Err()
	}
	return label.Format(d.Files, d.Path, label.New(d.Genesis.Hash, d.NodeName))
}
