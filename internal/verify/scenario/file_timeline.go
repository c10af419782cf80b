package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/plan"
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
	step := &Step{Index: len(d.Timeline), Line: getLine(node), Timeout: defaultStepTimeout}
	var duration time.Duration
	known := fields{
		"name": decodeText(&step.Name), "for": d.decodeScaledDuration(&duration),
		"at":      decodeAndStore(decodeDurationOrZero, func(at time.Duration) { step.At = new(d.scaleDuration(at)) }),
		"timeout": decodeDuration(&step.Timeout), "limits": decodeLimits(&step.Limits, onePhase),
	}
	for key, newAction := range actionConstructors {
		known[key] = func(node ast.Node) error {
			if step.Action != nil {
				return fmt.Errorf("the step already has the action %s; begin another step with a dash", step.Key)
			}
			step.Key, step.Action = key, newAction()
			return step.Action.newDecoder(d, step)(node)
		}
	}
	if err := decodeFields(known, nil)(node); err != nil {
		return err
	}
	if step.Action == nil {
		return fmt.Errorf("the step has no action; expected one of %s", strings.Join(slices.Sorted(maps.Keys(actionConstructors)), ", "))
	}
	if timed, isTimed := step.Action.(timedAction); isTimed {
		step.Duration = duration
		if err := timed.validateDuration(*step); err != nil {
			return err
		}
	} else if duration > 0 {
		return newDurationError(*step)
	}
	return d.appendStep(*step)
}

func newDurationError(step Step) error {
	return fmt.Errorf("the key for does not apply to %s; follow it with a wait step", step.Key)
}

// appendStep gives step a unique name, if it has none, and appends it to the timeline.
func (d *fileDecoder) appendStep(step Step) error {
	isNameUsed := func(name string) bool {
		return slices.ContainsFunc(d.Timeline, func(other Step) bool { return other.Name == name })
	}
	if isNameUsed(step.Name) {
		return fmt.Errorf("another step has the name %q", step.Name)
	}
	for candidate, number := step.Key, 2; step.Name == ""; number++ {
		if !isNameUsed(candidate) {
			step.Name = candidate
		}
		candidate = fmt.Sprintf("%s %d", step.Key, number)
	}
	d.Timeline = append(d.Timeline, step)
	return nil
}

// decodeStepRelease stores the name of a release, and records that step needs it.
func (d *fileDecoder) decodeStepRelease(step *Step, key string, target *string) decoder {
	decode := d.decodeReleaseName(key, target)
	return func(node ast.Node) error {
		err := decode(node)
		step.releases = append(step.releases, *target)
		return err
	}
}

// decodeSelector decodes a mapping with the keys of a selector and those of options.
func (d *fileDecoder) decodeSelector(step *Step, selector *plan.Selector, isRequired bool, options fields) decoder {
	known := fields{
		"all": decodeBool(&selector.All), "site": d.decodeSiteName(&selector.Site), "host": decodeText(&selector.Host),
		"health": decodeText(&selector.Health), "release": d.decodeStepRelease(step, "release", &selector.Release),
		"fraction": decodePositiveNumber(&selector.Fraction),
		"count": d.deferCheck("count", decodeInteger(&selector.Count, 1), func() error {
			if limit := d.countCreatedNodes(); selector.Count > limit {
				return fmt.Errorf("%d exceeds the scenario's %d nodes", selector.Count, limit)
			}
			return nil
		}),
		"nodes": d.decodeNodeNames("nodes", &selector.Names),
	}
	maps.Copy(known, options)
	return func(node ast.Node) error {
		err := decodeFields(known, func() error { return selector.Validate() })(node)
		if selector.Site != "" {
			step.sites = append(step.sites, selector.Site)
		}
		if err == nil && selector.IsEmpty() && isRequired {
			return errors.New("a selector is required: nodes, all, site, host, health, release, fraction or count")
		}
		return err
	}
}

// decodeNodeNames appends the names of nodes that the scenario may create.
func (d *fileDecoder) decodeNodeNames(key string, names *[]string) decoder {
	return d.deferCheck(key, decodeSequence(decodeAndStore(decodeText, func(name string) { *names = append(*names, name) })), func() error {
		for _, name := range *names {
			if err := checkIndexedName(name, "n", d.countCreatedNodes()); err != nil {
				return err
			}
		}
		return nil
	})
}

// decodeSiteName stores the name of a site. On hosts the agents name the sites, which Run checks.
func (d *fileDecoder) decodeSiteName(target *string) decoder {
	return d.deferCheck("site", decodeText(target), func() error {
		if d.isOnHosts() || d.SavedDirectory != "" {
			return host.ValidateLabel("site", *target)
		}
		return checkIndexedName(*target, "site", d.Network.GetSiteCount())
	})
}

// countCreatedNodes returns an upper bound on the number of nodes that the scenario creates.
func (d *fileDecoder) countCreatedNodes() int {
	if d.hasExistingGenesis() {
		return math.MaxInt
	}
	nodeCount := d.Network.NodeCount
	for _, step := range d.Timeline {
		switch action := step.Action.(type) {
		case *AddAction:
			nodeCount += cmp.Or(action.Count, 1)
		case *CommandAction:
			return math.MaxInt
		case *ChurnAction:
			nodeCount += 1 + int(cmp.Or(action.Rate, cluster.DefaultChurnRate)*step.Duration.Seconds())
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
