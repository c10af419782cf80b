package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// maxExportBytes bounds the blocks of one Export.
const maxExportBytes = 32 << 20

// Export is one part of a disk's history and snapshots.
type Export struct {
	// History is the input of store.DecodeBlocks.
	History []byte `json:"history"`
	// IDLists are those of the spans that end in this part. They prove the blocks below a gap.
	IDLists []spanIDs `json:"id_lists"`
	// Manifest is nil unless Snapshot follows those blocks.
	Manifest *snapshot.Manifest `json:"manifest"`
	Snapshot []byte             `json:"snapshot"`
	// NextHeight is where the next part begins. It is 0 in the empty part above the newest snapshot.
	NextHeight uint64 `json:"next_height"`
}

type spanIDs struct {
	Span ancestry.Span   `json:"span"`
	IDs  ancestry.IDList `json:"ids"`
}

// ExportPart returns the part of the disk that begins at fromHeight. It skips each block that is damaged, or no proven ancestor of head.
func (d *Disk) ExportPart(head ancestry.Head, fromHeight uint64) (part Export, err error) {
	own, source := d.openChain(head), d.store
	manifests := slices.DeleteFunc(source.Snapshots.List(), func(manifest snapshot.Manifest) bool { return manifest.Height < fromHeight })
	if len(manifests) == 0 {
		return Export{}, nil
	}
	manifest := manifests[len(manifests)-1]
	for part.NextHeight = fromHeight; part.NextHeight <= manifest.Height; part.NextHeight++ {
		if len(part.History) >= maxExportBytes {
			return part, nil
		}
		if span := own.GetSpan(part.NextHeight); span.Last == part.NextHeight && own.FindIDList(span) != nil {
			part.IDLists = append(part.IDLists, spanIDs{span, own.FindIDList(span)})
		}
		_, storedID, _ := source.History.ReadHeader(part.NextHeight) // After an error the ID is zero.
		if own.checkBlock(part.NextHeight, storedID) != ancestry.Ancestor {
			continue
		}
		encoded, err := source.History.ReadEncoded(nil, part.NextHeight, part.NextHeight, 0)
		if err != nil && !isMissing(err) {
			return Export{}, err
		}
		part.History = append(part.History, encoded...)
	}
	part.Manifest = &manifest
	part.Snapshot, err = source.Snapshots.Read(manifest.Height)
	return part, err
}

func importPart(target *store.Store, part Export) error {
	for _, list := range part.IDLists {
		if err := target.History.StoreIDList(list.Span, list.IDs); err != nil {
			return err
		}
	}
	blocks, err := history.DecodeBlocks(part.History)
	for index := 0; err == nil && index < len(blocks); index++ {
		err = target.History.Append(blocks[index])
	}
	if err != nil || part.Manifest == nil {
		return err
	}
	return target.SaveSnapshot(*part.Manifest, part.Snapshot)
}

// ListBlocks returns the encodings of up to maxSurvivorLag consecutive proven ancestors of head, from fromHeight on.
func (d *Disk) ListBlocks(head ancestry.Head, fromHeight uint64) (encodings [][]byte, err error) {
	own := d.openChain(head)
	for height := fromHeight; height < fromHeight+maxSurvivorLag; height++ {
		block, err := d.readAccepted(height)
		if block == nil || own.checkBlock(height, block.ID) != ancestry.Ancestor {
			return encodings, err
		}
		encodings = append(encodings, block.Bytes())
	}
	return encodings, nil
}

// errNoTarget means that only drained nodes or copies hold the kept branch.
var errNoTarget = errors.New("no active node's disk is empty or on the kept branch; empty one with 'snownet fault wipe', and run 'snownet recover' again")

// findSource returns the one of nodes that is stopped and has the most of b.
func (b *Branch) findSource(nodes []Node) (Node, error) {
	if nodes = b.filterNodes(nodes); len(nodes) == 0 {
		return Node{}, errNoTarget
	}
	return slices.MaxFunc(nodes, compareProgress), nil
}

// filterNodes returns those of nodes that are stopped, and whose heads are in b.
func (b *Branch) filterNodes(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.IsRunning || !b.contains[node.BlockID] })
}

// compareProgress orders the nodes of one branch by how much of it they have.
func compareProgress(a, b Node) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(len(a.Locks), len(b.Locks)))
}

// completeBranch copies branch to one of nodes, from the disks of drained and from above the gaps of any disk. It then
// fills the next gap if it can. It reports whether it copied any block, after which the disks need another survey.
func completeBranch(ctx context.Context, disks Disks, branch Branch, nodes, drained []Node) (hasCopied bool, err error) {
	target, err := branch.findSource(nodes)
	if err != nil {
		return false, err
	}
	donors := slices.DeleteFunc(listHeads(nodes, drained), func(found nodeHead) bool { return found.kind == runningHead || !branch.contains[found.BlockID] })
	slices.SortStableFunc(donors, func(a, b nodeHead) int { return cmp.Compare(b.Height, a.Height) })
	for ; target.Head != branch.Head; hasCopied = true {
		if err := extendChain(ctx, disks, target, donors); err != nil {
			return hasCopied, fmt.Errorf("copy the accepted blocks of %s to %s: %w", inventory.FormatNames(branch.Holders), target.Name, err)
		}
		if target.Survey, err = disks.TakeSurvey(ctx, target.Name); err != nil {
			return true, err
		}
	}
	encodings, err := readUndecidedAncestors(ctx, disks, slices.Concat(nodes, drained), target.BlockID)
	if len(encodings) == 0 {
		return hasCopied, err
	}
	return true, acceptEncodedBlocks(ctx, disks, target.Name, encodings)
}

func acceptEncodedBlocks(ctx context.Context, disks Disks, name string, encodings [][]byte) error {
	blocks, err := chain.DecodeBlocks(encodings)
	if err != nil {
		return err
	}
	return disks.AcceptBlocks(ctx, name, blocks)
}

// extendChain raises the head of target, which is an ancestor of donors[0]. donors are in one chain, the highest first.
func extendChain(ctx context.Context, disks Disks, target Node, donors []nodeHead) error {
	donors = slices.DeleteFunc(slices.Clone(donors), func(donor nodeHead) bool { return donor.Height <= target.Height })
	for _, donor := range donors {
		encodings, err := disks.ListBlocks(ctx, donor.holder, donor.Head, target.Height+1)
		if err != nil {
			return err
		} else if len(encodings) == 0 {
			continue
		}
		if donor.Height > target.Height+maxSurvivorLag {
			if hasCopied, err := copySnapshots(ctx, disks, target, donor); hasCopied || err != nil {
				return err
			}
		}
		return acceptEncodedBlocks(ctx, disks, target.Name, encodings)
	}
	// No donor has the next block. The snapshots of the lowest one skip the fewest.
	for _, donor := range slices.Backward(donors) {
		if hasCopied, err := copySnapshots(ctx, disks, target, donor); hasCopied || err != nil {
			return err
		}
	}
	return fmt.Errorf("no disk has block %d or a later snapshot", target.Height+1)
}

// copySnapshots copies the snapshots of donor above the head of target, with the history up to them.
func copySnapshots(ctx context.Context, disks Disks, target Node, donor nodeHead) (hasCopied bool, err error) {
	if donor.kind == fragmentHead {
		return false, nil
	}
	for height := target.Height + 1; ; hasCopied = true {
		part, err := disks.ExportPart(ctx, donor.holder, donor.Head, height)
		if err != nil || part.NextHeight == 0 {
			return hasCopied, err
		}
		if err := disks.ImportPart(ctx, target.Name, part); err != nil {
			return hasCopied, err
		}
		height = part.NextHeight
	}
}

// readUndecidedAncestors returns the blocks from a child of headID up to one of the Survey.MissingIDs of holders, if those
// have them all as undecided blocks.
func readUndecidedAncestors(ctx context.Context, disks Disks, holders []Node, headID chain.Hash) (encodings [][]byte, err error) {
	var acceptedIDs []chain.Hash
	parents, holderNames := map[chain.Hash]chain.Hash{}, map[chain.Hash]string{}
	for _, holder := range holders {
		acceptedIDs = append(acceptedIDs, holder.MissingIDs...)
		for _, undecided := range slices.Concat(holder.Locks, holder.Votes) {
			parents[undecided.BlockID], holderNames[undecided.BlockID] = undecided.Parent, holder.Name
		}
	}
	for _, id := range acceptedIDs {
		var path []chain.Hash
		for ; id != headID && holderNames[id] != ""; id = parents[id] {
			path = append(path, id)
		}
		if id != headID || len(path) == 0 {
			continue
		}
		for _, id := range slices.Backward(path) {
			encoded, err := disks.GetLockedBlock(ctx, holderNames[id], id)
			if err != nil {
				return nil, err
			}
			encodings = append(encodings, encoded)
		}
		break
	}
	return encodings, nil
}
