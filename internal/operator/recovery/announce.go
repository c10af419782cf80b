package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// announcement tells a stopped node that an epoch is about to begin.
type announcement struct {
	Name  string        `json:"name"`
	Start lineage.Start `json:"start"`
	// EarlierStarts are those that the other nodes know.
	EarlierStarts lineage.Starts `json:"earlier_starts"`
	// HeadID, for a survivor, is the head that the Plan assumes.
	HeadID chain.Hash `json:"head_id,omitzero"`
}

var announceTask = host.Task[announcement, struct{}]{Name: "recovery-announce", Run: func(ctx context.Context, local *host.Local, request announcement) (struct{}, error) {
	recordEpoch := func() error {
		epochs, err := local.OpenLineage(request.Name)
		if err != nil {
			return err
		}
		return recordAnnouncement(epochs, request)
	}
	if request.HeadID.IsZero() { // The record is outside the data directory.
		return struct{}{}, local.RunWithoutData(ctx, request.Name, recordEpoch)
	}
	return struct{}{}, local.RunWhileStopped(ctx, request.Name, func(stopped host.StoppedDisk) error {
		if err := useNodeDisk(stoppedNode{local, stopped, request.Name}, func(disk *Disk) error { return disk.checkHead(request.HeadID) }); err != nil {
			return err
		}
		return recordEpoch()
	})
}}

func (d *Disk) checkHead(expectedID chain.Hash) error {
	if height, id := d.getHead(); id != expectedID {
		return fmt.Errorf("its chain has changed since it was read, and now ends at height %d", height)
	}
	return nil
}

// recordAnnouncement accepts one announcement for each epoch, so two recoveries that share a survivor
// cannot both begin it.
func recordAnnouncement(epochs *lineage.File, request announcement) error {
	if err := checkEpochIsLatest(epochs, request.Start.Epoch-1); err != nil {
		return err
	}
	return epochs.RecordEpoch(request.Start.Epoch, lineage.Starts{request.Start}.Merge(request.EarlierStarts))
}

func checkEpochIsLatest(epochs *lineage.File, epoch uint32) error {
	if announced := epochs.GetRecord().Epoch; announced > epoch {
		return fmt.Errorf("another recovery has begun epoch %d", announced)
	}
	return nil
}

// announceEpoch ends the old epoch on every node that can be reached, before any disk gets the new one.
func (r *recoverer) announceEpoch(ctx context.Context, reachable []inventory.NodeStatus) error {
	plan := r.report.Plan
	var earlierStarts lineage.Starts
	for _, node := range r.nodes {
		earlierStarts = earlierStarts.Merge(node.Starts)
	}
	announce := func(name string, headID chain.Hash) error {
		if _, err := announceTask.Call(ctx, r.disks.hosts[name], announcement{name, plan.start, earlierStarts, headID}); err != nil {
			return fmt.Errorf("announce epoch %d to %s: %w", plan.Epoch, name, err)
		}
		return nil
	}
	err := errors.Join(runForEach(r.nodes, func(_ int, node Node) error {
		if !slices.Contains(plan.Survivors, node.Name) {
			return nil
		}
		return announce(node.Name, node.BlockID)
	})...)
	if err != nil {
		return err
	}
	// The others also hear of the epoch from their peers, so broken disks among them matter only if they can form a quorum.
	others := slices.DeleteFunc(inventory.ListNames(reachable), func(name string) bool { return slices.Contains(plan.Survivors, name) })
	for index, err := range runForEach(others, func(_ int, name string) error { return announce(name, chain.Hash{}) }) {
		if err != nil {
			r.network.ReportProgress("%v", err)
			r.unrecordedNames = append(r.unrecordedNames, others[index])
		}
	}
	return r.guard.checkDestroyedCannotVote(plan, r.unrecordedNames)
}
