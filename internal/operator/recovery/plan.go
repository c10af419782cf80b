// Package recovery restarts a chain that has lost the disks of a quorum.
//
// With every node stopped, it proves that the disks hold one chain, or makes the operator name the branch to keep.
// It copies that branch to a survivor, extends it by the highest lock or vote on any disk at each further height,
// and appends the first block of a new epoch, whose roster is the survivors. What only the lost disks knew is gone.
// A release that the operator trusts does all execution and verification, in a process of its own. No epoch starts
// while the keys that no readable disk holds may be a quorum.
//
// BuildPlan decides no block. Apply makes one atomic commit to each survivor's log. After an
// interruption the next Plan finds the new epoch at the end of the chain, with its quorum intact, and
// only copies it to the remaining survivors. If the disks that have it are unreadable, the next Plan
// starts a later epoch: the survivors and the network's settings record each number before any disk gets it.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/protocol/snow"
)

// maxSurvivorLag bounds the blocks that a Plan carries, at 92 MB if all are full. A node that is
// further behind is left out of the new roster, and catches up and joins once it runs.
const maxSurvivorLag = 256

// maxTipAttempts bounds the survivors that execute the chain after the source has failed to.
const maxTipAttempts = 8

// ErrNoSurvivors means that no disk holds a block.
var ErrNoSurvivors = errors.New("no disk holds an accepted or locked block")

// Node is a stopped node whose disk could be read.
type Node struct {
	Name, Site string
	Survey
	// IsRunning marks a validator that cannot be stopped. Its Survey has only its Key and its head.
	IsRunning bool
	// isDestroyed says that Options.Destroyed names the node.
	isDestroyed bool
	// isDisputed says that a peer remembers votes that the log lacks, so that Key cannot vote in its epoch until others decide.
	isDisputed bool
}

// Disks reaches the Disk of a node by its name. Each method is that of Disk, or the function of its name.
type Disks interface {
	TakeSurvey(ctx context.Context, name string) (Survey, error)
	ListBlocks(ctx context.Context, name string, head ancestry.Head, fromHeight uint64) ([][]byte, error)
	ExportPart(ctx context.Context, name string, head ancestry.Head, fromHeight uint64) (Export, error)
	ImportPart(ctx context.Context, name string, part Export) error
	CopyIntoGaps(ctx context.Context, source, target string, minHeight uint64) error
	ProveAncestors(ctx context.Context, name string, request ProofRequest) (Proof, error)
	GetLockedBlock(ctx context.Context, name string, id chain.Hash) ([]byte, error)
	ListRecentBlocks(ctx context.Context, name string, fromHeight uint64) ([][]byte, error)
	ComputeTip(ctx context.Context, name string, request TipRequest) (Tip, error)
	AcceptBlocks(ctx context.Context, name string, blocks []*chain.Block) error
}

// Plan says what a recovery does.
type Plan struct {
	// StartsEpoch is false if a quorum's disks are intact, so that the chain can continue as it is.
	StartsEpoch bool `json:"starts_epoch"`
	// Epoch and Height are those of the survivors' last block after Apply.
	Epoch  uint32 `json:"epoch"`
	Height uint64 `json:"height"`
	// Source has the kept branch, which ends at SurvivingHeight.
	Source          string `json:"source"`
	SurvivingHeight uint64 `json:"surviving_height"`
	// LockedBlockCount is the number of locked or voted blocks that become accepted.
	LockedBlockCount int `json:"locked_block_count"`
	// InvalidReason says why the locked blocks after those are left out, if there are any.
	InvalidReason string `json:"invalid_reason,omitempty"`
	// UncheckedSnapshotHeight, unless 0, is that of a snapshot on which the chain was executed, and which no disk proves.
	UncheckedSnapshotHeight uint64 `json:"unchecked_snapshot_height,omitempty"`
	// IntactCount of the RosterSize validators still have their key and log.
	IntactCount int `json:"intact_count"`
	RosterSize  int `json:"roster_size"`

	// Survivors receive the chain. They are the roster of a new epoch.
	Survivors []string `json:"survivors"`
	// Rejoining nodes are empty or far behind. They catch up and join by themselves.
	Rejoining []string `json:"rejoining"`
	// Forked nodes have accepted a block that the chain is not proven to contain. They stay out and keep their data,
	// which may be the only copy of acknowledged transfers.
	Forked []string `json:"forked"`
	// Truncated survivors hold accepted blocks above a gap that no disk can fill. Apply moves those to quarantine.
	Truncated []string `json:"truncated,omitempty"`

	// isFromGenesis is set if no disk holds a block, and the empty nodes are forced to be the survivors.
	isFromGenesis bool
	// hasNoSpare is Tip.HasNoSpare.
	hasNoSpare bool
	branch     Branch
	// start describes the new epoch.
	start lineage.Start
	// knownEpoch is the greatest epoch that an earlier recovery may have written to any disk.
	knownEpoch uint32

	// blocks is the end of the chain. It begins right after the lowest survivor's head.
	blocks []*chain.Block
	// rosters are those that the kept branch has fixed for its next heights.
	rosters [][]chain.Validator
	// intactKeys are those on the readable disks, except the Forked and the disputed ones.
	intactKeys []chain.ValidatorID
}

// PlanInput is what BuildPlan decides from.
type PlanInput struct {
	// Branch is the kept one. One of Nodes has its head.
	Branch Branch
	Nodes  []Node
	// Drained contributes only locks and votes, which may be the last copy of a block that a lost disk had accepted.
	Drained []Node
	// AnnouncedEpoch is that of the network's settings.
	AnnouncedEpoch uint32
	Force          bool
	Now            time.Time
	// hasStoredBlocks lets empty nodes be the survivors, since a history store has their chain.
	hasStoredBlocks bool
}

// BuildPlan decides how to continue input.Branch. It starts an epoch only if some roster lacks a quorum of intact
// disks, if the branch is not in the greatest known epoch, if another branch could run in its epoch, or if input.Force is set.
func BuildPlan(ctx context.Context, disks Disks, parameters chain.Parameters, input PlanInput) (*Plan, error) {
	nodes, drained := slices.DeleteFunc(slices.Clone(input.Nodes), func(node Node) bool { return node.IsRunning }), input.Drained
	source, err := input.Branch.findSource(nodes)
	if err != nil {
		return nil, err
	}
	recentBlocks, err := disks.ListRecentBlocks(ctx, source.Name, findRecentHeight(input.Branch.filterNodes(nodes), source))
	if err != nil {
		return nil, fmt.Errorf("read the chain of %s: %w", source.Name, err)
	}
	plan := &Plan{Epoch: source.Epoch, Height: source.Height, Source: source.Name, SurvivingHeight: source.Height, branch: input.Branch, knownEpoch: input.AnnouncedEpoch}
	if plan.blocks, err = chain.DecodeBlocks(recentBlocks); err != nil {
		return nil, err
	}
	plan.isFromGenesis = input.hasStoredBlocks || input.Force && !slices.ContainsFunc(slices.Concat(nodes, drained), func(node Node) bool { return !node.isEmpty() || node.StoredHeight > 0 })
	for _, node := range slices.Concat(input.Nodes, drained) {
		plan.knownEpoch = max(plan.knownEpoch, node.Epoch, node.KnownEpoch)
	}
	request := TipRequest{Survivors: plan.classifyNodes(nodes), TimeMs: input.Now.UnixMilli()}
	if request.Epoch, err = ChooseEpoch(plan.knownEpoch, input.Now); err != nil {
		return nil, err
	}
	if request.Extension, err = collectLockedBlocks(ctx, disks, slices.Concat(nodes, drained), source); err != nil {
		return nil, err
	}
	tip, err := plan.computeTip(ctx, disks, request)
	if err != nil || tip.UncheckedSnapshotHeight != 0 {
		fillRecentGaps(ctx, disks, parameters, source, slices.Concat(nodes, drained))
		tip, err = plan.computeTip(ctx, disks, request)
	}
	if err != nil {
		return nil, err
	}
	plan.rosters, plan.hasNoSpare, plan.UncheckedSnapshotHeight = tip.Rosters, tip.HasNoSpare, tip.UncheckedSnapshotHeight
	hasRival := slices.ContainsFunc(nodes, func(node Node) bool {
		return node.Epoch == source.Epoch && node.VerdictEpoch == nil && !input.Branch.contains[node.BlockID]
	})
	if hasQuorum := plan.countIntactDisks(input.Nodes, parameters.Theta); hasQuorum && source.Epoch == plan.knownEpoch && !hasRival && !input.Force {
		return plan, nil
	}
	if tip.EpochBlock == nil {
		return nil, ErrNoSurvivors
	}
	added, err := chain.DecodeBlocks(tip.listAddedBlocks(request.Extension))
	if err != nil {
		return nil, err
	}
	plan.blocks, plan.LockedBlockCount, plan.InvalidReason = append(plan.blocks, added...), tip.ValidCount, tip.InvalidReason
	plan.StartsEpoch, plan.Epoch, plan.Height = true, added[tip.ValidCount].Epoch, added[tip.ValidCount].Height
	plan.start = lineage.Start{Epoch: plan.Epoch, Height: plan.Height, BlockID: added[tip.ValidCount].ID, ParentEpoch: source.Epoch}
	plan.classifyDroppedBlocks(nodes)
	return plan, nil
}

// computeTip executes the chain on Source. A faulty release may have left that disk without a usable
// snapshot, so after a failure it copies the accepted blocks to another survivor and tries there.
func (p *Plan) computeTip(ctx context.Context, disks Disks, request TipRequest) (Tip, error) {
	tip, sourceErr := disks.ComputeTip(ctx, p.Source, request)
	if sourceErr == nil {
		return tip, nil
	}
	for _, index := range rand.Perm(len(p.Survivors))[:min(len(p.Survivors), maxTipAttempts)] {
		if name := p.Survivors[index]; name != p.Source && disks.AcceptBlocks(ctx, name, p.blocks) == nil {
			if tip, err := disks.ComputeTip(ctx, name, request); err == nil {
				return tip, nil
			}
		}
	}
	return Tip{}, fmt.Errorf("execute the chain of %s: %w", p.Source, sourceErr)
}

// classifyDroppedBlocks finds the nodes that store blocks above a gap which the new epoch replaces.
func (p *Plan) classifyDroppedBlocks(nodes []Node) {
	for _, node := range nodes {
		if node.StoredHeight < p.Height {
			continue
		}
		if index := slices.Index(p.Rejoining, node.Name); index >= 0 {
			p.Rejoining, p.Forked = slices.Delete(p.Rejoining, index, index+1), append(p.Forked, node.Name)
		} else if slices.Contains(p.Survivors, node.Name) {
			p.Truncated = append(p.Truncated, node.Name)
		}
	}
}

// chooseChild returns, of the children of parent that listChoices gives, the one with the highest
// ballot and then with the most holders. holder is "" if there is none.
func chooseChild(nodes []Node, parent chain.Hash, listChoices func(Node) []Lock) (highest Lock, holder string) {
	counts := map[Lock]int{}
	for _, node := range nodes {
		for _, choice := range listChoices(node) {
			if choice.Parent != parent || node.isForkedInEpoch() {
				continue
			}
			if counts[choice]++; holder == "" || cmp.Or(cmp.Compare(choice.Ballot, highest.Ballot), cmp.Compare(counts[choice], counts[highest])) > 0 {
				highest, holder = choice, node.Name
			}
		}
	}
	return highest, holder
}

// collectLockedBlocks follows the highest lock on a child of source's head, then on a child of that
// block, and so on. If a lost node accepted such a child, any surviving lock of a later ballot
// names the same one. Without a lock it follows the votes: the lost nodes may have been the whole
// quorum that locked the block.
func collectLockedBlocks(ctx context.Context, disks Disks, nodes []Node, source Node) (extension []LockedBlock, err error) {
	for parent := source.BlockID; ; {
		highest, holder := chooseChild(nodes, parent, func(node Node) []Lock { return node.Locks })
		if holder == "" {
			highest, holder = chooseChild(nodes, parent, func(node Node) []Lock { return node.Votes })
			highest.Ballot = 0 // No quorum is known to have verified the block.
		}
		if holder == "" {
			return extension, nil
		}
		encoded, err := disks.GetLockedBlock(ctx, holder, highest.BlockID)
		if err != nil {
			return nil, fmt.Errorf("read the block that %s locked: %w", holder, err)
		}
		extension, parent = append(extension, LockedBlock{highest.Ballot, encoded}), highest.BlockID
	}
}

func (n Node) isEmpty() bool { return n.Height == 0 && len(n.Locks) == 0 }

// isForkedInEpoch reports whether the node has diverged from peers of its own epoch.
func (n Node) isForkedInEpoch() bool { return n.VerdictEpoch != nil && *n.VerdictEpoch == n.Epoch }

func (n Node) getStoredHeight() uint64 { return max(n.Height, n.StoredHeight) }

// findRecentHeight returns the lowest height that a node within maxSurvivorLag of source lacks.
func findRecentHeight(nodes []Node, source Node) uint64 {
	lowestHead := source.Height
	for _, node := range nodes {
		if !node.isEmpty() && node.Height+maxSurvivorLag >= source.Height {
			lowestHead = min(lowestHead, node.Height)
		}
	}
	return lowestHead + 1
}

// classifyNodes fills the three lists of names, and returns the survivors.
func (p *Plan) classifyNodes(nodes []Node) (survivors []chain.Validator) {
	p.Survivors, p.Rejoining, p.Forked = []string{}, []string{}, []string{}
	for _, node := range nodes {
		switch isBehind := node.isEmpty() || node.Height+uint64(len(p.blocks)) < p.SurvivingHeight; {
		case !p.branch.contains[node.BlockID] || isBehind && node.VerdictEpoch != nil:
			p.Forked = append(p.Forked, node.Name)
		case isBehind && !p.isFromGenesis:
			p.Rejoining = append(p.Rejoining, node.Name)
		default:
			p.Survivors = append(p.Survivors, node.Name)
			survivors = append(survivors, chain.Validator{ID: node.Key, Name: node.Name, Site: node.Site})
		}
	}
	return survivors
}

// countIntactDisks records the counts of the roster with the lowest share of intact disks, and
// reports whether that share is a quorum.
func (p *Plan) countIntactDisks(nodes []Node, theta float64) bool {
	for _, node := range nodes {
		if !slices.Contains(p.Forked, node.Name) && !node.isDisputed {
			p.intactKeys = append(p.intactKeys, node.Key)
		}
	}
	for index, roster := range p.rosters {
		intactCount := len(slices.DeleteFunc(slices.Clone(roster), func(member chain.Validator) bool { return !slices.Contains(p.intactKeys, member.ID) }))
		if index == 0 || intactCount*p.RosterSize < p.IntactCount*len(roster) {
			p.IntactCount, p.RosterSize = intactCount, len(roster)
		}
	}
	return p.IntactCount >= snow.GetQuorumSize(theta, p.RosterSize)
}

// Apply writes the chain to the disk of one of the Survivors.
func (p *Plan) Apply(ctx context.Context, disks Disks, survivor string) error {
	if err := disks.AcceptBlocks(ctx, survivor, p.blocks); err != nil {
		return fmt.Errorf("write the chain to %s: %w", survivor, err)
	}
	return nil
}

func encodeBlocks(blocks []*chain.Block) (encodings [][]byte) {
	for _, block := range blocks {
		encodings = append(encodings, block.Bytes())
	}
	return encodings
}
