package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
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
	// Manifest is nil unless Snapshot follows those blocks.
	Manifest *snapshot.Manifest `json:"manifest"`
	Snapshot []byte             `json:"snapshot"`
	// NextHeight is where the next part begins. It is 0 in the empty part above the newest snapshot.
	NextHeight uint64 `json:"next_height"`
}

// exportPart returns the part of source that begins at fromHeight. It skips gaps and damaged blocks.
func exportPart(source *store.Store, fromHeight uint64) (part Export, err error) {
	manifests := slices.DeleteFunc(source.Snapshots.List(), func(manifest snapshot.Manifest) bool { return manifest.Height < fromHeight })
	if len(manifests) == 0 {
		return Export{}, nil
	}
	manifest := manifests[len(manifests)-1]
	for part.NextHeight = fromHeight; part.NextHeight <= manifest.Height; part.NextHeight++ {
		if len(part.History) >= maxExportBytes {
			return part, nil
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
	blocks, err := history.DecodeBlocks(part.History)
	for index := 0; err == nil && index < len(blocks); index++ {
		err = target.History.Append(blocks[index])
	}
	if err != nil || part.Manifest == nil {
		return err
	}
	return target.SaveSnapshot(*part.Manifest, part.Snapshot)
}

// ListBlocks returns the encodings of up to maxSurvivorLag consecutive accepted blocks from fromHeight on.
func (d *Disk) ListBlocks(fromHeight uint64) (encodings [][]byte, err error) {
	for height := fromHeight; height < fromHeight+maxSurvivorLag; height++ {
		block, err := d.readAccepted(height)
		if block == nil {
			return encodings, err
		}
		encodings = append(encodings, block.Bytes())
	}
	return encodings, nil
}

// errUnlinked means that a donor's chain is in a later epoch, and is not known to contain the target's.
var errUnlinked = errors.New("its chain is in a later epoch, and no node's disk is empty or known to hold a prefix of it; " +
	"move one node's data directory away, and run 'snownet recover' again")

// mergeAttempt is one call of extendChain.
type mergeAttempt struct {
	donor Node
	// maySkipBlocks allows a snapshot of donor although it lacks the block after the target's head.
	maySkipBlocks bool
}

// mergeChains copies to the longest chain of nodes the accepted blocks that continue it elsewhere: on the
// disks of drained nodes, and above a gap on any disk. It reports whether it copied any.
func mergeChains(ctx context.Context, disks Disks, nodes, drained []Node) (hasCopied bool, err error) {
	if len(nodes) == 0 {
		return false, nil
	}
	target, donors := slices.MaxFunc(nodes, compareChains), slices.Concat(nodes, drained)
	if err := checkChainContinues(ctx, disks, nodes, target); err != nil {
		return false, err
	}
	if err := checkLaterEpochsAreNewer(ctx, disks, donors); err != nil {
		return false, err
	}
	slices.SortStableFunc(donors, func(a, b Node) int { return compareChains(b, a) })
	// A snapshot may skip blocks that a shorter chain of the latest epoch holds, so each of those first gets an attempt without one.
	var attempts []mergeAttempt
	for _, maySkipBlocks := range []bool{false, true} {
		for _, donor := range donors {
			if maySkipBlocks || donor.Epoch == donors[0].Epoch {
				attempts = append(attempts, mergeAttempt{donor, maySkipBlocks})
			}
		}
	}
	for index := 0; index < len(attempts); index++ {
		isExtended, err := extendChain(ctx, disks, target, attempts[index], donors)
		if emptyIndex := slices.IndexFunc(nodes, func(node Node) bool { return node.getStoredHeight() == 0 }); errors.Is(err, errUnlinked) && emptyIndex >= 0 && !hasCopied {
			target = nodes[emptyIndex]
			isExtended, err = extendChain(ctx, disks, target, attempts[index], donors)
		}
		if isExtended && err == nil {
			target.Survey, err = disks.TakeSurvey(ctx, target.Name)
		}
		if err != nil {
			return hasCopied, fmt.Errorf("copy the accepted blocks of %s to %s: %w", attempts[index].donor.Name, target.Name, err)
		}
		if isExtended { // An earlier donor may continue the longer chain.
			hasCopied, index = true, -1
		}
	}
	return hasCopied, nil
}

// extendChain raises the head of target with what attempt.donor knows, and reports whether it could.
func extendChain(ctx context.Context, disks Disks, target Node, attempt mergeAttempt, holders []Node) (isExtended bool, err error) {
	donor := attempt.donor
	isInLaterEpoch := donor.Epoch > target.Epoch && target.Height > 0
	if donor.isForkedInEpoch() || donor.getStoredHeight() <= target.Height && !isInLaterEpoch && len(donor.MissingIDs) == 0 {
		return false, nil
	}
	encodings, err := disks.ListBlocks(ctx, donor.Name, target.Height+1)
	if err == nil && len(encodings) == 0 {
		encodings, err = readUndecidedAncestors(ctx, disks, holders, target.BlockID, donor.MissingIDs)
	}
	blocks, decodeErr := chain.DecodeBlocks(encodings)
	if err := errors.Join(err, decodeErr); err != nil {
		return false, err
	}
	isLinked := len(blocks) > 0 && blocks[0].Parent == target.BlockID
	if !isLinked && !attempt.maySkipBlocks {
		return false, nil
	} else if isInLaterEpoch && !isLinked {
		return false, errUnlinked
	}
	if len(blocks) == 0 {
		if err := checkChainContinues(ctx, disks, []Node{target}, donor); err != nil {
			return false, err
		}
	}
	// Without evidence of a second chain, a snapshot of the target's own epoch needs no link.
	if len(blocks) == 0 && donor.Epoch >= target.Epoch || isLinked && donor.Height > target.Height+maxSurvivorLag {
		if isExtended, err := copySnapshots(ctx, disks, target, donor); isExtended || err != nil {
			return isExtended, err
		}
	}
	if !isLinked {
		return false, nil
	}
	return true, disks.AcceptBlocks(ctx, target.Name, blocks)
}

// copySnapshots copies the snapshots of donor above the head of target, with the history up to them.
func copySnapshots(ctx context.Context, disks Disks, target, donor Node) (hasCopied bool, err error) {
	for height := target.Height + 1; ; hasCopied = true {
		part, err := disks.ExportPart(ctx, donor.Name, height)
		if err != nil || part.NextHeight == 0 {
			return hasCopied, err
		}
		if err := disks.ImportPart(ctx, target.Name, part); err != nil {
			return hasCopied, err
		}
		height = part.NextHeight
	}
}

// readUndecidedAncestors returns the blocks from a child of headID up to one of acceptedIDs, if holders
// have them all as undecided blocks.
func readUndecidedAncestors(ctx context.Context, disks Disks, holders []Node, headID chain.Hash, acceptedIDs []chain.Hash) (encodings [][]byte, err error) {
	parents, holderNames := map[chain.Hash]chain.Hash{}, map[chain.Hash]string{}
	for _, holder := range holders {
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
