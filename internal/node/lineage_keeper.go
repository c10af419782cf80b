package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
)

// outsiderInterval is the pause between two checks of a peer outside the roster.
const outsiderInterval = 5 * time.Second

// memberIntervalPerPeer keeps the cost of reading the address book independent of its size.
const memberIntervalPerPeer = 10 * time.Millisecond

// openLineage reads the node's lineage.Record and lineage.Verdict, and replaces a retired key.
func (n *Node) openLineage(markDirectory string) (err error) {
	if n.epochs, err = lineage.Open(n.stateFiles, markDirectory, n.config.Name, n.config.GenesisHash); storage.IsDamage(err) {
		n.logger.Warn("ignoring the stored record of epochs and keys", "error", err)
	} else if err != nil { // The node would overwrite an intact record, and could then vote in an epoch that has ended.
		err, n.storage = errors.Join(fmt.Errorf("read the record of epochs and keys: %w", err), n.storage.Close()), nil
		return err
	}
	n.reportVerdict(lineage.ReadVerdict(n.config.DataDirectory))
	if key := n.storage.GetIdentity(); n.epochs.IsRetired(key) {
		n.health.reportOldDisk(key, fmt.Sprintf("its key %s was replaced in the roster by %s", key, n.epochs.GetRecord().MemberKey))
		if _, err := n.storage.Log.ReplaceIdentity(); err != nil {
			// On a full disk the caller opens the store again.
			err, n.storage = errors.Join(err, n.storage.Close()), nil
			return err
		}
	}
	return nil
}

// lineageKeeper keeps the node's lineage.Record up to date.
type lineageKeeper struct {
	key       chain.ValidatorID
	epochs    *lineage.File
	history   *history.History
	syncer    *statesync.Syncer
	listPeers func() []p2p.Peer
	timer     coarseTimer
	health    *healthMonitor
	logger    *slog.Logger
}

// recordMembership records the node's epoch and, once it serves as a member, its key. A failed write is
// repeated and does not stop the node, which may only have a full disk.
func (k *lineageKeeper) recordMembership(ctx context.Context) error {
	for hasFailed := false; k.timer.Sleep(ctx, superviseInterval); {
		report := k.health.getReport()
		err := k.epochs.RecordEpoch(report.head.Epoch, k.listEpochStarts())
		if report.servesReads && report.engine.Member {
			err = errors.Join(err, k.epochs.RecordMemberKey(k.key))
		}
		if err != nil && !hasFailed {
			k.logger.Warn("cannot record the node's epoch and key", "error", err)
		}
		hasFailed = err != nil
	}
	return nil
}

func (k *lineageKeeper) isMember(id chain.ValidatorID) (isMember bool) {
	if view := k.health.rules.Load(); view != nil {
		_, isMember = view.members.FindSlot(id)
	}
	return isMember
}

// recordMembers records the addresses of the roster while the node serves.
func (k *lineageKeeper) recordMembers(ctx context.Context) error {
	for peerCount := 0; k.timer.Sleep(ctx, 2*superviseInterval+time.Duration(peerCount)*memberIntervalPerPeer); {
		peers := k.listPeers()
		peerCount = len(peers)
		if members := slices.DeleteFunc(peers, func(peer p2p.Peer) bool { return !k.isMember(peer.ID) }); len(members) > 0 && k.health.getReport().servesReads {
			_ = k.epochs.RecordMembers(members) // The next round repeats a failed write.
		}
	}
	return nil
}

// watchOutsiders fails once a later epoch turns out to run beside the node's own. The engine would not
// notice, since it polls only its own roster.
func (k *lineageKeeper) watchOutsiders(ctx context.Context) (err error) {
	for err == nil && k.timer.Sleep(ctx, outsiderInterval) {
		err = k.syncer.CheckOutsider(ctx, k.health.getReport().head.Head, k.isMember)
	}
	return err
}

// listEpochStarts returns the starts that the state has recorded.
func (k *lineageKeeper) listEpochStarts() (starts lineage.Starts) {
	for _, start := range k.history.GetAccumulator().ListEpochStarts() {
		starts = append(starts, lineage.Start{Epoch: start.Epoch, Height: start.Height, BlockID: start.BlockID, ParentEpoch: start.Parent.Epoch})
	}
	return starts
}
