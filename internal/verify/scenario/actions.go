package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/goccy/go-yaml/ast"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
)

// Action is what a Step does. Each kind is one type, whose exported fields are its settings.
type Action interface {
	// newDecoder returns the decoder of the value of the step's action key.
	newDecoder(*fileDecoder, *Step) decoder
	// applyAction returns when the action is complete. detail names the nodes that it acted on, or
	// says what else it did.
	applyAction(ctx context.Context, r *rehearsal, step Step, seed uint64) (detail string, err error)
}

// timedAction is an Action that may accept the key "for".
type timedAction interface {
	// validateDuration checks the value of that key, which is 0 if it is absent.
	validateDuration(step Step) error
}

// actionConstructors has an entry for each key that can say what a step does.
var actionConstructors = buildActionConstructors()

func buildActionConstructors() map[string]func() Action {
	constructors := map[string]func() Action{
		"wait":        func() Action { return &WaitAction{} },
		"wait_for":    func() Action { return &WaitForAction{} },
		"slow":        func() Action { return &SlowAction{FaultAction{cluster.FaultOptions{Action: host.Degrade}}} },
		"partition":   func() Action { return &PartitionAction{FaultAction{cluster.FaultOptions{Action: host.Partition}}} },
		"add":         func() Action { return &AddAction{} },
		"drain":       func() Action { return &DrainAction{} },
		"restart":     func() Action { return &RestartAction{} },
		"churn":       func() Action { return &ChurnAction{} },
		"activate":    func() Action { return &ActivateAction{} },
		"new_machine": func() Action { return &NewMachineAction{} },
		"compare":     func() Action { return &CompareAction{} },
		"command":     func() Action { return &CommandAction{} },
	}
	for _, fault := range []host.Action{host.Pause, host.Resume, host.Stop, host.Kill, host.Start, host.Wipe, host.Heal} {
		constructors[string(fault)] = func() Action { return &FaultAction{cluster.FaultOptions{Action: fault}} }
	}
	return constructors
}

// changesNetwork is false for the actions that only wait.
func changesNetwork(action Action) bool {
	switch action.(type) {
	case *WaitAction, *WaitForAction:
		return false
	}
	return true
}

func describeNodes(names []string) string {
	if len(names) == 0 {
		return "no node"
	}
	return fmt.Sprintf("%s: %s", inventory.FormatNodeCount(len(names)), inventory.FormatNames(names))
}

// WaitAction lets the step's Duration pass.
type WaitAction struct{}

func (*WaitAction) newDecoder(d *fileDecoder, step *Step) decoder {
	return d.decodeScaledDuration(&step.Duration)
}

func (*WaitAction) applyAction(ctx context.Context, _ *rehearsal, step Step, _ uint64) (string, error) {
	clock.Sleep(ctx, step.Duration)
	return "", context.Cause(ctx)
}

// FaultAction applies a fault, or ends one. If the step has a Duration, the fault is then undone.
type FaultAction struct{ cluster.FaultOptions }

func (a *FaultAction) newDecoder(d *fileDecoder, step *Step) decoder {
	return d.decodeSelector(step, &a.Selector, a.Action != host.Heal, nil)
}

func (a *FaultAction) validateDuration(step Step) error {
	if step.Duration > 0 && !cluster.CanUndoFault(a.Action) {
		return newDurationError(step)
	}
	return nil
}

func (a *FaultAction) applyAction(ctx context.Context, r *rehearsal, step Step, seed uint64) (string, error) {
	options := a.FaultOptions
	options.Selector.Seed, options.Duration = seed, step.Duration
	names, err := cluster.Fault(ctx, r.network, options)
	return describeNodes(names), err
}

// PartitionAction cuts nodes off from all others, from some, or in one direction.
type PartitionAction struct{ FaultAction }

func (a *PartitionAction) newDecoder(d *fileDecoder, step *Step) decoder {
	cut := nodeconfig.LinkFault{IsCut: true}
	decode := d.decodeSelector(step, &a.Selector, true, fields{
		"from": d.decodeNodeNames("from", &cut.Peers), "one_way": decodeText(&cut.Direction),
		"from_site": decodeSequence(func(node ast.Node) error {
			site := new(string)
			err := d.decodeSiteName(site)(node)
			cut.Sites, step.sites = append(cut.Sites, *site), append(step.sites, *site)
			return err
		}),
	})
	return func(node ast.Node) error {
		if err := decode(node); err != nil || len(cut.Peers)+len(cut.Sites) == 0 && cut.Direction == "" {
			return err
		}
		a.Action, a.LinkFault = host.Degrade, cut
		return cut.Validate()
	}
}

// SlowAction delays, drops or throttles the peer traffic of nodes.
type SlowAction struct{ FaultAction }

func (a *SlowAction) newDecoder(d *fileDecoder, step *Step) decoder {
	decode := d.decodeSelector(step, &a.Selector, true, fields{
		"delay": decodeMilliseconds(&a.LinkFault.DelayMs), "loss": decodePositiveNumber(&a.LinkFault.Loss), "rate": decodePositiveNumber(&a.LinkFault.RateMbit),
	})
	return func(node ast.Node) error { return cmp.Or(decode(node), a.LinkFault.Validate()) }
}

// AddAction adds nodes.
type AddAction struct{ cluster.AddOptions }

func (a *AddAction) newDecoder(d *fileDecoder, step *Step) decoder {
	return decodeFields(fields{
		"count": decodeInteger(&a.Count, 1), "site": d.decodeSiteName(&a.Site),
		"archive": decodeBool(&a.Archive), "release": d.decodeStepRelease(step, "release", &a.Release),
	}, func() error {
		if a.Count > chain.MaxRosterSize {
			return fmt.Errorf("%d exceeds the largest roster, %d", a.Count, chain.MaxRosterSize)
		}
		return nil
	})
}

func (a *AddAction) applyAction(ctx context.Context, r *rehearsal, _ Step, _ uint64) (string, error) {
	names, err := cluster.Add(ctx, r.network, a.AddOptions)
	if err == nil {
		r.conformance.waitForRelease(ctx, a.Release)
	}
	return describeNodes(names), err
}

// DrainAction removes nodes.
type DrainAction struct{ Selector plan.Selector }

func (a *DrainAction) newDecoder(d *fileDecoder, step *Step) decoder {
	return d.decodeSelector(step, &a.Selector, true, nil)
}

func (a *DrainAction) applyAction(ctx context.Context, r *rehearsal, _ Step, seed uint64) (string, error) {
	selector := a.Selector
	selector.Seed = seed
	names, err := cluster.Drain(ctx, r.network, selector)
	return describeNodes(names), err
}

// RestartAction restarts, upgrades or rolls back nodes.
type RestartAction struct{ plan.RestartOptions }

func (a *RestartAction) newDecoder(d *fileDecoder, step *Step) decoder {
	return d.decodeSelector(step, &a.Selector, true, fields{
		"to_release": d.decodeStepRelease(step, "to_release", &a.Release), "batch": decodeInteger(&a.BatchSize, 1),
		"force": decodeBool(&a.Force), "resync": decodeBool(&a.Resync), "retention": decodeSize(&a.RetentionBytes),
	})
}

func (a *RestartAction) applyAction(ctx context.Context, r *rehearsal, _ Step, seed uint64) (string, error) {
	options := a.RestartOptions
	options.Selector.Seed = seed
	names, err := cluster.Restart(ctx, r.network, options)
	if err == nil {
		r.conformance.waitForRelease(ctx, a.Release)
	}
	return describeNodes(names), err
}

// ChurnAction runs churn for the step's Duration.
type ChurnAction struct{ cluster.ChurnOptions }

func (a *ChurnAction) newDecoder(*fileDecoder, *Step) decoder {
	return decodeFields(fields{"rate": decodePositiveNumber(&a.Rate), "max_down": decodePositiveNumber(&a.MaxDown)}, func() error { return a.Validate() })
}

func (*ChurnAction) validateDuration(step Step) error {
	if step.Duration == 0 {
		return errors.New("churn requires the key for, with its duration")
	}
	return nil
}

func (a *ChurnAction) applyAction(ctx context.Context, r *rehearsal, step Step, seed uint64) (string, error) {
	options := a.ChurnOptions
	options.Duration, options.Seed = step.Duration, seed
	options.BeforeDelete = func(ctx context.Context, names []string) {
		r.searchLogs(ctx, names)
		r.keepDeletedLogs(r.readNodeLogs(ctx, names))
	}
	churned, err := cluster.Churn(ctx, r.network, options)
	if churned == nil {
		return "", err
	}
	return churned.FormatCompleted(), cmp.Or(err, context.Cause(ctx))
}

// ActivateAction brings a rule version into force.
type ActivateAction struct{ Version chain.RuleVersion }

func (a *ActivateAction) newDecoder(*fileDecoder, *Step) decoder {
	return decodeScalar(&a.Version, fmt.Sprintf("a rule version from %d to %d", chain.Rules2, math.MaxUint8), func(text string) (chain.RuleVersion, bool) {
		value, err := strconv.ParseUint(text, 10, 8)
		return chain.RuleVersion(value), err == nil && value >= uint64(chain.Rules2)
	})
}

func (a *ActivateAction) applyAction(ctx context.Context, r *rehearsal, _ Step, _ uint64) (string, error) {
	return fmt.Sprintf("rule version %d is in force", a.Version), cluster.ActivateRules(ctx, r.network, a.Version)
}
