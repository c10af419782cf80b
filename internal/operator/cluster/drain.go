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
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/process"
)

// Drain makes the selected nodes finish their transfers, leave the roster and exit, and returns
// their names. They leave only when other nodes hold all their blocks, and an archive node first
// hands over its role. Drain fails with inventory.ErrQuorum, and changes nothing, unless the
// remaining voters are a quorum of the remaining roster.
func Drain(ctx context.Context, network *apply.Executor, selector plan.Selector) ([]string, error) {
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	evicted, err := drainAbsentArchives(ctx, network, selector.Names)
	selector.Names = collections.Filter(selector.Names, func(name string) bool { return !slices.Contains(evicted, name) })
	if err != nil || len(evicted) > 0 && len(selector.Names) == 0 {
		return evicted, err
	}
	selected, err := network.ResolveCompleteSelector(ctx, selector, plan.ClassifyDrain)
	if err != nil {
		return nil, err
	}
	abandoned := inventory.ListNames(collections.Filter(selected, plan.IsAbandonedAddition))
	if err := deleteAbandonedAdditions(ctx, network, abandoned); err != nil {
		return nil, err
	}
	names := collections.Filter(inventory.ListNames(selected), func(name string) bool { return !slices.Contains(abandoned, name) })
	if evicted = append(evicted, abandoned...); len(names) == 0 {
		return evicted, nil
	}
	if err := reserveLeavers(ctx, network, names); errors.Is(err, inventory.ErrHistory) {
		return nil, fmt.Errorf("%w. Start it, give those heights up with 'snownet discard --force', or give up a dead host with 'snownet host remove --force'", err)
	} else if err != nil {
		return nil, err
	}
	return append(names, evicted...), drainInStages(ctx, network, names)
}

// deleteAbandonedAdditions deletes the files and the entries of nodes that are in no roster, since they have never run.
func deleteAbandonedAdditions(ctx context.Context, network *apply.Executor, names []string) error {
	if len(names) == 0 {
		return nil
	}
	err := network.UpdateState(ctx, func(current *spec.State) error {
		for _, entry := range current.FindEntries(names) {
			if entry.GenesisID != 0 {
				return fmt.Errorf("%s is in the genesis roster: run 'snownet up' to create it first", entry.Name)
			} else if entry.State != inventory.Creating || !entry.IsOrphaned(network.Environment) {
				return fmt.Errorf("another command has taken %s over: drain it once that has ended", entry.Name)
			}
			entry.Owner = network.Environment.IdentifySelf() // No Add takes it over now.
		}
		return nil
	})
	if err != nil {
		return err
	}
	deleted, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.Delete, Names: names, Preconditions: host.Preconditions{Copies: new(inventory.Copies)}})
	return errors.Join(err, forgetNodes(ctx, network, deleted))
}

func forgetNodes(ctx context.Context, network *apply.Executor, names []string) error {
	err := network.UpdateState(ctx, func(current *spec.State) error {
		current.DeleteNodes(names)
		return nil
	})
	if err != nil {
		return err
	}
	return network.PublishDepartures(ctx)
}

func reserveLeavers(ctx context.Context, network *apply.Executor, names []string) error {
	_, err := network.ReserveNodes(ctx, reservation.Delete, plan.DecideDrain(names))
	if errors.Is(err, inventory.ErrQuorum) {
		return fmt.Errorf("%w. Start or add nodes first", err)
	}
	return err
}

// drainReservedNodes drains nodes that DecideDrain has admitted.
func drainReservedNodes(ctx context.Context, network *apply.Executor, names []string) error {
	var unfinished []inventory.NodeStatus
	err := network.UpdateNodes(ctx, names, func(entry *spec.NodeEntry) {
		if entry.State != inventory.Drained {
			entry.State, entry.Owner = inventory.Draining, network.Environment.IdentifySelf()
			unfinished = append(unfinished, inventory.NodeStatus{Node: entry.Node})
		}
	})
	if err != nil {
		return err
	}
	network.ReportProgress("draining %s", inventory.FormatNames(names))
	leavers, asked, err := handOverAndAskToLeave(ctx, network, names)
	if err != nil && len(asked) == 0 {
		return err
	}
	// An interrupted drain may have made these leave, and not have restored the archive count.
	departed := collections.Filter(unfinished, func(status inventory.NodeStatus) bool {
		return !slices.Contains(inventory.ListNames(leavers), status.Name)
	})
	allLeavers := slices.Concat(leavers, departed)
	err = errors.Join(err, restoreArchiveCount(ctx, network, allLeavers))
	// No host has recorded the drain of these. Their eviction may need a leaver that waitForDepartures restarts.
	uncontrolled := collections.Filter(leavers, plan.IsUncontrolled)
	err = errors.Join(err, network.RecordEvent(events.Event{Action: events.Drain, Nodes: inventory.ListNames(uncontrolled)}),
		waitForDepartures(ctx, network, asked), waitForEviction(ctx, network, uncontrolled))
	if err != nil {
		return err
	}
	retireUnwritableLeavers(ctx, network, leavers)
	// An archive node that left by itself has also left the archive set.
	archiveNames := inventory.ListNames(collections.Filter(allLeavers, func(status inventory.NodeStatus) bool { return status.Archive }))
	err = network.UpdateState(ctx, func(current *spec.State) error {
		for _, entry := range current.FindEntries(names) {
			entry.State, entry.Owner = inventory.Drained, process.Identity{}
		}
		current.Registry.Drained = current.Registry.Drained.Add(names...)
		return nil
	})
	err = errors.Join(err, network.PublishDepartures(ctx))
	return errors.Join(err, network.RecordEvent(events.Event{Action: events.Leave, Nodes: names}), RemoveArchives(ctx, network, archiveNames))
}

// handOverAndAskToLeave returns the results of waitForCopies, and of the drain action on those
// leavers that a host controls.
func handOverAndAskToLeave(ctx context.Context, network *apply.Executor, names []string) (leavers []inventory.NodeStatus, asked []string, err error) {
	for {
		if leavers, err = waitForIntactCopies(ctx, network, names); err != nil {
			return nil, nil, err
		}
		if err := markUnwritableLeavers(ctx, network, leavers); err != nil {
			return nil, nil, err
		}
		controlled := collections.Filter(leavers, func(status inventory.NodeStatus) bool { return !plan.IsUncontrolled(status) })
		err = network.RunAnnounced(ctx, leavers, func(current inventory.Inventory) error { return plan.CheckLeaversAgain(current, leavers) }, func(ctx context.Context) (err error) {
			if err := askThroughAPI(ctx, network, collections.Filter(leavers, plan.IsUncontrolled)); err != nil {
				return err
			}
			asked, err = network.ApplyAction(ctx, host.ActionRequest{Action: host.Drain, Names: inventory.ListNames(controlled)})
			return err
		})
		if !errors.Is(err, inventory.ErrHistory) {
			return leavers, asked, err
		}
		clock.Sleep(ctx, rand.N(apply.MaxRetryDelay))
	}
}

// waitForDepartures waits until the named nodes have left the roster and exited. A node that executes
// no blocks, as on a full disk, never learns that it has left, so it is retired once its peers say so.
// So is one that has diverged or exited, which the network evicts if it has a quorum without that node.
func waitForDepartures(ctx context.Context, network *apply.Executor, names []string) error {
	restarter := newLeaverRestarter(network)
	for {
		remaining, err := waitForRunningLeavers(ctx, network, names, restarter)
		if err == nil {
			err = waitForFailedLeavers(ctx, network, collections.Filter(remaining, plan.HasFailed), restarter)
		}
		if errors.Is(err, errLeaversRestarted) {
			continue
		} else if err != nil {
			return err
		}
		_, err = network.ApplyAction(ctx, host.ActionRequest{Action: host.Retire, Names: inventory.ListNames(remaining)})
		return err
	}
}

// waitForRunningLeavers waits until each named node has drained, has failed or can be retired. It returns those that have not drained.
func waitForRunningLeavers(ctx context.Context, network *apply.Executor, names []string, restarter leaverRestarter) ([]inventory.NodeStatus, error) {
	leavers, latest, isReported := plan.LeaverTracker{}, map[string]inventory.NodeStatus{}, map[string]bool{}
	var observed inventory.Inventory
	var observedAt time.Time
	observeNetwork := func() inventory.Inventory {
		if time.Since(observedAt) >= observe.ProgressInterval {
			observed, _ = network.GetInventory(ctx) // After an error the roster is unknown.
			observedAt = time.Now()
		}
		return observed
	}
	restartable, decided := map[string]inventory.NodeStatus{}, decidedTransfers{network, map[string]bool{}}
	err := network.WaitForEach(ctx, "leave the roster", names, func(status inventory.NodeStatus) bool {
		latest[status.Name] = status
		if restarter.shouldRestart(status, observeNetwork) {
			restartable[status.Name] = status
		}
		// The running leavers may need the vote of an exited one, so that one ends the wait for all.
		if len(restartable) > 0 || status.State == inventory.Drained || plan.HasFailed(status) {
			return true
		}
		shouldRetire := leavers.ShouldRetire(status, time.Now(), observeNetwork, func() bool {
			return decided.arePendingDecided(ctx, observeNetwork(), status.Detail)
		})
		if leavers.IsBehind(status.Name) && status.Detail != nil && status.Detail.PendingTransfers > 0 && !isReported[status.Name] {
			isReported[status.Name] = true
			network.ReportProgress("%s is outside the roster and has %d pending transfers. It stops once its link or disk has kept it behind for %s, and its clients must resend them",
				status.Name, status.Detail.PendingTransfers, plan.LeaverPendingTimeout)
		}
		return shouldRetire
	})
	if err == nil && len(restartable) > 0 {
		exited := slices.Collect(maps.Values(restartable))
		recordExitedLeavers(network, exited)
		err = restarter.restartLeavers(ctx, exited)
	}
	return collections.Filter(slices.Collect(maps.Values(latest)), inventory.NodeStatus.IsPresent), err
}

// waitForFailedLeavers stops those of failed that have diverged, and waits for the eviction of all.
func waitForFailedLeavers(ctx context.Context, network *apply.Executor, failed []inventory.NodeStatus, restarter leaverRestarter) error {
	diverged := collections.Filter(failed, func(status inventory.NodeStatus) bool { return status.Health == client.HealthDiverged })
	if _, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.Stop, Names: inventory.ListNames(diverged)}); err != nil {
		return err
	}
	recordExitedLeavers(network, failed)
	return observeUntilEvicted(ctx, network, failed, func(observed observe.Observation) error {
		return restarter.restartLeavers(ctx, collections.Filter(failed, func(status inventory.NodeStatus) bool {
			return restarter.shouldRestart(status, func() inventory.Inventory { return observed.Inventory })
		}))
	})
}

// askThroughAPI asks those of nodes that answer to leave.
func askThroughAPI(ctx context.Context, network *apply.Executor, nodes []inventory.NodeStatus) error {
	if len(nodes) == 0 {
		return nil
	}
	current, stateErr := network.ReadState()
	operator, err := network.ReadOperatorCredential()
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, observe.DecisionLimits.ProbeTimeout)
	defer cancel()
	var requests errgroup.Group
	for _, node := range nodes {
		requests.Go(func() error {
			api := network.NewNodeClient(node.APIURL)
			status, err := inventory.Probe(ctx, api, node.Name, current.GenesisHash)
			if err == nil && status.Health != client.HealthDraining {
				_, err = api.Drain(ctx, client.DrainRequest{Token: operator.Prove(nodeconfig.FormatDrainText(status.ValidatorID))})
			}
			// A node that has missed a rotation is cut off, so the network evicts it.
			if client.HasCode(err, client.CodeForbidden) && status.CredentialVersion >= operator.GetVersion() || client.HasCode(err, client.CodeNotFound) {
				return fmt.Errorf("ask %s to leave: %w", node.Name, err)
			}
			return nil
		})
	}
	return requests.Wait()
}

// waitForEviction repeats askThroughAPI until the roster no longer has nodes. The network
// evicts those that do not answer.
func waitForEviction(ctx context.Context, network *apply.Executor, nodes []inventory.NodeStatus) error {
	return observeUntilEvicted(ctx, network, nodes, func(observe.Observation) error { return nil })
}

// observeUntilEvicted is waitForEviction. An error of visit, which gets each observation, ends the wait.
func observeUntilEvicted(ctx context.Context, network *apply.Executor, nodes []inventory.NodeStatus, visit func(observe.Observation) error) error {
	if len(nodes) == 0 {
		return nil
	}
	genesis, err := network.GetGenesis()
	if err != nil {
		return err
	}
	progressTimeout := network.ProgressTimeout + genesis.Parameters.EvictionTimeout()
	return network.WaitUntilObserved(ctx, "leave the roster, or be evicted", nil, progressTimeout, func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		if err := visit(observed); err != nil {
			return nil, err
		}
		return collections.Filter(nodes, func(node inventory.NodeStatus) bool { return observed.IsMember == nil || observed.IsMember[node.Name] }), askThroughAPI(ctx, network, nodes)
	})
}

// deleteDrainedNodes deletes the files and the records of drained nodes. Their names stay used.
func deleteDrainedNodes(ctx context.Context, network *apply.Executor, names []string) error {
	var deleted []string
	isDeleted := func(status inventory.NodeStatus) bool { return slices.Contains(names, status.Name) }
	err := deleteOnceCopied(ctx, network, isDeleted, func(current inventory.Inventory, copies inventory.Copies) (err error) {
		if err := network.CheckDrainedChains(ctx, current, isDeleted); err != nil {
			return err
		}
		deleted, err = network.ApplyAction(ctx, host.ActionRequest{Action: host.Delete, Names: names, Preconditions: host.Preconditions{Copies: &copies}})
		return err
	})
	return errors.Join(err, forgetNodes(ctx, network, deleted))
}

// deleteOnceCopied calls deleteFiles with the heights that the active nodes keep now, which may be fewer
// than at the time of a drain. After a failure it tries again while an archive node is restarting or backfilling.
// isDeleted selects the nodes that deleteFiles deletes.
func deleteOnceCopied(ctx context.Context, network *apply.Executor, isDeleted func(inventory.NodeStatus) bool, deleteFiles func(inventory.Inventory, inventory.Copies) error) error {
	var refusal error
	err := network.WaitUntilObserved(ctx, "hold the blocks of the drained nodes", nil, network.ProgressTimeout, func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		latest := observed.Inventory
		gaps, err := network.VerifyRemainingArchives(ctx, latest, isDeleted)
		if err == nil && len(gaps) > 0 {
			latest, err = network.GetInventory(ctx)
		}
		if err != nil {
			return nil, err
		}
		if refusal = deleteFiles(latest, gaps.ExcludeDamagedHeights(latest).ListCopies(nil)); refusal == nil {
			return nil, nil
		}
		return observed.Filter(func(status inventory.NodeStatus) bool {
			return status.Archive && status.IsPresent() && (plan.IsRecovering(status, false) || status.IsServing() && status.HasOpenGaps())
		}), nil
	})
	return errors.Join(err, refusal)
}
