package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/process"
)

// Drain makes the selected nodes finish their transfers, leave the roster and exit, and returns
// their names. They leave only when other nodes hold all their blocks, and an archive node first
// hands over its role. Drain fails with inventory.ErrQuorum, and changes nothing, unless the
// remaining voters are a quorum of the remaining roster.
func (n *Network) Drain(ctx context.Context, selector Selector) ([]string, error) {
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	evicted, err := n.drainAbsentArchives(ctx, selector.Names)
	selector.Names = filterSlice(selector.Names, func(name string) bool { return !slices.Contains(evicted, name) })
	if err != nil || len(evicted) > 0 && len(selector.Names) == 0 {
		return evicted, err
	}
	selected, err := n.resolveSelector(ctx, selector, classifyDrain)
	if err != nil {
		return nil, err
	}
	names := inventory.ListNames(selected)
	if err := n.reserveLeavers(ctx, names); errors.Is(err, inventory.ErrHistory) {
		return nil, fmt.Errorf("%w. Start it, give those heights up with 'snownet discard --force', or give up a dead host with 'snownet host remove --force'", err)
	} else if err != nil {
		return nil, err
	}
	return append(names, evicted...), n.drainInStages(ctx, names)
}

func classifyDrain(status NodeStatus) applicability {
	switch {
	case status.State == inventory.Creating || status.Paused && status.Reserved == "":
		return inapplicable
	case status.HostUnreachable:
		return uncertain
	case status.State != inventory.Active && status.Orphaned:
		return interrupted
	case status.State == inventory.Draining || status.State == inventory.Active && (status.Health == inventory.HealthStopped || status.Reserved != ""):
		// Such a node drains if it is named or matched, but a draw takes another.
		return uncertain
	}
	return applyIf(status.State == inventory.Active)
}

func (n *Network) reserveLeavers(ctx context.Context, names []string) error {
	_, err := n.reserveNodes(ctx, reservation.Delete, decideDrain(names))
	if errors.Is(err, inventory.ErrQuorum) {
		return fmt.Errorf("%w. Start or add nodes first", err)
	}
	return err
}

func decideDrain(names []string) decision {
	return func(current inventory.Inventory) ([]string, error) {
		leaving := current.Filter(func(status NodeStatus) bool { return slices.Contains(names, status.Name) && status.IsPresent() })
		if err := checkUnreserved(leaving); err != nil || len(leaving) == 0 {
			return nil, err
		}
		if err := current.CanLeave(names); err != nil {
			return nil, err
		}
		// The blocks of a node that cannot be reached cannot be copied either.
		absent := filterSlice(leaving, func(status NodeStatus) bool { return isUncontrolled(status) && status.Detail == nil })
		return names, checkMissingHeights(current, inventory.ListNames(absent))
	}
}

// checkMissingHeights fails if one of silent, which are nodes or hosts, may hold the only copy of a block.
func checkMissingHeights(current inventory.Inventory, silent []string) error {
	missing := current.ListMissingHeights()
	if len(silent) > 0 && len(missing) > 0 && current.MayHaveArchive() {
		return fmt.Errorf("%w: no node that answers holds heights %s, and %s may", inventory.ErrHistory, missing, inventory.FormatNames(silent))
	}
	return nil
}

// isUncontrolled reports whether no host can be asked to start or stop the node.
func isUncontrolled(status NodeStatus) bool {
	return status.Unmanaged || status.HostUnreachable || status.RecordMissing && status.IsPresent()
}

// drainReservedNodes drains nodes that decideDrain has admitted.
func (n *Network) drainReservedNodes(ctx context.Context, names []string) error {
	var unfinished []NodeStatus
	err := n.updateNodes(ctx, names, func(entry *nodeEntry) {
		if entry.State != inventory.Drained {
			entry.State, entry.Owner = inventory.Draining, n.Environment.IdentifySelf()
			unfinished = append(unfinished, NodeStatus{Node: entry.Node})
		}
	})
	if err != nil {
		return err
	}
	n.ReportProgress("draining %s", inventory.FormatNames(names))
	leavers, asked, err := n.handOverAndAskToLeave(ctx, names)
	if err != nil && len(asked) == 0 {
		return err
	}
	// An interrupted drain may have made these leave, and not have restored the archive count.
	departed := filterSlice(unfinished, func(status NodeStatus) bool { return !slices.Contains(inventory.ListNames(leavers), status.Name) })
	allLeavers := slices.Concat(leavers, departed)
	err = errors.Join(err, n.restoreArchiveCount(ctx, allLeavers))
	// No host has recorded the drain of these. Their eviction may need a leaver that waitForDepartures restarts.
	uncontrolled := filterSlice(leavers, isUncontrolled)
	err = errors.Join(err, n.RecordEvent(events.Event{Action: events.Drain, Nodes: inventory.ListNames(uncontrolled)}),
		n.waitForDepartures(ctx, asked), n.waitForEviction(ctx, uncontrolled))
	if err != nil {
		return err
	}
	n.retireUnwritableLeavers(ctx, leavers)
	// An archive node that left by itself has also left the archive set.
	archiveNames := inventory.ListNames(filterSlice(allLeavers, func(status NodeStatus) bool { return status.Archive }))
	err = n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.State, entry.Owner = inventory.Drained, process.Identity{} })
	return errors.Join(err, n.RecordEvent(events.Event{Action: events.Leave, Nodes: names}), n.RemoveArchives(ctx, archiveNames))
}

// handOverAndAskToLeave returns the results of waitForCopies, and of the drain action on those
// leavers that a host controls.
func (n *Network) handOverAndAskToLeave(ctx context.Context, names []string) (leavers []NodeStatus, asked []string, err error) {
	for {
		if leavers, err = n.waitForIntactCopies(ctx, names); err != nil {
			return nil, nil, err
		}
		if err := n.markUnwritableLeavers(ctx, leavers); err != nil {
			return nil, nil, err
		}
		controlled := filterSlice(leavers, func(status NodeStatus) bool { return !isUncontrolled(status) })
		err = n.runAnnounced(ctx, leavers, func(current inventory.Inventory) error { return checkLeaversAgain(current, leavers) }, func(ctx context.Context) (err error) {
			if err := n.askThroughAPI(ctx, filterSlice(leavers, isUncontrolled)); err != nil {
				return err
			}
			asked, err = n.applyAction(ctx, host.ActionRequest{Action: host.Drain, Names: inventory.ListNames(controlled)})
			return err
		})
		if !errors.Is(err, inventory.ErrHistory) {
			return leavers, asked, err
		}
		clock.Sleep(ctx, rand.N(maxRetryDelay))
	}
}

// checkLeaversAgain is checkHandOver. It also fails if another operator has made one of leavers an archive
// node since they were observed, because that one must hand over its role too.
func checkLeaversAgain(current inventory.Inventory, leavers []NodeStatus) error {
	wasPruning := buildSet(inventory.ListNames(filterSlice(leavers, func(status NodeStatus) bool { return !status.Archive })))
	if promoted := current.Filter(func(status NodeStatus) bool { return status.Archive && wasPruning[status.Name] }); len(promoted) > 0 {
		return fmt.Errorf("%w: %s has become an archive node", inventory.ErrHistory, promoted[0].Name)
	}
	return checkHandOver(current, inventory.ListNames(leavers))
}

// waitForDepartures waits until the named nodes have left the roster and exited. A node that executes
// no blocks, as on a full disk, never learns that it has left, so it is retired once its peers say so.
// So is one that has diverged or exited, which the network evicts if it has a quorum without that node.
func (n *Network) waitForDepartures(ctx context.Context, names []string) error {
	restarter := newLeaverRestarter(n)
	for {
		remaining, err := n.waitForRunningLeavers(ctx, names, restarter)
		if err == nil {
			err = n.waitForFailedLeavers(ctx, filterSlice(remaining, hasFailed), restarter)
		}
		if errors.Is(err, errLeaversRestarted) {
			continue
		} else if err != nil {
			return err
		}
		_, err = n.applyAction(ctx, host.ActionRequest{Action: host.Retire, Names: inventory.ListNames(remaining)})
		return err
	}
}

// waitForRunningLeavers waits until each named node has drained, has failed or can be retired. It returns those that have not drained.
func (n *Network) waitForRunningLeavers(ctx context.Context, names []string, restarter leaverRestarter) ([]NodeStatus, error) {
	leavers, latest, isReported := leaverTracker{}, map[string]NodeStatus{}, map[string]bool{}
	var observed observation
	var observedAt time.Time
	observeNetwork := func() observation {
		if time.Since(observedAt) >= progressInterval {
			observed, _ = n.observeNodes(ctx, nil, decisionLimits) // After an error the roster is unknown.
			observedAt = time.Now()
		}
		return observed
	}
	restartable := map[string]NodeStatus{}
	err := n.waitForEach(ctx, "leave the roster", names, func(status NodeStatus) bool {
		latest[status.Name] = status
		if restarter.shouldRestart(status, observeNetwork) {
			restartable[status.Name] = status
		}
		// The running leavers may need the vote of an exited one, so that one ends the wait for all.
		if len(restartable) > 0 || status.State == inventory.Drained || hasFailed(status) {
			return true
		}
		shouldRetire := leavers.shouldRetire(status, time.Now(), observeNetwork)
		if leavers.isBehind(status.Name) && status.Detail.PendingTransfers > 0 && !isReported[status.Name] {
			isReported[status.Name] = true
			n.ReportProgress("%s is outside the roster and has %d pending transfers. It stops once its link or disk has kept it behind for %s, and its clients must resend them",
				status.Name, status.Detail.PendingTransfers, leaverPendingTimeout)
		}
		return shouldRetire
	})
	if err == nil && len(restartable) > 0 {
		exited := slices.Collect(maps.Values(restartable))
		n.recordExitedLeavers(exited)
		err = restarter.restartLeavers(ctx, exited)
	}
	return filterSlice(slices.Collect(maps.Values(latest)), NodeStatus.IsPresent), err
}

// waitForFailedLeavers stops those of failed that have diverged, and waits for the eviction of all.
func (n *Network) waitForFailedLeavers(ctx context.Context, failed []NodeStatus, restarter leaverRestarter) error {
	diverged := filterSlice(failed, func(status NodeStatus) bool { return status.Health == client.HealthDiverged })
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Stop, Names: inventory.ListNames(diverged)}); err != nil {
		return err
	}
	n.recordExitedLeavers(failed)
	return n.observeUntilEvicted(ctx, failed, func(observed observation) error {
		return restarter.restartLeavers(ctx, filterSlice(failed, func(status NodeStatus) bool {
			return restarter.shouldRestart(status, func() observation { return observed })
		}))
	})
}

// askThroughAPI asks those of nodes that answer to leave.
func (n *Network) askThroughAPI(ctx context.Context, nodes []NodeStatus) error {
	if len(nodes) == 0 {
		return nil
	}
	current, stateErr := n.readState()
	credential, err := p2p.ReadCredential(n.getPath(CredentialFileName))
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, decisionLimits.probeTimeout)
	defer cancel()
	var requests errgroup.Group
	for _, node := range nodes {
		requests.Go(func() error {
			api := n.newNodeClient(node.APIURL)
			status, err := inventory.Probe(ctx, api, node.Name, current.GenesisHash)
			if err == nil && status.Health != client.HealthDraining {
				_, err = api.Drain(ctx, client.DrainRequest{Token: credential.ComputeDrainToken(status.ValidatorID)})
			}
			if client.HasCode(err, client.CodeForbidden) || client.HasCode(err, client.CodeNotFound) {
				return fmt.Errorf("ask %s to leave: %w", node.Name, err)
			}
			return nil
		})
	}
	return requests.Wait()
}

// waitForEviction repeats askThroughAPI until the roster no longer has nodes. The network
// evicts those that do not answer.
func (n *Network) waitForEviction(ctx context.Context, nodes []NodeStatus) error {
	return n.observeUntilEvicted(ctx, nodes, func(observation) error { return nil })
}

// observeUntilEvicted is waitForEviction. An error of visit, which gets each observation, ends the wait.
func (n *Network) observeUntilEvicted(ctx context.Context, nodes []NodeStatus, visit func(observation) error) error {
	if len(nodes) == 0 {
		return nil
	}
	genesis, err := n.GetGenesis()
	if err != nil {
		return err
	}
	progressTimeout := n.progressTimeout + genesis.Parameters.EvictionTimeout()
	return n.waitUntilObserved(ctx, "leave the roster, or be evicted", nil, progressTimeout, func(observed observation) ([]NodeStatus, error) {
		if err := visit(observed); err != nil {
			return nil, err
		}
		return filterSlice(nodes, func(node NodeStatus) bool { return observed.isMember == nil || observed.isMember[node.Name] }), n.askThroughAPI(ctx, nodes)
	})
}

// deleteDrainedNodes deletes the files and the records of drained nodes. Their names stay used.
func (n *Network) deleteDrainedNodes(ctx context.Context, names []string) error {
	var deleted []string
	isDeleted := func(status NodeStatus) bool { return slices.Contains(names, status.Name) }
	err := n.deleteOnceCopied(ctx, isDeleted, func(current inventory.Inventory, copies inventory.Copies) (err error) {
		if err := n.checkDrainedChains(ctx, current, isDeleted); err != nil {
			return err
		}
		deleted, err = n.applyAction(ctx, host.ActionRequest{Action: host.Delete, Names: names, Preconditions: host.Preconditions{Copies: &copies}})
		return err
	})
	return errors.Join(err, n.updateState(ctx, func(current *state) error {
		current.Nodes = filterSlice(current.Nodes, func(entry nodeEntry) bool { return !slices.Contains(deleted, entry.Name) })
		return nil
	}))
}

// deleteOnceCopied calls deleteFiles with the heights that the active nodes keep now, which may be fewer
// than at the time of a drain. After a failure it tries again while an archive node is restarting or backfilling.
// isDeleted selects the nodes that deleteFiles deletes.
func (n *Network) deleteOnceCopied(ctx context.Context, isDeleted func(NodeStatus) bool, deleteFiles func(inventory.Inventory, inventory.Copies) error) error {
	var refusal error
	err := n.waitUntilObserved(ctx, "hold the blocks of the drained nodes", nil, n.progressTimeout, func(observed observation) ([]NodeStatus, error) {
		latest := observed.Inventory
		gaps, err := n.verifyRemainingArchives(ctx, latest, isDeleted)
		if err == nil && len(gaps) > 0 {
			latest, err = n.GetInventory(ctx)
		}
		if err != nil {
			return nil, err
		}
		if refusal = deleteFiles(latest, gaps.excludeDamagedHeights(latest).ListCopies(nil)); refusal == nil {
			return nil, nil
		}
		return observed.Filter(func(status NodeStatus) bool {
			return status.Archive && status.IsPresent() && (isRecovering(status, false) || status.IsServing() && status.HasOpenGaps())
		}), nil
	})
	return errors.Join(err, refusal)
}
