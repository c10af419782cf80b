package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
)

const (
	maxStepCount = 200
	// defaultStepTimeout allows for a rolling upgrade of thousands of validators.
	defaultStepTimeout = 30 * time.Minute
)

func (d *fileDecoder) decodeStep(node ast.Node) error {
	if len(d.Timeline) == maxStepCount {
		return fmt.Errorf("the timeline exceeds %d steps", maxStepCount)
	}
	step := &Step{Line: getLine(node), Timeout: defaultStepTimeout}
	var faultDuration time.Duration
	known := fields{
		"name": decodeText(&step.Name), "for": d.decodeScaledDuration(&faultDuration),
		"at":      decodeAndStore(decodeDurationOrZero, func(at time.Duration) { step.At = new(d.scaleDuration(at)) }),
		"timeout": decodeDuration(&step.Timeout), "limits": decodeLimits(&step.Limits, onePhase),
	}
	actions := d.buildActionFields(step)
	for key, decode := range actions {
		known[key] = func(node ast.Node) error {
			if step.Action != "" {
				return fmt.Errorf("the step already has the action %s; begin another step with a dash", step.Action)
			}
			step.Action = Action(key)
			return decode(node)
		}
	}
	if err := decodeFields(known, nil)(node); err != nil {
		return err
	}
	switch {
	case step.Action == "":
		return fmt.Errorf("the step has no action; expected one of %s", strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	case step.Action == Churn && faultDuration == 0:
		return errors.New("churn requires the key for, with its duration")
	case faultDuration > 0 && step.Action != Churn && !cluster.CanUndoFault(host.Action(step.Action)):
		return fmt.Errorf("the key for does not apply to %s; follow it with a wait step", step.Action)
	}
	step.Duration = cmp.Or(faultDuration, step.Duration)
	return d.appendStep(*step)
}

// appendStep gives step a unique name, if it has none, and appends it to the timeline.
func (d *fileDecoder) appendStep(step Step) error {
	isNameUsed := func(name string) bool {
		return slices.ContainsFunc(d.Timeline, func(other Step) bool { return other.Name == name })
	}
	if isNameUsed(step.Name) {
		return fmt.Errorf("another step has the name %q", step.Name)
	}
	for candidate, number := string(step.Action), 2; step.Name == ""; number++ {
		if !isNameUsed(candidate) {
			step.Name = candidate
		}
		candidate = fmt.Sprintf("%s %d", step.Action, number)
	}
	d.Timeline = append(d.Timeline, step)
	return nil
}

func (d *fileDecoder) buildActionFields(step *Step) fields {
	actions := fields{
		string(Wait):  d.decodeScaledDuration(&step.Duration),
		string(Drain): d.decodeSelector(step, nil),
		string(Restart): d.decodeSelector(step, fields{
			"to_release": d.decodeReleaseName("to_release", &step.Restart.Release), "batch": decodeInteger(&step.Restart.BatchSize, 1),
			"force": decodeBool(&step.Restart.Force), "resync": decodeBool(&step.Restart.Resync),
		}),
		string(Add): decodeFields(fields{
			"count": decodeInteger(&step.Add.Count, 1), "site": d.decodeSiteName(&step.Add.Site),
			"archive": decodeBool(&step.Add.Archive), "release": d.decodeReleaseName("release", &step.Add.Release),
		}, func() error {
			if step.Add.Count > chain.MaxRosterSize {
				return fmt.Errorf("%d exceeds the largest roster, %d", step.Add.Count, chain.MaxRosterSize)
			}
			return nil
		}),
		string(Churn): decodeFields(fields{
			"rate": decodePositiveNumber(&step.Churn.Rate), "max_down": decodePositiveNumber(&step.Churn.MaxDown),
		}, func() error { return step.Churn.Validate() }),
	}
	for _, fault := range faultActions {
		actions[string(fault)] = d.decodeSelector(step, nil)
	}
	return actions
}

// decodeSelector decodes a mapping with the keys of a selector and those of options.
func (d *fileDecoder) decodeSelector(step *Step, options fields) decoder {
	selector := &step.Selector
	known := fields{
		"all": decodeBool(&selector.All), "site": d.decodeSiteName(&selector.Site), "host": decodeText(&selector.Host),
		"health": decodeText(&selector.Health), "release": d.decodeReleaseName("release", &selector.Release),
		"fraction": decodePositiveNumber(&selector.Fraction),
		"count": d.deferCheck("count", decodeInteger(&selector.Count, 1), func() error {
			if limit := d.countCreatedNodes(); selector.Count > limit {
				return fmt.Errorf("%d exceeds the scenario's %d nodes", selector.Count, limit)
			}
			return nil
		}),
		"nodes": d.deferCheck("nodes", decodeSequence(decodeAndStore(decodeText, func(name string) { selector.Names = append(selector.Names, name) })), func() error {
			for _, name := range selector.Names {
				if err := checkIndexedName(name, "n", d.countCreatedNodes()); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	maps.Copy(known, options)
	return func(node ast.Node) error {
		err := decodeFields(known, func() error { return selector.Validate() })(node)
		if err == nil && selector.IsEmpty() && step.Action != Action(host.Heal) {
			return errors.New("a selector is required: nodes, all, site, host, health, release, fraction or count")
		}
		return err
	}
}

// decodeSiteName stores the name of a site. On hosts the agents name the sites, which Run checks.
func (d *fileDecoder) decodeSiteName(target *string) decoder {
	return d.deferCheck("site", decodeText(target), func() error {
		if d.isOnHosts() {
			return host.ValidateLabel("site", *target)
		}
		return checkIndexedName(*target, "site", d.Network.GetSiteCount())
	})
}

// countCreatedNodes returns an upper bound on the number of nodes that the scenario creates.
func (d *fileDecoder) countCreatedNodes() int {
	nodeCount := d.Network.NodeCount
	for _, step := range d.Timeline {
		switch step.Action {
		case Add:
			nodeCount += cmp.Or(step.Add.Count, 1)
		case Churn:
			nodeCount += 1 + int(cmp.Or(step.Churn.Rate, cluster.DefaultChurnRate)*step.Duration.Seconds())
		}
	}
	return nodeCount
}

// checkIndexedName requires name to be prefix followed by an index below count.
func checkIndexedName(name, prefix string, count int) error {
	index, err := strconv.Atoi(strings.TrimPrefix(name, prefix))
	if err != nil || index < 0 || index >= count || name != prefix+strconv.Itoa(index) {
		return fmt.Errorf("%.80q does not exist; expected %s0 to %[2]s%d", name, prefix, count-1)
	}
	return nil
}
