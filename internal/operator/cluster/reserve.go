package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// stallTimeout is how long a decision waits for a stall to end once no other command can be its cause.
	stallTimeout = 5 * time.Second
	// lockPollInterval is how often a command looks whether another's call to a node has ended.
	lockPollInterval = 20 * time.Millisecond
)

// errReserved is the cause of a refusal that lasts only while another command has reserved a node.
var errReserved = errors.New("reserved")

// decision chooses nodes to reserve from an inventory, or refuses. It must be a pure function.
type decision func(inventory.Inventory) (names []string, err error)

// tryReserve evaluates decide on observed, with the present reservations, and reserves its nodes in
// the same step. Every unforced stop, drain and deletion goes through it.
func (n *Network) tryReserve(ctx context.Context, observed observation, kind reservation.Kind, decide decision) (names []string, err error) {
	err = n.updateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
		observed.Nodes = table.MarkNodes(observed.Nodes, observed.sequence, self)
		if names, err = decide(observed.Inventory); err == nil {
			self.Reserve(kind, names)
		}
		return err
	})
	return names, err
}

// reserveNodes repeats tryReserve for as long as decide would succeed once the other commands have
// finished and the nodes that are starting or backfilling are done. Otherwise it returns the refusal
// that would remain.
func (n *Network) reserveNodes(ctx context.Context, kind reservation.Kind, decide decision) (names []string, err error) {
	stalledSince := time.Now()
	var refusal error
	err = n.waitUntilObserved(ctx, "be ready for the next step", nil, n.progressTimeout, func(observed observation) (awaited []NodeStatus, err error) {
		isStalled := slices.ContainsFunc(observed.Nodes, func(status NodeStatus) bool { return status.Health == client.HealthStalled })
		if !isStalled || checkUnreserved(observed.Nodes) != nil {
			stalledSince = time.Now()
		}
		isRecovering := func(status NodeStatus) bool { return isRecovering(status, time.Since(stalledSince) < stallTimeout) }
		names, refusal = n.tryReserve(ctx, observed, kind, func(current inventory.Inventory) ([]string, error) {
			names, err := decide(current)
			if err == nil {
				return names, nil
			}
			if _, laterErr := decide(current.AssumeRecovered(isRecovering)); laterErr == nil {
				awaited = current.Filter(isRecovering)
			} else {
				err = laterErr
			}
			return nil, err
		})
		if len(awaited) > 0 {
			return awaited, nil
		}
		return nil, refusal
	})
	if err != nil && refusal != nil && !errors.Is(err, refusal) {
		err = fmt.Errorf("%w\nuntil then, the step was %w", err, refusal)
	}
	return names, err
}

// isRecovering reports whether the node will vote, and hold the history that it should, without any further command.
func isRecovering(status NodeStatus, includesStalled bool) bool {
	switch {
	case status.Reserved != "" || status.DeletionAnnounced:
		return true
	case !status.IsPresent() || hasFailed(status) || status.Paused || status.HostUnreachable || status.HasNetworkFault():
		return false
	case status.Health == client.HealthStalled:
		return includesStalled
	case status.Detail == nil:
		return !status.Unmanaged
	}
	return !status.IsVotingAndServing() || status.Detail.Sync.Phase != "" || status.AwaitsArchiveRegistration()
}

// checkUnreserved returns an error that matches errReserved if another command has reserved one of statuses.
func checkUnreserved(statuses []NodeStatus) error {
	if index := slices.IndexFunc(statuses, func(status NodeStatus) bool { return status.Reserved != "" }); index >= 0 {
		return fmt.Errorf("refused, because %s is %w", statuses[index].Name, errReserved)
	}
	return nil
}

// admission decides, under the table's lock, whether a command may call some nodes now. It returns
// the command to wait for, or else nil, and may then change the table.
type admission func(table *reservation.Table, self *reservation.Command) (blocker *reservation.Command)

// admitAfterFaults waits until the faults with a duration have ended on names, so that starting a
// node does not end them early.
func admitAfterFaults(names []string) admission {
	return func(table *reservation.Table, self *reservation.Command) *reservation.Command {
		return table.FindHolder(self, names, reservation.Pause, reservation.Kill)
	}
}

// runExclusively calls run while no other command calls the named nodes' hosts about them. Down waits
// for run, and after Down it is not called.
func (n *Network) runExclusively(ctx context.Context, names []string, admit admission, run func() error) error {
	if ctx.Value(commandKey{}) == nil {
		commandCtx, endCommand, err := n.beginCommand(ctx)
		if err != nil {
			return err
		}
		defer endCommand()
		ctx = commandCtx
	}
	for reportedAt := time.Now(); ; {
		var blocker *reservation.Command
		err := n.updateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
			if blocker = table.FindHolder(self, names, reservation.Call); blocker == nil {
				blocker = admit(table, self)
			}
			if blocker != nil {
				return errReserved
			}
			self.Reserve(reservation.Call, names)
			return nil
		})
		switch {
		case err == nil:
			defer n.releaseNodes(ctx, names, reservation.Call)
			return run()
		case blocker == nil:
			return err
		case !clock.Sleep(ctx, lockPollInterval):
			return fmt.Errorf("%w while waiting for %s", context.Cause(ctx), blocker.Description)
		case time.Since(reportedAt) >= progressInterval:
			n.ReportProgress("waiting for %s", blocker.Description)
			reportedAt = time.Now()
		}
	}
}
