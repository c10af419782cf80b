package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/collections"
)

// faultRule describes one action of Fault.
type faultRule struct {
	classify func(inventory.NodeStatus) plan.Applicability
	// undo ends the fault. It is empty for an action that is itself the end of one.
	undo host.Action
	// kind is the reservation that the fault holds for its duration, or that the action ends.
	kind reservation.Kind
}

// permanentKinds has, for each kind of fault that two commands can share, the mark of the nodes that must keep it.
var permanentKinds = map[reservation.Kind]reservation.Kind{reservation.Pause: reservation.StayPaused, reservation.Kill: reservation.StayKilled}

var faultRules = map[host.Action]faultRule{
	host.Pause: {undo: host.Resume, kind: reservation.Pause, classify: func(status inventory.NodeStatus) plan.Applicability {
		if status.PID == 0 && status.Reserved == "" {
			return plan.Inapplicable
		}
		return plan.ApplyIf(!status.Paused && status.PID != 0)
	}},
	host.Resume: {kind: reservation.Pause, classify: func(status inventory.NodeStatus) plan.Applicability {
		if status.PID == 0 && status.Reserved == "" {
			return plan.Inapplicable
		}
		return plan.ApplyIf(status.Paused)
	}},
	host.Stop:      {undo: host.Start, kind: reservation.Kill, classify: plan.ClassifyStop},
	host.Kill:      {undo: host.Start, kind: reservation.Kill, classify: plan.ClassifyStop},
	host.Start:     {kind: reservation.Kill, classify: plan.ClassifyStart},
	host.Wipe:      {undo: host.Start, kind: reservation.Kill, classify: plan.MatchAnyNode},
	host.Partition: {undo: host.Heal, kind: reservation.Partition, classify: plan.MatchAnyNode},
	host.Degrade:   {undo: host.Heal, kind: reservation.Partition, classify: plan.MatchAnyNode},
	host.Heal:      {kind: reservation.Partition, classify: func(status inventory.NodeStatus) plan.Applicability { return plan.ApplyIf(status.HasNetworkFault()) }},
}

// CanUndoFault reports whether action takes a FaultOptions.Duration.
func CanUndoFault(action host.Action) bool { return faultRules[action].undo != "" }

// FaultOptions describe one fault, or the end of one.
type FaultOptions struct {
	// Action is host.Pause, Resume, Stop, Kill, Start, Wipe, Partition, Degrade or Heal.
	Action host.Action
	// LinkFault is that of host.Degrade. A cut without peers and sites includes all nodes but the selected ones.
	LinkFault nodeconfig.LinkFault
	// Selector may be empty for host.Heal, which then ends all partitions.
	Selector plan.Selector
	// Duration, if set, makes Fault wait that long and then undo the fault. It does so early if ctx ends.
	Duration time.Duration
}

// Fault applies an action to the selected nodes, and returns their names. A start is complete when
// the nodes' APIs answer; they may still be catching up.
//
// A node keeps a fault until the last command that applied it has ended. Only an explicit resume,
// start or heal ends it sooner, and the commands that were cut short then fail.
func Fault(ctx context.Context, network *apply.Executor, options FaultOptions) ([]string, error) {
	rule, exists := faultRules[options.Action]
	switch {
	case !exists:
		return nil, plan.NewOptionError("unknown fault %q", options.Action)
	case options.Duration < 0:
		return nil, plan.NewOptionError("duration %s must not be negative", options.Duration)
	case options.Duration > 0 && rule.undo == "":
		return nil, plan.NewOptionError("%s ends a fault, and takes no duration", options.Action)
	case options.Action == host.Degrade:
		if err := validateLinkFault(ctx, network, options.LinkFault); err != nil {
			return nil, err
		}
	case options.Action == host.Heal && options.Selector.IsEmpty():
		options.Selector.All = true
	}
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	selected, err := network.ResolveSelector(ctx, options.Selector, plan.ClassifyMember(rule.classify))
	if err != nil {
		return nil, err
	}
	// A node that runs gets no start, which would be recorded as an event.
	targets := collections.Filter(selected, func(status inventory.NodeStatus) bool { return options.Action != host.Start || status.PID == 0 })
	if options.Action == host.Start || rule.undo == host.Start && options.Duration > 0 {
		if err := checkReleaseBindings(ctx, network, targets, ""); err != nil {
			return nil, err
		}
	}
	request := host.ActionRequest{Action: options.Action, Names: inventory.ListNames(targets)}
	if rule.undo == host.Heal {
		request.Cut, request.LinkFault = 1+rand.Uint64N(spec.MaxRandomID), options.LinkFault
	}
	if fault := &request.LinkFault; fault.IsCut && len(fault.Peers)+len(fault.Sites) == 0 {
		fault.ExceptPeers = request.Names
	}
	switch {
	case rule.undo == "":
		affected, err := endFaults(ctx, network, request)
		return affected, errors.Join(err, waitForStarts(ctx, network, request.Action, affected))
	case options.Duration == 0:
		return beginPermanentFault(ctx, network, request)
	}
	defer cleanup.Begin(ctx)()
	affected, err := beginTimedFault(ctx, network, request, targets)
	if len(affected) == 0 {
		return nil, err
	}
	network.ReportProgress("%s for %s: %s", options.Action, options.Duration, inventory.FormatNames(affected))
	sleepErr := network.SleepUntil(ctx, time.Now().Add(options.Duration))
	if errors.Is(sleepErr, spec.ErrNetworkStopped) {
		return affected, errors.Join(err, sleepErr)
	}
	undoCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*(observe.ActionTimeout+observe.MaxExtraTimeout))
	defer cancel()
	return affected, errors.Join(err, sleepErr, undoTimedFault(undoCtx, network, host.ActionRequest{Action: rule.undo, Names: affected, Cut: request.Cut}))
}

// validateLinkFault also refuses a peer or a site that the network lacks, since that cut would do nothing.
func validateLinkFault(ctx context.Context, network *apply.Executor, fault nodeconfig.LinkFault) error {
	if err := fault.Validate(); err != nil {
		return plan.OptionError{Cause: err}
	}
	if len(fault.Peers)+len(fault.Sites) == 0 {
		return nil
	}
	statuses, err := network.CollectStatuses(ctx, nil, observe.StatusLimits{HostTimeout: observe.ReportLimits.HostTimeout})
	if err != nil {
		return err
	}
	isNode, isSite := collections.BuildSet(inventory.ListNames(statuses)), collections.BuildSet(collections.Map(statuses, func(status inventory.NodeStatus) string { return status.Site }))
	unknown := append(collections.Filter(fault.Peers, func(name string) bool { return !isNode[name] }), collections.Filter(fault.Sites, func(site string) bool { return !isSite[site] })...)
	if len(unknown) > 0 {
		return plan.NewOptionError("the network has no node or site %s", inventory.FormatNames(unknown))
	}
	return nil
}

// endFaults applies a resume, a start or a heal, which also ends other commands' faults of that kind.
func endFaults(ctx context.Context, network *apply.Executor, request host.ActionRequest) ([]string, error) {
	kind := faultRules[request.Action].kind
	return network.CallAdmitted(ctx, request, func(table *reservation.Table, _ *reservation.Command) *reservation.Command {
		for _, command := range table.Commands {
			table.Release(command, request.Names, kind, permanentKinds[kind])
			if request.Action == host.Start {
				table.Release(command, request.Names, reservation.Pause, reservation.StayPaused)
			}
		}
		return nil
	})
}

// beginPermanentFault applies a fault without a duration, which the end of no other fault undoes.
func beginPermanentFault(ctx context.Context, network *apply.Executor, request host.ActionRequest) ([]string, error) {
	kind := faultRules[request.Action].kind
	return network.CallAdmitted(ctx, request, func(table *reservation.Table, _ *reservation.Command) *reservation.Command {
		for _, command := range table.Commands {
			if permanentKind, canBeShared := permanentKinds[kind]; canBeShared {
				command.Reserve(permanentKind, collections.Filter(request.Names, func(name string) bool {
					// The command that starts a killed node again also renews its pause.
					return command.HasReserved(name, kind, reservation.Kill)
				}))
			}
		}
		return nil
	})
}

// beginTimedFault applies a fault and reserves its nodes. Those that have it already, without a duration, will keep it.
func beginTimedFault(ctx context.Context, network *apply.Executor, request host.ActionRequest, targets []inventory.NodeStatus) (affected []string, err error) {
	kind := faultRules[request.Action].kind
	err = network.RunExclusively(ctx, request.Names, apply.AdmitAfterFaults(nil), func() error {
		// The selection may have seen a node in the middle of a restart.
		var statuses []inventory.NodeStatus
		if reachable := collections.Filter(targets, func(status inventory.NodeStatus) bool { return !status.HostUnreachable }); len(reachable) > 0 {
			if statuses, err = network.CollectStatuses(ctx, inventory.ListNames(reachable), observe.StatusLimits{HostTimeout: observe.ReportLimits.HostTimeout}); err != nil {
				return err
			}
		}
		err := network.UpdateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
			self.Reserve(kind, request.Names)
			for _, status := range statuses {
				if kind != reservation.Partition {
					inheritPermanentFault(table, self, status.Name, reservation.Pause, status.Paused)
				}
				if kind == reservation.Kill && status.Health == inventory.HealthStopped {
					inheritPermanentFault(table, self, status.Name, reservation.Kill, !hasCrashed(status))
				}
			}
			return nil
		})
		if err == nil {
			affected, err = network.CallHostsWithAction(ctx, request)
		}
		return err
	})
	return affected, err
}

// hasCrashed reports whether a stopped node should run, so that no command's fault has stopped it.
func hasCrashed(status inventory.NodeStatus) bool {
	return status.StopCause == inventory.ProcessGone || status.StopCause == inventory.ExitedWithError || status.StopCause == inventory.StartFailed
}

// inheritPermanentFault marks the named node for self if it has a fault of kind without a duration: another
// command has that mark, or the fault is in effect and no command will undo it.
func inheritPermanentFault(table *reservation.Table, self *reservation.Command, name string, kind reservation.Kind, isInEffect bool) {
	if names := []string{name}; isInEffect && table.FindHolder(self, names, kind) == nil || table.FindHolder(self, names, permanentKinds[kind]) != nil {
		self.Reserve(permanentKinds[kind], names)
	}
}

// undoTimedFault applies undo to those of its nodes that have no other fault of the same kind.
func undoTimedFault(ctx context.Context, network *apply.Executor, undo host.ActionRequest) error {
	kind, names := faultRules[undo.Action].kind, undo.Names
	var endedEarly, paused, undone []string
	admit := func(table *reservation.Table, self *reservation.Command) *reservation.Command {
		endedEarly = collections.Filter(names, func(name string) bool { return !self.HasReserved(name, kind) })
		undo.Names = collections.Filter(names, func(name string) bool {
			// Each partition has its own cut, so its end affects no other.
			isShared := kind != reservation.Partition && table.FindHolder(self, []string{name}, kind) != nil
			return self.HasReserved(name, kind) && !self.HasReserved(name, permanentKinds[kind]) && !isShared
		})
		paused = collections.Filter(undo.Names, func(name string) bool {
			return kind == reservation.Kill && (self.HasReserved(name, reservation.StayPaused) || table.FindHolder(self, []string{name}, reservation.Pause) != nil)
		})
		table.Release(self, names, kind, reservation.StayPaused, reservation.StayKilled)
		return nil
	}
	err := network.RunExclusively(ctx, names, admit, func() (err error) {
		undone, err = network.CallHostsWithAction(ctx, undo)
		_, pauseErr := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Pause, Names: paused})
		return errors.Join(err, pauseErr)
	})
	if err := errors.Join(err, waitForStarts(ctx, network, undo.Action, undone)); err != nil {
		return err
	}
	if len(undone) > 0 {
		network.ReportProgress("ended the fault with %s: %s", undo.Action, inventory.FormatNames(undone))
	}
	if keptCount := len(names) - len(undone) - len(endedEarly); keptCount > 0 {
		network.ReportProgress("another command's fault continues on %s", inventory.FormatNodeCount(keptCount))
	}
	if len(endedEarly) > 0 {
		return fmt.Errorf("another command ended the fault early on %s: see events.jsonl", inventory.FormatNames(endedEarly))
	}
	return nil
}

// waitForStarts waits for the named nodes' APIs to answer, if action is a start.
func waitForStarts(ctx context.Context, network *apply.Executor, action host.Action, names []string) error {
	if action != host.Start {
		return nil
	}
	return network.WaitForEach(ctx, "start", names, func(status inventory.NodeStatus) bool {
		return status.Detail != nil || status.Paused || status.State == inventory.Drained || status.PID == 0 && status.ReservedBy != ""
	})
}
