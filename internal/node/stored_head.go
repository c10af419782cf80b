package node

import (
	"context"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
)

// readStoredHead returns the highest accepted block of the log and of the snapshots that this release can
// decode. It needs no engine, and ignores the history, which may be of another branch.
func (l *stateLoader) readStoredHead() (statesync.Head, error) {
	head, logged := statesync.Head{BlockID: l.states.Genesis.Hash}, map[chain.Hash]statesync.Head{}
	err := l.storage.Log.Replay(func(record chain.Record) error {
		if record.Kind == chain.BlockRecord {
			logged[record.BlockID] = statesync.Head{Height: record.Height, BlockID: record.BlockID, Epoch: record.Block.Epoch}
		} else if block := logged[record.BlockID]; record.Kind == chain.AcceptRecord && block.Height > head.Height {
			head = block
		}
		return nil
	})
	if height, id := l.storage.Snapshots.GetNewestBlock(); height > 0 && height >= head.Height && id != head.BlockID {
		if summary, err := l.states.SummarizeSnapshot(height); err == nil {
			head = summary.Ancestry.GetHead()
		}
	}
	return head, err
}

// downloadSnapshot replaces the node's state only by that of a chain which is not proven to lack its head.
func (l *stateLoader) downloadSnapshot(ctx context.Context, minHeight uint64) error {
	head, err := l.readStoredHead()
	if err != nil {
		return err
	}
	return l.syncer.DownloadSnapshot(ctx, minHeight, head)
}
