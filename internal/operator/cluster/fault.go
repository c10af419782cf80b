package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/clock"
)

// maxCutID keeps a cut's ID exact in JavaScript, and the sum of a node's cuts below 2^64.
const maxCutID = 1<<53 - 1

// faultRule describes one action of Fault.
type faultRule struct {
	classify func(NodeStatus) applicability
	// undo ends the fault. It is empty for an action that is itself the end of one.
	undo host.Action
}

var faultRules = map[host.Action]faultRule{
	host.Pause: {undo: host.Resume, classify: func(status NodeStatus) applicability {
		if status.PID == 0 {
			return inapplicable
		}
		return applyIf(!status.Paused)
	}},
	host.Resume: {classify: func(status NodeStatus) applicability {
		if status.PID == 0 {
			return inapplicable
		}
		return applyIf(status.Paused)
	}},
	host.Stop:      {undo: host.Start, classify: classifyStop},
	host.Kill:      {undo: host.Start, classify: classifyStop},
	host.Start:     {classify: classifyStart},
	host.Wipe:      {undo: host.Start, classify: matchAnyNode},
	host.Partition: {undo: host.Heal, classify: matchAnyNode},
	host.Heal:      {classify: func(status NodeStatus) applicability { return applyIf(len(status.Cuts) > 0) }},
}

// CanUndoFault reports whether action takes a FaultOptions.Duration.
func CanUndoFault(action host.Action) bool { return faultRules[action].undo != "" }

func classifyStart(status NodeStatus) applicability { return applyIf(status.PID == 0) }

func classifyStop(status NodeStatus) applicability { return applyIf(status.PID != 0) }

func applyIf(changesNode bool) applicability {
	if changesNode {
		return applicable
	}
	return satisfied
}

// FaultOptions describe one fault, or the end of one.
type FaultOptions struct {
	// Action is host.Pause, Resume, Stop, Kill, Start, Wipe, Partition or Heal.
	Action host.Action
	// Selector may be empty for host.Heal, which then ends all partitions.
	Selector Selector
	// Duration, if set, makes Fault wait that long and then undo the fault. It does so early if ctx ends.
	Duration time.Duration
}

// Fault applies an action to the selected nodes, and returns their names. A start is complete when
// the nodes' APIs answer; they may still be catching up.
func (n *Network) Fault(ctx context.Context, options FaultOptions) ([]string, error) {
	rule, exists := faultRules[options.Action]
	switch {
	case !exists:
		return nil, newOptionError("unknown fault %q", options.Action)
	case options.Duration < 0:
		return nil, newOptionError("duration %s must not be negative", options.Duration)
	case options.Duration > 0 && rule.undo == "":
		return nil, newOptionError("%s ends a fault, and takes no duration", options.Action)
	case options.Action == host.Heal && options.Selector.IsEmpty():
		options.Selector.All = true
	}
	selected, err := n.resolveSelector(ctx, options.Selector, classifyMember(rule.classify))
	if err != nil {
		return nil, err
	}
	// A node that runs gets no start, which would be recorded as an event.
	targets := filterSlice(selected, func(status NodeStatus) bool { return options.Action != host.Start || status.PID == 0 })
	request := host.ActionRequest{Action: options.Action, Names: listNames(targets)}
	if options.Action == host.Partition {
		request.Cut = 1 + rand.Uint64N(maxCutID)
	}
	affected, err := n.applyFaultAction(ctx, request)
	if options.Duration == 0 || len(affected) == 0 {
		return affected, err
	}
	n.ReportProgress("%s for %s: %s", options.Action, options.Duration, FormatNames(affected))
	clock.Sleep(ctx, options.Duration)
	undoCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*(actionTimeout+maxExtraTimeout))
	defer cancel()
	_, undoErr := n.applyFaultAction(undoCtx, host.ActionRequest{Action: rule.undo, Names: affected, Cut: request.Cut})
	if undoErr == nil {
		n.ReportProgress("ended the fault with %s: %s", rule.undo, FormatNames(affected))
	}
	return affected, errors.Join(err, context.Cause(ctx), undoErr)
}

func (n *Network) applyFaultAction(ctx context.Context, request host.ActionRequest) ([]string, error) {
	affected, err := n.applyAction(ctx, request)
	if request.Action == host.Start {
		err = errors.Join(err, n.waitForEach(ctx, "start", affected, func(status NodeStatus) bool {
			return status.Detail != nil || status.Paused || status.State == Drained
		}))
	}
	return affected, err
}

// Stop stops the selected nodes gracefully, and returns their names.
func (n *Network) Stop(ctx context.Context, selector Selector) ([]string, error) {
	return n.Fault(ctx, FaultOptions{Action: host.Stop, Selector: selector})
}
