package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
)

// RunWithAllNodes calls run while no other command starts or changes a node. Down waits for run, which
// must end soon after ctx does. Its argument applies an action to nodes.
func (e *Executor) RunWithAllNodes(ctx context.Context, run func(applyAction func(context.Context, host.ActionRequest) ([]string, error)) error) error {
	current, err := e.ReadState()
	if err != nil {
		return err
	}
	names := collections.Map(current.Nodes, func(entry spec.NodeEntry) string { return entry.Name })
	return e.RunExclusively(ctx, names, AdmitAfterFaults(nil), func() error { return run(e.CallHostsWithAction) })
}

const (
	// stallTimeout is how long a decision waits for a stall to end once no other command can be its cause.
	stallTimeout = 5 * time.Second
	// LockPollInterval is how often a command looks whether another's call to a node has ended.
	LockPollInterval = 20 * time.Millisecond
)

// TryReserve evaluates decide on observed, with the present reservations, and reserves its nodes in
// the same step. Every unforced stop, drain and deletion goes through it.
func (e *Executor) TryReserve(ctx context.Context, observed observe.Observation, kind reservation.Kind, decide plan.Decision) (names []string, err error) {
	err = e.UpdateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
		observed.Nodes = table.MarkNodes(observed.Nodes, observed.Sequence, self)
		if names, err = decide(observed.Inventory); err == nil {
			self.Reserve(kind, names)
		}
		return err
	})
	return names, err
}

// ReserveNodes repeats TryReserve for as long as decide would succeed once the other commands have
// finished and the nodes that are starting or backfilling are done. Otherwise it returns the refusal
// that would remain.
func (e *Executor) ReserveNodes(ctx context.Context, kind reservation.Kind, decide plan.Decision) (names []string, err error) {
	stalledSince := time.Now()
	var refusal error
	err = e.WaitUntilObserved(ctx, "be ready for the next step", nil, e.ProgressTimeout, func(observed observe.Observation) (awaited []inventory.NodeStatus, err error) {
		isStalled := slices.ContainsFunc(observed.Nodes, func(status inventory.NodeStatus) bool { return status.Health == client.HealthStalled })
		if !isStalled || plan.CheckUnreserved(observed.Nodes) != nil {
			stalledSince = time.Now()
		}
		isRecovering := func(status inventory.NodeStatus) bool {
			return plan.IsRecovering(status, time.Since(stalledSince) < stallTimeout)
		}
		names, refusal = e.TryReserve(ctx, observed, kind, func(current inventory.Inventory) ([]string, error) {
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

// admission decides, under the table's lock, whether a command may call some nodes now. It returns
// the command to wait for, or else nil, and may then change the table.
type admission func(table *reservation.Table, self *reservation.Command) (blocker *reservation.Command)

// AdmitAfterFaults waits until the faults with a duration have ended on names, so that starting a
// node does not end them early.
func AdmitAfterFaults(names []string) admission {
	return func(table *reservation.Table, self *reservation.Command) *reservation.Command {
		return table.FindHolder(self, names, reservation.Pause, reservation.Kill)
	}
}

// RunExclusively calls run while no other command calls the named nodes' hosts about them. Down waits
// for run, and after Down it is not called.
func (e *Executor) RunExclusively(ctx context.Context, names []string, admit admission, run func() error) error {
	if ctx.Value(spec.CommandKey{}) == nil {
		commandCtx, endCommand, err := e.BeginCommand(ctx)
		if err != nil {
			return err
		}
		defer endCommand()
		ctx = commandCtx
	}
	for reportedAt := time.Now(); ; {
		var blocker *reservation.Command
		err := e.UpdateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
			if blocker = table.FindHolder(self, names, reservation.Call); blocker == nil {
				blocker = admit(table, self)
			}
			if blocker != nil {
				return plan.ErrReserved
			}
			self.Reserve(reservation.Call, names)
			return nil
		})
		switch {
		case err == nil:
			defer e.ReleaseNodes(ctx, names, reservation.Call)
			return run()
		case blocker == nil:
			return err
		case !clock.Sleep(ctx, LockPollInterval):
			return fmt.Errorf("%w while waiting for %s", context.Cause(ctx), blocker.Description)
		case time.Since(reportedAt) >= observe.ProgressInterval:
			e.ReportProgress("waiting for %s", blocker.Description)
			reportedAt = time.Now()
		}
	}
}
