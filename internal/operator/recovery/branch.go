package recovery

import (
	"fmt"
	"slices"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/history"
)

// mayDescend reports whether their heights and epochs allow later to follow earlier in one chain.
func mayDescend(later, earlier ancestry.Head) bool {
	return later.Height > earlier.Height && later.Epoch >= earlier.Epoch
}

// Proof holds the IDs that are proven to be ancestors of one block, and those that are proven not to be.
type Proof struct {
	Ancestors []chain.Hash `json:"ancestors"`
	Forks     []chain.Hash `json:"forks"`
}

// headKind says where a head was found, and so what the kept branch must prove about it.
type headKind int

const (
	// activeHead is on the disk of a node that starts again. It must be a proven ancestor.
	activeHead headKind = iota
	// inactiveHead is on a drained node or an unlisted copy. It must be no fork and, if it is above every activeHead, a proven ancestor.
	inactiveHead
	// destroyedHead is on a disk that the operator has given up. Nothing is required of it.
	destroyedHead
	// fragmentHead is one of Survey.Fragments. It must be no fork.
	fragmentHead
	// runningHead is that of a validator whose disk no host can read. It must be no fork.
	runningHead
)

// nodeHead is the last block of a chain that a node holds.
type nodeHead struct {
	ancestry.Head
	holder string
	kind   headKind
	// hasDiverged says that the holder found its peers on another chain of the same epoch.
	hasDiverged bool
}

// Conflict says why no branch is kept.
type Conflict int

const (
	noConflict Conflict = iota
	// ConflictUnproven means that nothing proves or refutes that two heads are in one chain.
	ConflictUnproven
	// ConflictDiverged means that the only holders of the highest head have diverged from their peers.
	ConflictDiverged
	// ConflictFork means that two heads are proven to be in different chains.
	ConflictFork
	// ConflictKeepUnknown means that no branch that can be kept contains Options.Keep.
	ConflictKeepUnknown
	// ConflictKeepAmbiguous means that several branches contain Options.Keep.
	ConflictKeepAmbiguous
	// ConflictStored means that the history stores continue the kept branch in several ways, in an unknown epoch, or beside a copied network.
	ConflictStored
)

func (c Conflict) String() string {
	return [...]string{
		noConflict:            "the nodes hold one chain",
		ConflictUnproven:      "no disk proves that the nodes hold one chain",
		ConflictDiverged:      "the longest chain is on nodes that have diverged from their peers",
		ConflictFork:          "the nodes hold different chains",
		ConflictKeepUnknown:   "no branch that can be kept is proven to contain the block of --keep",
		ConflictKeepAmbiguous: "several branches contain the block of --keep",
		ConflictStored:        "the history stores hold blocks that may be those of a clone, of a copied network or of an abandoned branch",
	}[c]
}

// Branch is a chain that no other one is proven to continue.
type Branch struct {
	Head ancestry.Head
	// Holders name the nodes that have Head.
	Holders []string
	// CanBeKept is false if the readable disks lack the blocks or the snapshot that lead to Head.
	CanBeKept bool

	hasDiverged bool
	// isOnlyStored marks a branch of the history stores that is not known to continue a disk's branch.
	isOnlyStored bool
	// contains is true for Head and its proven ancestors, and excludes for the blocks that are proven not to be in the chain.
	contains, excludes map[chain.Hash]bool
	// forks is true for the heads that are proven to be neither ancestors nor descendants of Head.
	forks map[chain.Hash]bool
}

// BranchError asks the operator to choose among Branches.
type BranchError struct {
	Conflict Conflict
	Branches []Branch
}

func (e *BranchError) Error() string {
	lines := []string{fmt.Sprintf("refused, because %s. Each of these branches may hold accepted transfers that the others lack:", e.Conflict)}
	for _, branch := range e.Branches {
		line := fmt.Sprintf("  %s  height %d, epoch %d, on %s", branch.Head.BlockID, branch.Head.Height, branch.Head.Epoch, inventory.FormatNames(branch.Holders))
		if branch.isOnlyStored && branch.Head.Epoch == history.UnknownEpoch {
			line = fmt.Sprintf("  %s  height %d, on %s (cannot be kept: its object cannot be read, so it may be of any epoch or part of another branch)",
				branch.Head.BlockID, branch.Head.Height, inventory.FormatNames(branch.Holders))
		} else if !branch.CanBeKept && branch.isOnlyStored {
			line += " (cannot be kept: the stores lack a block, or no active node's disk is empty or on this branch)"
		} else if !branch.CanBeKept {
			line += " (cannot be kept: no readable disk has its whole chain)"
		}
		lines = append(lines, line)
	}
	return strings.Join(append(lines, "Pass --keep BLOCK_ID with the ID of one"), "\n")
}

// selectBranch returns the branch that contains keepID or, if that is zero, the only one that satisfies the headKind
// of each of heads. proofs is indexed by a head's ID. Epochs, heights and the order of heads give no branch a preference.
func selectBranch(heads []nodeHead, proofs map[chain.Hash]Proof, keepID chain.Hash) (Branch, error) {
	branches := listBranches(buildChains(heads, proofs))
	candidates := slices.DeleteFunc(slices.Clone(branches), func(branch Branch) bool { return !branch.CanBeKept })
	conflict := ConflictUnproven
	if keepID.IsZero() {
		hasAlternative := len(candidates) > 1
		candidates = slices.DeleteFunc(candidates, func(branch Branch) bool {
			found := branch.findConflict(heads)
			if found == noConflict && branch.hasDiverged && hasAlternative {
				found = ConflictDiverged
			}
			conflict = max(conflict, found)
			return found != noConflict
		})
	} else {
		if index := slices.IndexFunc(candidates, func(branch Branch) bool { return branch.Head.BlockID == keepID }); index >= 0 {
			return candidates[index], nil
		}
		candidates = slices.DeleteFunc(candidates, func(branch Branch) bool { return !branch.contains[keepID] })
		if conflict = ConflictKeepAmbiguous; len(candidates) == 0 {
			conflict = ConflictKeepUnknown
		}
	}
	if len(candidates) != 1 {
		return Branch{}, &BranchError{conflict, branches}
	}
	return candidates[0], nil
}

// buildChains returns what is known about the chain that ends at each of heads, by block ID.
func buildChains(heads []nodeHead, proofs map[chain.Hash]Proof) map[chain.Hash]*Branch {
	chains := map[chain.Hash]*Branch{}
	for _, found := range heads {
		branch := chains[found.BlockID]
		if branch == nil {
			branch = &Branch{Head: found.Head, hasDiverged: true, contains: map[chain.Hash]bool{}, excludes: map[chain.Hash]bool{}}
			branch.addAncestor(found.BlockID, proofs)
			chains[found.BlockID] = branch
		}
		branch.Holders, branch.hasDiverged = append(branch.Holders, found.holder), branch.hasDiverged && found.hasDiverged
	}
	for _, branch := range chains {
		branch.CanBeKept = slices.ContainsFunc(heads, func(found nodeHead) bool {
			return found.kind != fragmentHead && found.kind != runningHead && branch.contains[found.BlockID]
		})
		if index := slices.IndexFunc(heads, func(found nodeHead) bool { return found.Height == 0 }); index >= 0 && branch.CanBeKept {
			branch.contains[heads[index].BlockID] = true
		}
	}
	return chains
}

// addAncestor adds id and whatever its Proof implies. So a disk can link two heads whose own disks have pruned the link.
func (b *Branch) addAncestor(id chain.Hash, proofs map[chain.Hash]Proof) {
	if b.contains[id] {
		return
	}
	b.contains[id] = true
	for _, forkID := range proofs[id].Forks {
		b.excludes[forkID] = true
	}
	for _, ancestorID := range proofs[id].Ancestors {
		b.addAncestor(ancestorID, proofs)
	}
}

// listBranches returns those of chains that no other one replaces, the highest first.
func listBranches(chains map[chain.Hash]*Branch) (branches []Branch) {
	for id, branch := range chains {
		isReplaced := false
		for _, other := range chains {
			isReplaced = isReplaced || other != branch && other.contains[id] && (other.CanBeKept || !branch.CanBeKept) &&
				(!other.hasDiverged || branch.hasDiverged || branch.Head.Height == 0)
		}
		if isReplaced {
			continue
		}
		branch.forks = map[chain.Hash]bool{}
		for otherID, other := range chains {
			branch.forks[otherID] = branch.isForkOf(other)
		}
		branches = append(branches, *branch)
	}
	slices.SortFunc(branches, func(a, b Branch) int { return compareHeadsDescending(a.Head, b.Head) })
	return branches
}

// isForkOf reports whether it is proven that neither b nor other contains the other's head.
func (b *Branch) isForkOf(other *Branch) bool {
	if b.contains[other.Head.BlockID] || other.contains[b.Head.BlockID] {
		return false
	}
	return !mayDescend(b.Head, other.Head) && !mayDescend(other.Head, b.Head) || b.excludesBlockOf(other) || other.excludesBlockOf(b)
}

func (b *Branch) excludesBlockOf(other *Branch) bool {
	for id := range b.excludes {
		if other.contains[id] {
			return true
		}
	}
	return false
}

// findConflict returns the greatest Conflict between b and one of heads.
func (b *Branch) findConflict(heads []nodeHead) (conflict Conflict) {
	var activeHeight uint64
	for _, found := range heads {
		if found.kind == activeHead {
			activeHeight = max(activeHeight, found.Height)
		}
	}
	for _, found := range heads {
		switch {
		case found.kind == destroyedHead || b.contains[found.BlockID]:
		case b.forks[found.BlockID]:
			return ConflictFork
		case found.kind == activeHead || found.kind == inactiveHead && found.Height > activeHeight:
			conflict = ConflictUnproven
		}
	}
	return conflict
}
