package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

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

// The defaults and limits of ChurnOptions.
const (
	DefaultChurnRate    = 1.0
	DefaultChurnMaxDown = 0.1

	maxChurnRate    = 50
	maxChurnMaxDown = 0.4
	// churnCrashDuration is how long a killed node stays down.
	churnCrashDuration = 2 * time.Second
	// maxChurnBacklog bounds the burst of actions after a slow observation. Further turns are skipped.
	maxChurnBacklog = 5 * time.Second
	// maxChurnFailures ends the churn early.
	maxChurnFailures = 10
)

// ChurnOptions describe a period of churn.
type ChurnOptions struct {
	// Rate is the number of actions begun each second. Actions overlap.
	Rate float64
	// MaxDown is the share of the nodes that may be out of service at once, for any reason. It
	// allows at least one node. It also bounds the joins in progress and the change in size.
	MaxDown float64
	// Duration 0 continues until ctx ends.
	Duration time.Duration
	Seed     uint64
	// BeforeDelete, unless nil, is called before the files of drained nodes are deleted. Calls may overlap.
	BeforeDelete func(ctx context.Context, names []string) `json:"-"`
}

// Validate checks the options without contacting the network. A zero field means its default.
func (o ChurnOptions) Validate() error {
	switch {
	case o.Rate != 0 && !(o.Rate >= 0.001 && o.Rate <= maxChurnRate):
		return plan.NewOptionError("rate %g must be 0.001 to %d actions a second", o.Rate, maxChurnRate)
	case !(o.MaxDown >= 0 && o.MaxDown <= maxChurnMaxDown):
		return plan.NewOptionError("max-down %g must be above 0 and at most %g, so that a quorum remains", o.MaxDown, maxChurnMaxDown)
	case o.Duration < 0:
		return plan.NewOptionError("duration %s must not be negative", o.Duration)
	}
	return nil
}

// ChurnReport counts what Churn did.
type ChurnReport struct {
	Completed map[plan.ChurnAction]int `json:"completed"`
	// Skipped counts the turns when no action was possible within ChurnOptions.MaxDown, or that came too late.
	Skipped int `json:"skipped"`
	// Abandoned counts the actions whose node's host stopped answering.
	Abandoned        int      `json:"abandoned"`
	ActionsPerSecond float64  `json:"actions_per_second"`
	Failures         []string `json:"failures"`
}

// FormatCompleted returns the number of completed actions of each kind, as one line of text.
func (r *ChurnReport) FormatCompleted() string {
	return strings.Join(collections.Map([]plan.ChurnAction{plan.ChurnJoin, plan.ChurnDrain, plan.ChurnRestart, plan.ChurnCrash}, func(action plan.ChurnAction) string {
		return english.Plural(r.Completed[action], string(action), "")
	}), ", ")
}

// churner is one call of Churn.
type churner struct {
	network      *apply.Executor
	random       *rand.Rand
	limits       plan.ChurnLimits
	beforeDelete func(context.Context, []string)

	mutex sync.Mutex
	// joinCount includes the finishedJoinCount joins that the last observation may not show.
	joinCount, finishedJoinCount int
	report                       ChurnReport
	// abandonedNames are the nodes of the abandoned actions.
	abandonedNames []string
}

// Churn joins, drains, restarts and crashes nodes at random, keeping the network near its present
// size, and deletes the files of the nodes that it drains. When ctx or the duration ends, it
// finishes the actions in progress. It fails if an action failed, or an abandoned one has left its node out of service.
func Churn(ctx context.Context, network *apply.Executor, options ChurnOptions) (*ChurnReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Rate, options.MaxDown = cmp.Or(options.Rate, DefaultChurnRate), cmp.Or(options.MaxDown, DefaultChurnMaxDown)
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	defer cleanup.Begin(ctx)()
	churn, err := newChurner(network, options)
	if err != nil {
		return nil, err
	}
	if options.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, options.Duration)
		defer cancel()
	}
	interval := time.Duration(float64(time.Second) / options.Rate)
	var workers sync.WaitGroup
	startedAt, startedCount := time.Now(), 0
	for nextTurnAt := startedAt; err == nil; {
		var observed observe.Observation
		observed, err = churn.observeNodes(ctx)
		// A large network takes longer to observe than one interval, so several turns may be due.
		for backlog := time.Duration(0); err == nil && !nextTurnAt.After(time.Now()); backlog += interval {
			nextTurnAt = nextTurnAt.Add(interval)
			var turn *churnTurn
			if turn, err = churn.beginTurn(ctx, observed, backlog); turn != nil {
				startedCount++
				workers.Go(func() { churn.runTurn(turn, network.ReportProgress) })
			}
		}
		if err == nil {
			err = network.SleepUntil(ctx, nextTurnAt)
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	actionsPerSecond := float64(startedCount) / time.Since(startedAt).Seconds()
	network.ReportProgress("finishing the actions in progress")
	workers.Wait()
	churn.report.ActionsPerSecond = actionsPerSecond
	if err == nil {
		err = churn.checkAbandonedNodes(context.WithoutCancel(ctx))
	}
	if failures := churn.report.Failures; len(failures) > 0 {
		err = errors.Join(err, fmt.Errorf("%d actions failed, the first with: %s", len(failures), failures[0]))
	}
	return &churn.report, err
}

func newChurner(network *apply.Executor, options ChurnOptions) (*churner, error) {
	nodes, err := network.ListNodes()
	if err != nil {
		return nil, err
	}
	// The actions use their own handle, whose progress is discarded.
	quietNetwork, err := apply.NewExecutorInEnvironment(network.Environment, network.GetDirectory())
	if err != nil {
		return nil, err
	}
	quietNetwork.Origin, quietNetwork.ProgressTimeout = network.Origin, network.ProgressTimeout
	size := len(collections.Filter(nodes, func(node inventory.Node) bool { return node.State == inventory.Active }))
	return &churner{
		network: quietNetwork, random: rand.New(rand.NewPCG(options.Seed, 0)), beforeDelete: options.BeforeDelete,
		limits: plan.ChurnLimits{TargetSize: size, DownLimit: max(1, int(options.MaxDown*float64(size)))},
		report: ChurnReport{Completed: map[plan.ChurnAction]int{}, Failures: []string{}},
	}, nil
}

// ObserveNodes returns the observation for the next turns.
func (c *churner) observeNodes(ctx context.Context) (observe.Observation, error) {
	c.mutex.Lock()
	c.joinCount, c.finishedJoinCount = c.joinCount-c.finishedJoinCount, 0
	failureCount := len(c.report.Failures)
	c.mutex.Unlock()
	if failureCount >= maxChurnFailures {
		return observe.Observation{}, fmt.Errorf("stopped early after %d failures", failureCount)
	}
	return c.network.ObserveNodes(ctx, nil, observe.ReportLimits)
}

// churnTurn is one action, which runs as a command of its own and has reserved its node.
type churnTurn struct {
	// ctx is not canceled with the churn, so that no node is left down.
	ctx        context.Context
	endCommand func()
	action     plan.ChurnAction
	names      []string
}

// beginTurn returns nil if the turn is skipped. backlog is the scheduled time of the turns that were
// taken on the same observation. It must run on the goroutine of observeNodes, and holds no mutex while it calls hosts.
func (c *churner) beginTurn(ctx context.Context, observed observe.Observation, backlog time.Duration) (turn *churnTurn, err error) {
	if backlog > maxChurnBacklog {
		c.countSkippedTurn()
		return nil, nil
	}
	turn = &churnTurn{}
	if turn.ctx, turn.endCommand, err = c.network.BeginCommand(context.WithoutCancel(ctx)); err != nil {
		return nil, err
	}
	err = c.network.UpdateCommand(turn.ctx, func(table *reservation.Table, self *reservation.Command) (err error) {
		observed.Nodes = table.MarkNodes(observed.Nodes, observed.Sequence, self)
		if turn.action, turn.names, err = c.limits.ChooseAction(observed.Inventory, c.joinCount, c.random); turn.action == plan.ChurnDrain {
			self.Reserve(reservation.Delete, turn.names)
		} else {
			self.Reserve(reservation.Stop, turn.names)
		}
		return err
	})
	if err != nil {
		if turn.endCommand(); errors.Is(err, plan.ErrNoRoom) {
			c.countSkippedTurn()
			return nil, nil
		}
		return nil, err
	}
	if turn.action == plan.ChurnJoin {
		c.joinCount++
	}
	return turn, nil
}

func (c *churner) countSkippedTurn() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Skipped++
}

func (c *churner) runTurn(turn *churnTurn, reportProgress func(string, ...any)) {
	startedAt := time.Now()
	names, err := c.applyAction(turn.ctx, turn.action, turn.names)
	isAbandoned := err != nil && c.hasLostHost(turn.ctx, names)
	turn.endCommand()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if turn.action == plan.ChurnJoin {
		c.finishedJoinCount++
	}
	description := fmt.Sprint(turn.action, " ", inventory.FormatNames(names))
	switch {
	case errors.Is(err, spec.ErrNetworkStopped):
		reportProgress("%s: %v", description, err)
	case plan.IsPolicyRefusal(err) && turn.action != plan.ChurnDrain:
		c.report.Skipped++ // Another command has taken the room since the turn began.
	case isAbandoned:
		c.report.Abandoned, c.abandonedNames = c.report.Abandoned+1, collections.AppendAllUnique(c.abandonedNames, names)
		reportProgress("%s was abandoned: %v", description, err)
	case err != nil:
		c.report.Failures = append(c.report.Failures, fmt.Sprintf("%s: %v", description, err))
		reportProgress("%s failed: %v", description, err)
	default:
		c.report.Completed[turn.action]++
		reportProgress("%s took %.1f s", description, time.Since(startedAt).Seconds())
	}
}

// hasLostHost reports whether the host of a named node does not answer. Hosts die on a large network,
// which is no failure of the action that happened to use one.
func (c *churner) hasLostHost(ctx context.Context, names []string) bool {
	if len(names) == 0 {
		return false
	}
	statuses, _ := c.network.CollectStatuses(ctx, names, observe.ProcessLimits)
	return slices.ContainsFunc(statuses, func(status inventory.NodeStatus) bool { return status.HostUnreachable })
}

// checkAbandonedNodes fails unless each of abandonedNames votes or has left the network. An agent starts no
// node that an action has stopped, and a host that does not answer may have stopped its node.
func (c *churner) checkAbandonedNodes(ctx context.Context) error {
	if len(c.abandonedNames) == 0 {
		return nil
	}
	statuses, err := c.network.CollectStatuses(ctx, c.abandonedNames, observe.DecisionLimits)
	unfinished := collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.State != inventory.Drained && !status.IsVoter() })
	if err != nil || len(unfinished) == 0 {
		return err
	}
	return fmt.Errorf("the abandoned actions on %s are unfinished: run 'snownet up', 'add' or 'drain' once the hosts answer, or 'snownet host remove'%s",
		inventory.FormatNames(inventory.ListNames(unfinished)), inventory.DescribeOutliers(unfinished))
}

func (c *churner) applyAction(ctx context.Context, action plan.ChurnAction, names []string) ([]string, error) {
	var err error
	switch action {
	case plan.ChurnJoin:
		return Add(ctx, c.network, AddOptions{})
	case plan.ChurnDrain:
		if err := drainReservedNodes(ctx, c.network, names); err != nil {
			return names, err
		}
		if c.beforeDelete != nil {
			c.beforeDelete(ctx, names)
		}
		return names, deleteDrainedNodes(ctx, c.network, names)
	case plan.ChurnRestart:
		err = c.network.RunAnnouncedStop(ctx, names, inventory.Inventory.CanStop, func(ctx context.Context) error {
			_, err := c.network.RestartNodes(ctx, host.ActionRequest{Names: names}, nil)
			return err
		})
	case plan.ChurnCrash:
		err = c.network.RunAnnouncedStop(ctx, names, inventory.Inventory.CanStop, func(ctx context.Context) error {
			_, err := Fault(ctx, c.network, FaultOptions{Action: host.Kill, Selector: plan.Selector{Names: names}, Duration: churnCrashDuration})
			return err
		})
	}
	if err != nil {
		return names, err
	}
	return names, c.network.WaitUntilVoting(ctx, names)
}
