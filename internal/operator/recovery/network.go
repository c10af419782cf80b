package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/storage/label"
)

// maxOpenDisks bounds the disks that are read at once. Each holds its log in memory.
const maxOpenDisks = 16

// undecidedBlockMargin covers the blocks that were proposed, but not yet accepted, when disks were lost.
const undecidedBlockMargin = 8

// Options modify Recover.
type Options struct {
	// Force starts an epoch even if a quorum's disks are intact.
	Force bool
	// Destroyed names the hosts that do not answer and never run again, nodes that are no survivors, and keys whose votes are lost.
	Destroyed []string
	// Keep, unless zero, is the last block of the branch to keep, or a recent ancestor that no other branch has.
	Keep chain.Hash
	// TrustSnapshot allows an epoch although Plan.UncheckedSnapshotHeight is set.
	TrustSnapshot bool
	// Release verifies the undecided blocks, and runs a new epoch. It may be empty if the nodes can be running only one.
	Release string
	// Confirm is called before a new epoch is written. An error cancels the recovery.
	Confirm func(context.Context, *Report) error
}

// Report describes a recovery.
type Report struct {
	// Plan is nil if a quorum was serving, so that no node was stopped.
	*Plan
	// Release is the one that verified the locked blocks.
	Release string `json:"release,omitempty"`
	// Moved nodes ran another release, and now run Release.
	Moved []string `json:"moved,omitempty"`
	// Unreadable maps each node whose disk counts as lost, because it could not be read, to the cause.
	Unreadable map[string]string `json:"unreadable,omitempty"`
}

// recoverer holds the state of one call of Recover.
type recoverer struct {
	network  *apply.Executor
	genesis  *chain.Genesis
	options  Options
	beganAt  time.Time
	releases []observe.ReleaseSummary
	release  host.Release
	// stoppedAt is when the last node was stopped from which an old validator could get a block.
	stoppedAt time.Time
	// runningNames are the nodes that had caught up and were not cut off when the recovery began.
	runningNames []string
	applyAction  func(context.Context, host.ActionRequest) ([]string, error)
	disks        hostDisks
	report       *Report
	// unrecordedNames are the nodes that lack the record of the new epoch, or keep a release that may ignore it.
	unrecordedNames []string
	// storeCopyTarget is the node that has got the blocks of the history stores, after the operator's confirmation.
	storeCopyTarget string

	// answeredHosts has the address of each host that has answered during this recovery.
	answeredHosts []string
	// interruptedNames are the nodes whose disks the last survey has not read, because such a host then failed.
	interruptedNames []string

	// keep is Options.Keep, and then the head of the branch that it has selected.
	keep ancestry.Head
	// isKeepStored says that only the history stores held the block of Options.Keep. Keeping it takes a new epoch.
	isKeepStored bool
	// keepsStoredRival says that keep is an active node's head, above which the disks hold one branch and the stores that of Options.Keep.
	keepsStoredRival bool

	// surveyBranch sets the remaining fields. nodes are those of members whose disks could be read.
	guard          quorumGuard
	members        []inventory.NodeStatus
	nodes, drained []Node
	branch         Branch
}

// Recover stops the network, makes and applies a Plan, and starts the network again. After an
// error the nodes may be stopped; calling Recover again finishes the work. A network in which a
// quorum serves is otherwise left alone.
func Recover(ctx context.Context, network *apply.Executor, options Options) (*Report, error) {
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, err
	}
	ctx, endRecovery, err := cluster.BeginRecovery(ctx, network)
	if err != nil {
		return nil, err
	}
	defer endRecovery()
	r := &recoverer{network: network, genesis: genesis, options: options, beganAt: time.Now(), keep: ancestry.Head{BlockID: options.Keep}}
	if err := r.updateGuard(ctx); err != nil {
		return nil, err
	}
	for firstHeight, _ := r.guard.GetHead(); r.guard.HasServingQuorum() && !options.Force; {
		if r.guard.isQuorumLasting(firstHeight + genesis.Parameters.Depth + undecidedBlockMargin) {
			return &Report{}, cluster.FinishRecovery(ctx, network)
		}
		clock.Sleep(ctx, contactPollInterval)
		if err := r.updateGuard(ctx); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(network.CheckNotRestoredSince(ctx), r.guard.checkBeforeStopping()); err != nil {
		return nil, err
	}
	if r.releases, err = network.ListReleases(ctx); err != nil {
		return nil, err
	}
	hasUnknownNodes := slices.ContainsFunc(r.guard.Nodes, func(node inventory.NodeStatus) bool { return node.IsPresent() && node.Release == "" })
	if r.release, err = chooseRelease(options.Release, r.releases, hasUnknownNodes); err != nil {
		return nil, err
	}
	r.report, r.disks = &Report{Release: r.release.Name}, hostDisks{hosts: map[string]host.Host{}, release: r.release.Name}
	r.runningNames = inventory.ListNames(r.guard.Filter(func(node inventory.NodeStatus) bool {
		return isOnChain(node) && node.Detail.FirstServedAtUnixMs != 0 && !node.HasNetworkFault()
	}))

	network.ReportProgress("stopping all nodes")
	if _, err := cluster.Down(ctx, network, cluster.DownOptions{IsForRecovery: true}); err != nil {
		network.ReportProgress("%v", err) // The guard decides whether the nodes that were not stopped matter.
	}
	if err := cluster.MigrateNodes(ctx, network, r.release.Name); err != nil {
		return nil, err
	}
	r.stoppedAt = time.Now()
	if err := cluster.CreateRestoredNodes(ctx, network, r.release.Name, r.guard.destroyedNodes); err != nil {
		return nil, fmt.Errorf("create the nodes of restored data directories: %w; no epoch was started, and the nodes stay stopped", err)
	}
	r.guard.waitUntilUnmanagedStall(ctx)
	err = network.RunWithAllNodes(ctx, func(applyAction func(context.Context, host.ActionRequest) ([]string, error)) error {
		r.applyAction = applyAction
		if err := r.planRecovery(ctx); err != nil {
			return err
		}
		return r.applyPlan(ctx)
	})
	if cause := context.Cause(ctx); errors.Is(cause, spec.ErrNetworkStopped) {
		return nil, cause
	} else if err != nil {
		return nil, err
	}
	expectedShare := float64(len(r.nodes)-len(r.report.Forked)) / float64(len(r.members))
	return r.report, cluster.StartRecovered(ctx, network, cluster.DefaultMinReady*expectedShare)
}

// planRecovery sets the report's Plan. Before it settles for a new epoch, it looks for validators that still run.
func (r *recoverer) planRecovery(ctx context.Context) error {
	if err := r.surveyKeptBranch(ctx); err != nil {
		return err
	}
	planErr := r.buildPlan(ctx)
	contactIf := func(isNeeded bool) (bool, error) {
		if !isNeeded {
			return false, nil
		} else if err := r.checkNoStoredRivalIsKeepable(ctx); err != nil {
			return false, err
		}
		return true, r.contactPeers(ctx)
	}
	for _, collectBlocks := range []func() (hasChanged bool, err error){
		func() (bool, error) { return contactIf(r.mayMissValidators()) },
		func() (bool, error) { return contactIf(len(r.listNodesAhead()) > 0) },
		func() (bool, error) {
			if planErr != nil {
				return false, nil
			}
			return r.searchWithoutQuorum(ctx)
		},
		func() (bool, error) { return r.copyFromStores(ctx) },
	} {
		if len(r.nodes) == 0 || !errors.Is(planErr, ErrNoSurvivors) && (planErr != nil || !r.report.StartsEpoch) {
			break
		}
		if hasChanged, err := collectBlocks(); err != nil {
			return wrapBeforeEpoch(err)
		} else if hasChanged {
			if err := r.surveyBranch(ctx); err != nil {
				return err
			}
			planErr = r.buildPlan(ctx)
		}
	}
	var advice string
	if errors.Is(planErr, ErrNoSurvivors) {
		if err := cmp.Or(r.checkNoSurveyWasInterrupted(), r.guard.checkNoIntactDiskIsUnread()); err != nil {
			return wrapBeforeEpoch(err)
		}
		advice = ". If all disks are lost, run 'snownet restore' with a backup"
	}
	if errors.Is(planErr, ErrNoSurvivors) && len(r.report.Unreadable) == 0 && !r.options.Force {
		return fmt.Errorf("%w, and the nodes stay stopped. Restore a disk or, if none ever held a block, pass --force to start from the genesis%s", planErr, advice)
	} else if planErr != nil {
		return fmt.Errorf("%w; %d disks could not be read, and the nodes stay stopped%s", planErr, len(r.report.Unreadable), advice)
	}
	return nil
}

func wrapBeforeEpoch(err error) error {
	return fmt.Errorf("%w; no epoch was started, and the nodes stay stopped", err)
}

// mayMissValidators reports whether validators may have joined that no disk knows of: the disks are no
// quorum, and none of their nodes was in touch with the network.
func (r *recoverer) mayMissValidators() bool {
	hasQuorum := r.report.Plan != nil && r.guard.IsQuorum(r.report.IntactCount, r.report.RosterSize)
	return !hasQuorum && !r.wasAnyNodeRunning()
}

func (r *recoverer) wasAnyNodeRunning() bool {
	return slices.ContainsFunc(r.nodes, func(node Node) bool { return slices.Contains(r.runningNames, node.Name) })
}

// surveyBranch reads the disks, selects r.branch, and gives its head to one of r.nodes, unless there is none.
func (r *recoverer) surveyBranch(ctx context.Context) (err error) {
	for hasCopied := true; hasCopied; {
		if err := r.surveyNodes(ctx); err != nil || len(r.nodes) == 0 {
			return err
		}
		if hasCopied, err = r.selectAndCompleteBranch(ctx); err != nil {
			return wrapBeforeEpoch(err)
		}
		if !r.keep.BlockID.IsZero() {
			r.keep = r.branch.Head
		}
	}
	r.markDisputedDisks(ctx)
	return nil
}

// selectAndCompleteBranch sets r.branch, and returns the result of completeBranch.
func (r *recoverer) selectAndCompleteBranch(ctx context.Context) (hasCopied bool, err error) {
	if r.keepsStoredRival {
		r.branch, err = findBranch(ctx, r.disks, listNodesUpTo(r.nodes, r.keep.Height), nil, r.keep)
		return false, err
	}
	if r.branch, err = findBranch(ctx, r.disks, r.listValidators(), r.drained, r.keep); err != nil {
		return false, err
	}
	if !slices.ContainsFunc(r.nodes, func(node Node) bool { return node.Head == r.branch.Head }) {
		if err := r.checkNoStoredRivalIsKeepable(ctx); err != nil {
			return false, err
		}
	}
	return completeBranch(ctx, r.disks, r.branch, r.nodes, r.drained)
}

// listValidators returns r.nodes and the unmanaged validators that run.
func (r *recoverer) listValidators() []Node {
	nodes := slices.Clone(r.nodes)
	for _, running := range r.guard.listRunningUnmanaged() {
		node := Node{Name: running.Name, IsRunning: true}
		if running.Detail.Epoch != nil && node.BlockID.UnmarshalText([]byte(running.Detail.AcceptedBlockID)) == nil {
			node.Epoch, node.Height = *running.Detail.Epoch, running.AcceptedHeight
		}
		if node.Key.UnmarshalText([]byte(running.Detail.ValidatorID)) == nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (r *recoverer) listReachableMembers() []inventory.NodeStatus {
	return slices.DeleteFunc(slices.Clone(r.members), func(node inventory.NodeStatus) bool { return node.HostUnreachable })
}

func (r *recoverer) buildPlanInput() PlanInput {
	return PlanInput{Branch: r.branch, Nodes: r.listValidators(), Drained: r.drained, AnnouncedEpoch: r.guard.recorded.Epoch, Force: r.options.Force || r.isKeepStored, Now: time.Now()}
}

func (r *recoverer) buildPlan(ctx context.Context) (err error) {
	if len(r.nodes) == 0 {
		return ErrNoSurvivors
	}
	input := r.buildPlanInput()
	if r.report.Plan, err = BuildPlan(ctx, r.disks, r.genesis.Parameters, input); err != nil {
		return err
	}
	for _, member := range slices.Concat(r.report.rosters...) {
		isMember := func(node Node) bool { return node.Name == member.Name }
		if r.report.Unreadable[member.Name] == "" && !slices.ContainsFunc(input.Nodes, isMember) && !slices.ContainsFunc(r.drained, isMember) {
			r.report.Unreadable[member.Name] = "no host of this network holds its disk"
		}
	}
	return r.checkNoDiskIsUnread()
}

// checkNoDiskIsUnread refuses a start from the genesis beside an unread disk, which may hold the whole chain.
func (r *recoverer) checkNoDiskIsUnread() error {
	if !r.report.isFromGenesis {
		return nil
	}
	// Such a host may also hold an unlisted copy of a node.
	if silentHosts := r.guard.listUndeclaredHosts(); len(silentHosts) > 0 {
		return fmt.Errorf("%w, but host %s does not answer and is not named with --destroyed", ErrNoSurvivors, inventory.FormatNames(silentHosts))
	} else if len(r.report.Unreadable) > 0 {
		return ErrNoSurvivors
	}
	return nil
}

// applyPlan asks before a new epoch, and writes the Plan to the hosts and the survivors.
func (r *recoverer) applyPlan(ctx context.Context) error {
	plan := r.report.Plan
	reachable := r.listReachableMembers()
	moved := listNodesToMove(reachable, r.releases, r.release, plan.StartsEpoch)
	r.report.Moved = inventory.ListNames(moved)
	if plan.StartsEpoch {
		if err := r.confirmEpoch(ctx); err != nil {
			return err
		}
	}
	err := r.moveNodes(ctx, moved)
	if err == nil && plan.StartsEpoch {
		// A destroyed node may have kept its release. This refusal must precede the survivors' record of the epoch.
		if err = r.guard.checkDestroyedCannotVote(plan, r.unrecordedNames); err == nil {
			err = r.announceEpoch(ctx, reachable)
		}
	}
	if err == nil && plan.StartsEpoch {
		err = r.network.RecordRecovery(ctx, spec.RecoveryRecord{Epoch: plan.Epoch, Members: plan.Survivors, DestroyedInstances: r.guard.recorded.DestroyedInstances})
	}
	if err == nil && plan.StartsEpoch {
		err = r.waitUntilOldAnswersAreUnconfirmed(ctx)
	}
	if err == nil {
		r.disks.planEpoch = &plan.Epoch
		err = errors.Join(runForEach(plan.Survivors, func(_ int, name string) error { return plan.Apply(ctx, r.disks, name) })...)
		if plan.StartsEpoch {
			err = errors.Join(err, r.recordEpoch(ctx))
		}
	}
	if err != nil {
		return fmt.Errorf("%w; run 'snownet recover' again, and name a node whose disk cannot be repaired with --destroyed", err)
	}
	if err := cluster.ReplaceLostArchives(ctx, r.network, r.guard.Inventory, r.guard.listLostNodes(), plan.Survivors); err != nil {
		return fmt.Errorf("%w; run 'snownet recover' again", err)
	}
	return context.Cause(ctx)
}

// waitUntilOldAnswersAreUnconfirmed must precede the first write of the epoch's block: after an interruption,
// any command that starts a survivor starts that epoch.
func (r *recoverer) waitUntilOldAnswersAreUnconfirmed(ctx context.Context) error {
	if r.guard.mayAnyValidatorRun(r.report.Plan) {
		clock.Sleep(ctx, time.Until(r.stoppedAt.Add(client.MaxConfirmationAge)))
	}
	return context.Cause(ctx)
}

// checkRunningNodes fails if the epoch of the Plan must not start.
func (r *recoverer) checkRunningNodes(ctx context.Context) error {
	if err := cmp.Or(r.checkNoSurveyWasInterrupted(), r.guard.checkPlan(r.report.Plan), r.guard.checkDestroyedCannotVote(r.report.Plan, r.listUnwritableDestroyed(ctx)),
		r.checkNoNodeIsAhead(), r.guard.checkUnmanagedAnswer(r.report.Plan), r.guard.checkNoCopyIsUnread(r.report.Plan, slices.Concat(r.listValidators(), r.drained)),
		r.checkSnapshotIsTrusted()); err != nil {
		if r.storeCopyTarget != "" {
			return fmt.Errorf("%w\nNo epoch was started, but %s keeps the confirmed blocks of the history stores", err, r.storeCopyTarget)
		}
		return fmt.Errorf("%w\nNo chain was changed, and 'snownet up' starts the other nodes again", err)
	}
	return nil
}

// noteSurveyFailure records node if err says nothing about its disk, although its host has answered during this recovery.
func (r *recoverer) noteSurveyFailure(node inventory.Node, err error) {
	if node.Host != inventory.LocalHost && slices.Contains(r.answeredHosts, node.Host) && !agent.IsAnswer(err) && !isDiskIntact(err) {
		r.interruptedNames = append(r.interruptedNames, node.Name)
	}
}

// checkNoSurveyWasInterrupted keeps a restart of an agent from dropping the blocks of an intact disk.
func (r *recoverer) checkNoSurveyWasInterrupted() error {
	names := slices.DeleteFunc(slices.Clone(r.interruptedNames), func(name string) bool { return slices.Contains(r.guard.destroyedNodes, name) })
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("refused, because the host of %s failed during the recovery (%s), and its disk may hold newer blocks: run 'snownet recover' again",
		inventory.FormatNames(names), r.report.Unreadable[names[0]])
}

// confirmEpoch checks the running nodes before the operator's answer and, since that may take long, after it.
// It does not ask again after a copy from the history stores, which a refusal could not undo.
func (r *recoverer) confirmEpoch(ctx context.Context) error {
	if err := r.checkRunningNodes(ctx); err != nil || r.storeCopyTarget != "" {
		return err
	}
	askedAt := time.Now()
	if err := r.options.Confirm(ctx, r.report); err != nil || time.Since(askedAt) < inventory.DirectProbeTimeout {
		return cmp.Or(err, context.Cause(ctx))
	}
	if err := r.updateGuard(ctx); err != nil {
		return err
	}
	return r.checkRunningNodes(ctx)
}

// updateGuard observes the listed nodes, and the unmanaged ones that any record names.
func (r *recoverer) updateGuard(ctx context.Context) (err error) {
	guard := quorumGuard{connector: r.network.GetConnector(), genesisHash: r.genesis.Hash, unreadable: r.guard.unreadable, hasIntactFiles: r.guard.hasIntactFiles}
	if guard.Inventory, err = r.network.GetInventory(ctx); err != nil {
		return err
	}
	current, err := r.network.ReadState()
	if err != nil {
		return err
	}
	guard.MayRunRelease1, guard.deletedNodes = r.genesis.IsFromRelease1, current.Registry.Deleted
	for _, node := range guard.Nodes {
		if !node.Unmanaged && !node.HostUnreachable && guard.SilentHosts[node.Host] == "" && !slices.Contains(r.answeredHosts, node.Host) {
			r.answeredHosts = append(r.answeredHosts, node.Host)
		}
	}
	if guard.recorded, err = cluster.FetchRecoveryRecord(ctx, r.network, guard.Inventory); err != nil {
		return err
	}
	// A node may run although its agent is silent, or has been restarted with another directory.
	inventory.ProbeNodes(ctx, r.network.GetConnector(), guard.Nodes, guard.genesisHash, func(node inventory.NodeStatus) bool { return node.IsPresent() && node.PID == 0 && node.Detail == nil })
	guard.addUnmanagedNodes(ctx, current.UnmanagedNodes, true)
	r.addKnownPeers(ctx, &guard)
	err = guard.resolveDestroyed(r.options.Destroyed)
	r.guard = guard
	return err
}

// surveyNodes reads the disks of the present nodes, the drained ones and the unlisted copies, and fills report.Unreadable.
func (r *recoverer) surveyNodes(ctx context.Context) (err error) {
	r.members, r.nodes, r.drained, r.interruptedNames, r.report.Unreadable = nil, nil, nil, nil, map[string]string{}
	if err := r.updateGuard(ctx); err != nil {
		return fmt.Errorf("%w; the other nodes stay stopped", err)
	}
	r.guard.unreadable, r.guard.hasIntactFiles = map[string]string{}, map[string]bool{}
	listed := r.guard.listDiskHolders()
	// An unlisted copy of a node may hold the only copy of a block. Like a drained node, it gets no vote.
	copies, err := r.network.ListUnlistedCopies(ctx)
	if err != nil {
		return err
	}
	for _, node := range copies {
		node.Name, node.State = node.Name+copyHostSeparator+node.Host, inventory.Drained
		listed = append(listed, inventory.NodeStatus{Node: node})
	}
	for _, node := range listed {
		if r.disks.hosts[node.Name], err = r.network.ConnectHost(node.Host); err != nil {
			return err
		}
	}
	r.network.ReportProgress("reading %d disks", len(listed))
	surveys := make([]Survey, len(listed))
	surveyErrors := runForEach(listed, func(index int, node inventory.NodeStatus) (err error) {
		if node.HostUnreachable {
			return errors.New("the host does not answer")
		}
		surveys[index], err = r.disks.TakeSurvey(ctx, node.Name)
		return err
	})
	for index, node := range listed {
		if node.IsPresent() {
			r.members = append(r.members, node)
		}
		switch surveyed, err := (Node{Name: node.Name, Site: node.Site, Survey: surveys[index]}), surveyErrors[index]; {
		case err != nil:
			r.network.ReportProgress("%s: %v", node.Name, err)
			r.noteSurveyFailure(node.Node, err)
			if r.report.Unreadable[node.Name] = err.Error(); !node.IsPresent() || !node.HostUnreachable {
				hasOtherLabel := slices.Contains([]label.Reason{label.Unlabeled, label.OtherInstance, label.OtherOwner}, node.Disk.Reason)
				r.guard.unreadable[node.Name], r.guard.hasIntactFiles[node.Name] = err.Error(), hasOtherLabel || isDiskIntact(err)
			}
		case node.IsPresent() && !slices.Contains(r.guard.destroyedNodes, node.Name):
			r.nodes = append(r.nodes, surveyed)
		default:
			surveyed.isDestroyed = slices.Contains(r.guard.destroyedNodes, node.Name)
			r.drained = append(r.drained, surveyed)
		}
	}
	r.addKnownPeers(ctx, &r.guard)
	return context.Cause(ctx)
}

// listDiskHolders returns the present nodes of the hosts, and the drained ones that may still have files.
func (g quorumGuard) listDiskHolders() []inventory.NodeStatus {
	holders := g.Filter(func(node inventory.NodeStatus) bool {
		mayHaveFiles := hasFiles(node) || !node.RecordMissing && !slices.Contains(g.destroyedNodes, node.Name)
		return !node.Unmanaged && (node.IsPresent() || node.State == inventory.Drained && mayHaveFiles)
	})
	for index, node := range holders {
		if node.State == inventory.Drained && g.SilentHosts[node.Host] != "" {
			holders[index].HostUnreachable = true // An inventory sets it only for a present node.
		}
	}
	return holders
}

// hasFiles reports whether the host of node holds data of it. It reports a release only then.
func hasFiles(node inventory.NodeStatus) bool { return node.Release != "" }

// hasRecord is hasFiles for a node whose host answers, and is also true if that host reports why it cannot read the node's record.
func hasRecord(node inventory.NodeStatus) bool {
	return hasFiles(node) || node.Reason != "" && !node.RecordMissing
}

// runForEach calls run concurrently, and returns its result for each value.
func runForEach[T any](values []T, run func(index int, value T) error) []error {
	results := make([]error, len(values))
	var group errgroup.Group
	group.SetLimit(maxOpenDisks)
	for index, value := range values {
		group.Go(func() error {
			results[index] = run(index, value)
			return nil
		})
	}
	_ = group.Wait() // The errors are in results.
	return results
}
