package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/storage/history"
)

// NewDisagreementError returns the refusal to move more nodes to release, which is no rollback.
func NewDisagreementError(current inventory.Inventory, release string) error {
	return fmt.Errorf("%w, and moving more nodes would let release %s decide. Roll back with 'snownet restart --release NEW --to-release PREVIOUS', "+
		"or run 'snownet restart --all --to-release %[2]s --force' if it is the correct one%s", ErrDisagreement, release, inventory.DescribeOutliers(current.Filter(HasDisagreement)))
}

const (
	// By default, a batch brings the nodes that do not vote to defaultDownShare, which leaves room for faults below
	// the 20% that may be down without delaying transfers. Other faults shrink it no further than minBatchShare.
	defaultDownShare, minBatchShare = 0.15, 0.1
	// From minOverlappingBatchSize on, batches overlap.
	minOverlappingBatchSize = 10
	// In overlapping batches, nodes that do not vote go first only if they are over minIdleShare of the network.
	minIdleShare = 0.05
	// The load is high from minLoadedPendingCount pending transfers on, which is about 15,000 a second.
	minLoadedPendingCount = 4096
)

// IsLargeBatch reports whether a batch exceeds the default share of the network, as each does in a small one.
func IsLargeBatch(batchSize, nodeCount int) bool {
	return float64(batchSize) > defaultDownShare*float64(nodeCount)
}

// The causes of the errors for a rollout that has stopped.
var (
	ErrDiverged     = errors.New("the rollout stopped, because nodes diverged")
	ErrDisagreement = errors.New("the rollout stopped, because the releases disagree")
	ErrNoProgress   = errors.New("the rollout stopped, because its nodes accept no new blocks")
	ErrCrashed      = errors.New("the rollout stopped, because a node crashed")
)

// RestartOptions describe a rolling restart, upgrade or rollback.
type RestartOptions struct {
	Selector Selector
	// Release, if set, is the release to restart into. Running nodes that have it are skipped.
	Release string
	// RetentionBytes, if set, is the size of the history that the nodes keep from now on.
	RetentionBytes int64
	// HistoryStores, if it has any, replaces those of the network.
	HistoryStores history.StoreConfig
	// DestroyedStoreURLs name the stores whose objects are gone for good. One that HistoryStores has again gets a new marker.
	DestroyedStoreURLs []string
	// Verify, if set, replaces the network's mode of signature checks.
	Verify chain.Verification
	// BatchSize is the number of nodes that are down at once. The default is 10% to 15% of the network, or of its hosts under a high load.
	BatchSize int
	// Force skips every health check, and between batches waits only for the nodes' APIs to answer.
	Force bool
	// Resync deletes each node's chain data, so that it joins again from a snapshot.
	Resync bool
}

// Rollout is the goal and the progress of a rolling restart. Its methods decide, and change nothing.
type Rollout struct {
	RestartOptions
	// IsSelected holds the nodes that the selector chose at the beginning, and IsDone those that have been restarted.
	IsSelected, IsDone map[string]bool
	// IncludesJoiners is set if the nodes that join meanwhile must get Release too.
	IncludesJoiners bool
	// IsRollback is set if a quorum ran Release before the releases of the selected nodes.
	IsRollback bool
	// HasEvidence is set once nodes on Release have been seen to accept new blocks.
	HasEvidence bool
	// MovedAtHeights has the accepted height at which the rollout chose each node that had another release.
	MovedAtHeights map[string]uint64
	// Stragglers are the restarted nodes that have not been seen to vote yet.
	Stragglers []string
}

// GetDownLimit returns how many of the rollout's nodes may be down at once. Under a high load a start saturates its
// machine and slows every validator there, so the default is then a share of the hosts. See journal/faults-at-the-peak.md.
func (r *Rollout) GetDownLimit(current inventory.Inventory) int {
	if r.BatchSize > 0 {
		return r.BatchSize
	}
	present, isStraggler := current.Filter(inventory.NodeStatus.IsPresent), collections.BuildSet(r.Stragglers)
	otherCount := len(collections.Filter(present, func(status inventory.NodeStatus) bool {
		return !isStraggler[status.Name] && (!status.IsCastingVotes() || status.Reserved != "")
	}))
	limit := max(1, int(defaultDownShare*float64(len(present)))-otherCount, int(minBatchShare*float64(len(present))))
	if hasHighLoad(current) {
		hosts := collections.BuildSet(collections.Map(present, func(status inventory.NodeStatus) string { return status.Host }))
		return min(limit, max(int(defaultDownShare*float64(len(hosts))), minOverlappingBatchSize))
	}
	return limit
}

func hasHighLoad(current inventory.Inventory) bool {
	pendingCount := 0
	for _, status := range current.Filter(inventory.NodeStatus.IsCastingVotes) {
		pendingCount += status.Detail.PendingTransfers
	}
	return pendingCount >= minLoadedPendingCount
}

// AllowsOverlap reports whether a batch may begin while earlier nodes still start, within downLimit. The slowest of many
// nodes takes several times the usual, and the checks of a large network take as long as a start.
func (r *Rollout) AllowsOverlap(downLimit int) bool {
	return downLimit >= minOverlappingBatchSize && !r.Force && !r.Resync && !r.IsRollback
}

// AdmitNodes returns the part of batch that may stop while starting is down: within downLimit, and no archive node beside another.
func AdmitNodes(current inventory.Inventory, batch []string, starting []inventory.NodeStatus, downLimit int) []string {
	isArchive := func(status inventory.NodeStatus) bool { return status.Archive }
	if slices.ContainsFunc(starting, isArchive) {
		archives := collections.BuildSet(inventory.ListNames(current.Filter(isArchive)))
		batch = collections.Filter(batch, func(name string) bool { return !archives[name] })
	}
	return batch[:max(0, min(len(batch), downLimit-len(starting)))]
}

func (o RestartOptions) ClassifyNode(status inventory.NodeStatus) Applicability {
	switch {
	case status.MissedDrain:
		return Inapplicable
	case status.State == inventory.Draining && o.needsRestart(status):
		// Such a node restarts if it is named or matched, but a draw takes another.
		return uncertain
	}
	return ApplyIf(o.needsRestart(status))
}

func (o RestartOptions) needsRestart(status inventory.NodeStatus) bool {
	return o.Release != status.Release || o.Resync || o.RetentionBytes != 0 || len(o.HistoryStores.URLs) > 0 || o.Verify != "" || status.PID == 0 && status.Reserved == ""
}

// IsPending reports whether the rollout has yet to restart the node, or to see it leave.
func (r *Rollout) IsPending(status inventory.NodeStatus) bool {
	switch {
	case !status.IsPresent() || status.Unmanaged || status.MissedDrain || status.Release == "" && !r.IsSelected[status.Name]:
		return false
	case r.IncludesJoiners && status.Release != "" && status.Release != r.Release && r.Selector.MatchesFilters(status):
		return true
	}
	return r.IsSelected[status.Name] && !r.IsDone[status.Name] && r.needsRestart(status)
}

// ChooseBatch is the rollout's decision. It returns no nodes when none is pending on a host that answers.
func (r *Rollout) ChooseBatch(current inventory.Inventory) ([]string, error) {
	pending := current.Filter(func(status inventory.NodeStatus) bool { return r.IsPending(status) && !status.HostUnreachable })
	batch := collections.Filter(pending, func(status inventory.NodeStatus) bool { return status.Reserved == "" || r.Force })
	if err := r.CheckAgreement(current); err != nil && !r.Force {
		return nil, err
	} else if len(batch) == 0 {
		return nil, CheckUnreserved(pending)
	}
	// Nodes that do not vote cost nothing, and may be able to serve only together. Archive nodes go
	// last, because their history is the hardest to replace.
	const idleRank, voterRank, archiveRank = 0, 1, 2
	isHalted := r.mayResumeHaltedChain(current)
	batchSize, presentCount := r.GetDownLimit(current), len(current.Filter(inventory.NodeStatus.IsPresent))
	// A large network always has a few nodes that lag, and a batch of their own would take as long as a full one.
	idleCount := len(collections.Filter(batch, func(status inventory.NodeStatus) bool { return !status.IsCastingVotes() }))
	isIdleFirst := !r.AllowsOverlap(batchSize) || float64(idleCount) > minIdleShare*float64(presentCount)
	rankNode := func(status inventory.NodeStatus) int {
		if isNeeded := (status.IsCastingVotes() || !isIdleFirst) && !isHalted; status.Archive && (isNeeded || r.Resync) {
			return archiveRank
		} else if isNeeded {
			return voterRank
		}
		return idleRank
	}
	rank := slices.Min(collections.Map(batch, rankNode))
	listRank := func(rank int) []inventory.NodeStatus {
		return collections.Filter(batch, func(status inventory.NodeStatus) bool { return rankNode(status) == rank })
	}
	names := inventory.ListNames(deferProposerHost(current, r.spreadOverHosts(current, listRank(rank))))
	maxArchiveCount := max(1, len(current.Filter(func(status inventory.NodeStatus) bool { return status.Archive && status.IsServing() }))/2)
	switch {
	case rank == idleRank:
		batchSize = len(names)
	case rank == archiveRank && r.Resync:
		batchSize = 1
	case rank == archiveRank && !r.Force:
		batchSize = min(batchSize, maxArchiveCount)
	case rank == voterRank && r.AllowsOverlap(batchSize) && len(r.IsDone) > 0:
		// For the same reason, archive nodes join the last batches, with one batch to spare.
		archives, batchCount := listRank(archiveRank), (len(batch)+batchSize-1)/batchSize
		if len(archives) > (batchCount-2)*maxArchiveCount && !slices.ContainsFunc(current.Nodes, r.isArchiveOutOfService) {
			names = append(inventory.ListNames(archives[:min(len(archives), maxArchiveCount)]), names...)
		}
	}
	switch names = names[:min(len(names), batchSize)]; {
	case r.Force:
		return names, nil
	case r.Resync:
		return names, current.CanDelete(names)
	}
	return names, r.CheckStop(current, names)
}

// isArchiveOutOfService leaves the stragglers to AdmitNodes.
func (r *Rollout) isArchiveOutOfService(status inventory.NodeStatus) bool {
	return status.Archive && status.IsPresent() && !slices.Contains(r.Stragglers, status.Name) && (!status.IsServing() || status.Reserved != "" || status.DeletionAnnounced)
}

// spreadOverHosts orders nodes so that each host has one before any has two, counting its stragglers, since a start takes
// the CPU that its machine's other validators leave. Hosts with more nodes go first, so that the last batch is spread too.
func (r *Rollout) spreadOverHosts(current inventory.Inventory, nodes []inventory.NodeStatus) []inventory.NodeStatus {
	isStraggler, countsByHost, turns := collections.BuildSet(r.Stragglers), map[string]int{}, map[string]int{}
	nodes = rotateWithinHosts(current, nodes)
	for _, status := range slices.Concat(current.Filter(func(status inventory.NodeStatus) bool { return isStraggler[status.Name] && !status.IsCastingVotes() }), nodes) {
		turns[status.Name] = countsByHost[status.Host]
		countsByHost[status.Host]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b inventory.NodeStatus) int {
		return cmp.Or(turns[a.Name]-turns[b.Name], countsByHost[b.Host]-countsByHost[a.Host])
	})
}

// deferProposerHost moves the proposer, and then the other nodes of its host, to the end of nodes. Under a high load, a start
// beside it would take the CPU time that it needs for its blocks. Once it stops itself, it hands its role to a host that is done.
func deferProposerHost(current inventory.Inventory, nodes []inventory.NodeStatus) []inventory.NodeStatus {
	voteCounts, proposer := map[string]int{}, ""
	for _, status := range current.Filter(inventory.NodeStatus.IsCastingVotes) {
		if voteCounts[status.Detail.Proposer]++; voteCounts[status.Detail.Proposer] > voteCounts[proposer] {
			proposer = status.Detail.Proposer
		}
	}
	index := slices.IndexFunc(current.Nodes, func(status inventory.NodeStatus) bool { return status.Name == proposer })
	if index < 0 || !hasHighLoad(current) {
		return nodes
	}
	getPosition := func(status inventory.NodeStatus) int {
		switch {
		case status.Host != current.Nodes[index].Host:
			return 0
		case status.Name == proposer:
			return 1
		}
		return 2
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b inventory.NodeStatus) int { return getPosition(a) - getPosition(b) })
}

// rotateWithinHosts orders nodes so that consecutive hosts of a site begin with different ones of their nodes. Blocks enter a
// machine through its first validator, so a batch of first ones would break most links of the relay's trees at once.
func rotateWithinHosts(current inventory.Inventory, nodes []inventory.NodeStatus) []inventory.NodeStatus {
	namesByHost, hostIndexes, hostCountsBySite := map[string][]string{}, map[string]int{}, map[string]int{}
	for _, status := range current.Filter(inventory.NodeStatus.IsPresent) {
		if namesByHost[status.Host] == nil {
			hostIndexes[status.Host] = hostCountsBySite[status.Site]
			hostCountsBySite[status.Site]++
		}
		namesByHost[status.Host] = append(namesByHost[status.Host], status.Name)
	}
	positions := map[string]int{}
	for host, names := range namesByHost {
		for index, name := range names {
			positions[name] = (index + hostIndexes[host]) % len(names)
		}
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b inventory.NodeStatus) int {
		return cmp.Or(positions[a.Name]-positions[b.Name], hostIndexes[a.Host]-hostIndexes[b.Host])
	})
}

// CheckStop is Inventory.CanStop, but a rollback may stop any node of a network that it may resume.
func (r *Rollout) CheckStop(current inventory.Inventory, names []string) error {
	if r.mayResumeHaltedChain(current) {
		return nil
	}
	return current.CanStop(names)
}

// ListUnprovenNodes returns the nodes that must accept new blocks before batch may stop. An earlier
// command may have moved them to the release, and failed its check.
func (r *Rollout) ListUnprovenNodes(current inventory.Inventory, batch []string) []string {
	stopsVoter := slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool {
		return status.IsCastingVotes() && slices.Contains(batch, status.Name)
	})
	if r.Release == "" || r.Force || r.IsRollback || r.HasEvidence || !stopsVoter {
		return nil
	}
	return inventory.ListNames(current.Filter(func(status inventory.NodeStatus) bool {
		return status.Release == r.Release && status.State == inventory.Active && !HasInjectedFault(status)
	}))
}

// CheckAgreement is CheckDivergence. Unless the rollout is a rollback, it also fails if its release
// disagrees with another, crashes, proposes blocks that another rejects, or has outvoted nodes that it would go on to move.
func (r *Rollout) CheckAgreement(current inventory.Inventory) error {
	if err := r.CheckDivergence(current.Nodes); err != nil || r.Release == "" || r.IsRollback {
		return err
	}
	upgraded := FilterByRelease(current.Nodes, r.Release)
	if current.IsHaltedByDisagreement() || slices.ContainsFunc(upgraded, HasDisagreement) {
		return NewDisagreementError(current, r.Release)
	}
	if err := cmp.Or(r.CheckProposals(current), r.checkCrashes(upgraded)); err != nil {
		return err
	}
	outvoted := current.Filter(func(status inventory.NodeStatus) bool {
		return r.IncludesJoiners && status.Health == client.HealthDiverged && status.Release != r.Release && r.IsPending(status)
	})
	if _, rosterSize := current.GetHead(); len(outvoted) > 0 && current.IsQuorum(len(collections.Filter(upgraded, inventory.NodeStatus.IsPresent)), rosterSize) {
		return fmt.Errorf("%w from a quorum on release %s, which may be the faulty one. If it is correct, restart them by name%s", ErrDiverged, r.Release, inventory.DescribeOutliers(outvoted))
	}
	return nil
}

// checkCrashes fails if an active upgraded node that the rollout will not restart has exited with an error since a command started it.
func (r *Rollout) checkCrashes(upgraded []inventory.NodeStatus) error {
	for _, status := range upgraded {
		if status.State == inventory.Active && !r.IsPending(status) && status.LastCrash != "" && !r.Force {
			return fmt.Errorf("%w: %s %s. If release %s is the cause, roll back with 'snownet restart --release %[4]s --to-release PREVIOUS'. Otherwise run 'snownet restart %[2]s' first", ErrCrashed, status.Name, status.LastCrash, r.Release)
		}
	}
	return nil
}

// CheckDivergence fails if a node has diverged that the rollout has restarted. Unless it is a rollback,
// which nothing else could replace, it also fails for one that runs its release and is not pending.
func (r *Rollout) CheckDivergence(statuses []inventory.NodeStatus) error {
	diverged := collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		isWatched := r.IsDone[status.Name] || r.Release != "" && !r.IsRollback && status.Release == r.Release && !r.IsPending(status)
		return isWatched && status.Health == client.HealthDiverged
	})
	if len(diverged) == 0 {
		return nil
	}
	return fmt.Errorf("%w on release %s. Roll back with 'snownet restart --release %[2]s --to-release PREVIOUS'%s",
		ErrDiverged, diverged[0].Release, inventory.DescribeOutliers(diverged))
}

// mayResumeHaltedChain reports whether the rollout is a rollback, and the chain is halted by a disagreement
// or by a pending node's claim of lost votes.
func (r *Rollout) mayResumeHaltedChain(current inventory.Inventory) bool {
	return r.IsRollback && (current.IsHaltedByDisagreement() || !current.HasServingQuorum() && r.hasPendingClaimant(current))
}

// hasPendingClaimant reports whether a stalled node is disputed by one whose release the rollout has yet to change.
func (r *Rollout) hasPendingClaimant(current inventory.Inventory) bool {
	return slices.ContainsFunc(current.Filter(r.IsPending), func(claimant inventory.NodeStatus) bool {
		return claimant.Release != r.Release && slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool {
			return status.Health == client.HealthStalled && status.Detail.DisputedBy == claimant.Name
		})
	})
}

// ErrInvalidProposal is the cause of the error for a rollout whose release accepts what another rejects. Such a
// release reproduces every accepted block, so it neither diverges nor stalls before it has a quorum.
var ErrInvalidProposal = errors.New("the rollout stopped, because other nodes reject what its release proposes")

// CheckProposals fails if a node on another release has demoted one on the rollout's release for an invalid block.
func (r *Rollout) CheckProposals(current inventory.Inventory) error {
	// A demotion outlasts a restart, so it may be for a block of the node's previous release.
	hasProposed := collections.BuildSet(inventory.ListNames(current.Filter(func(status inventory.NodeStatus) bool {
		return status.Release == r.Release && status.Detail != nil && status.Detail.Counters["proposed_blocks"] > 0
	})))
	startTimes := map[string]int64{}
	for _, status := range FilterByRelease(current.Filter(inventory.NodeStatus.IsPresent), r.Release) {
		if status.ReleaseStartedAtUnixMs != 0 {
			startTimes[status.Name] = status.ReleaseStartedAtUnixMs
		} else if status.Detail != nil {
			startTimes[status.Name] = status.Detail.StartedAtUnixMs
		}
	}
	witnesses := current.Filter(func(status inventory.NodeStatus) bool { return status.Release != r.Release && status.IsCastingVotes() })
	for _, witness := range witnesses {
		for _, demotion := range witness.Detail.Demotions {
			if hasProposed[demotion.Name] && demotion.Fault == string(peers.Invalid) && demotion.Height > r.MovedAtHeights[demotion.Name] {
				return NewInvalidProposalError(r.Release, fmt.Sprintf("%s reports that %s %s at height %d", witness.Name, demotion.Name, demotion.Fault, demotion.Height))
			}
		}
		for _, proposal := range witness.Detail.InvalidProposals {
			// Both times are from the proposer's clock.
			if startedAt, isOnRelease := startTimes[proposal.Proposer]; isOnRelease && proposal.TimeUnixMs >= startedAt {
				return NewInvalidProposalError(r.Release, fmt.Sprintf("%s reports that %s %s at height %d", witness.Name, proposal.Proposer, peers.Invalid, proposal.Height))
			}
		}
	}
	return nil
}

func NewInvalidProposalError(release, evidence string) error {
	return fmt.Errorf("%w: %s. Roll back with 'snownet restart --release %s --to-release PREVIOUS', or run 'snownet restart --all --to-release %[3]s --force' if that release is the correct one", ErrInvalidProposal, evidence, release)
}
