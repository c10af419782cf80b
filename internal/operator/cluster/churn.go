package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/clock"
)

// The defaults and limits of ChurnOptions.
const (
	DefaultChurnRate    = 1.0
	DefaultChurnMaxDown = 0.1

	maxChurnRate    = 50
	maxChurnMaxDown = 0.4
	// churnActionTimeout makes an action that does not finish count as failed.
	churnActionTimeout = 3 * time.Minute
	// churnCrashDuration is how long a killed node stays down.
	churnCrashDuration = 2 * time.Second
	// maxChurnBacklog bounds the burst of actions after a slow observation. Further turns are skipped.
	maxChurnBacklog = 5 * time.Second
	// maxChurnFailures ends the churn early.
	maxChurnFailures = 10
)

// ChurnAction is one kind of change that Churn makes.
type ChurnAction string

// A crash is a SIGKILL and a later start.
const (
	ChurnJoin    ChurnAction = "join"
	ChurnDrain   ChurnAction = "drain"
	ChurnRestart ChurnAction = "restart"
	ChurnCrash   ChurnAction = "crash"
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
}

// Validate checks the options without contacting the network. A zero field means its default.
func (o ChurnOptions) Validate() error {
	switch {
	case o.Rate != 0 && !(o.Rate >= 0.001 && o.Rate <= maxChurnRate):
		return newOptionError("rate %g must be 0.001 to %d actions a second", o.Rate, maxChurnRate)
	case !(o.MaxDown >= 0 && o.MaxDown <= maxChurnMaxDown):
		return newOptionError("max-down %g must be above 0 and at most %g, so that a quorum remains", o.MaxDown, maxChurnMaxDown)
	case o.Duration < 0:
		return newOptionError("duration %s must not be negative", o.Duration)
	}
	return nil
}

// ChurnReport counts what Churn did.
type ChurnReport struct {
	Completed map[ChurnAction]int `json:"completed"`
	// Skipped counts the turns when no action was possible within ChurnOptions.MaxDown, or that came too late.
	Skipped          int      `json:"skipped"`
	ActionsPerSecond float64  `json:"actions_per_second"`
	Failures         []string `json:"failures"`
}

// FormatCompleted returns the number of completed actions of each kind, as one line of text.
func (r *ChurnReport) FormatCompleted() string {
	return strings.Join(mapSlice([]ChurnAction{ChurnJoin, ChurnDrain, ChurnRestart, ChurnCrash}, func(action ChurnAction) string {
		return english.Plural(r.Completed[action], string(action), "")
	}), ", ")
}

// churner is one call of Churn.
type churner struct {
	network    *Network
	random     *rand.Rand
	theta      float64
	targetSize int
	// downLimit is ChurnOptions.MaxDown as a number of nodes.
	downLimit int

	mutex     sync.Mutex
	busy      map[string]ChurnAction
	joinCount int
	// The finished actions are still in busy and joinCount.
	finishedNames     []string
	finishedJoinCount int
	report            ChurnReport
}

// Churn joins, drains, restarts and crashes nodes at random, keeping the network near its present
// size, and deletes the files of the nodes that it drains. When ctx or the duration ends, it
// finishes the actions in progress. It fails if one of them failed.
func (n *Network) Churn(ctx context.Context, options ChurnOptions) (*ChurnReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Rate, options.MaxDown = cmp.Or(options.Rate, DefaultChurnRate), cmp.Or(options.MaxDown, DefaultChurnMaxDown)
	churn, err := n.newChurner(options)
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
	for nextTurnAt := startedAt; ctx.Err() == nil && err == nil; {
		var statuses []NodeStatus
		statuses, err = churn.observeNodes(ctx)
		// A large network takes longer to observe than one interval, so several turns may be due.
		for turnCount := 0; err == nil && !nextTurnAt.After(time.Now()); turnCount++ {
			nextTurnAt = nextTurnAt.Add(interval)
			if action, name := churn.chooseAction(statuses, time.Duration(turnCount)*interval); action != "" {
				startedCount++
				workers.Go(func() { churn.runAction(ctx, action, name, n.ReportProgress) })
			}
		}
		if clock.Sleep(ctx, time.Until(nextTurnAt)); ctx.Err() != nil {
			err = nil
		}
	}
	actionsPerSecond := float64(startedCount) / time.Since(startedAt).Seconds()
	n.ReportProgress("finishing the actions in progress")
	workers.Wait()
	churn.report.ActionsPerSecond = actionsPerSecond
	if failures := churn.report.Failures; len(failures) > 0 {
		err = errors.Join(err, fmt.Errorf("%d actions failed, the first with: %s", len(failures), failures[0]))
	}
	return &churn.report, err
}

func (n *Network) newChurner(options ChurnOptions) (*churner, error) {
	nodes, err := n.ListNodes()
	if err != nil {
		return nil, err
	}
	genesis, err := n.GetGenesis()
	if err != nil {
		return nil, err
	}
	// The actions use their own handle, whose progress is discarded.
	quietNetwork, err := New(n.directory)
	size := len(filterSlice(nodes, func(node Node) bool { return node.State == Active }))
	return &churner{
		network: quietNetwork, random: rand.New(rand.NewPCG(options.Seed, 0)), theta: genesis.Parameters.Theta,
		targetSize: size, downLimit: max(1, int(options.MaxDown*float64(size))),
		busy: map[string]ChurnAction{}, report: ChurnReport{Completed: map[ChurnAction]int{}, Failures: []string{}},
	}, err
}

// observeNodes returns the statuses for the next turns. An action that ends meanwhile keeps its
// reservation until the next call, because the statuses may not show its effect.
func (c *churner) observeNodes(ctx context.Context) ([]NodeStatus, error) {
	c.mutex.Lock()
	for _, name := range c.finishedNames {
		delete(c.busy, name)
	}
	c.joinCount -= c.finishedJoinCount
	c.finishedNames, c.finishedJoinCount = nil, 0
	failureCount := len(c.report.Failures)
	c.mutex.Unlock()
	if failureCount >= maxChurnFailures {
		return nil, fmt.Errorf("stopped early after %d failures", failureCount)
	}
	return c.network.collectStatuses(ctx, nil, reportLimits)
}

// chooseAction reserves an action and its node. It returns no action if none is within the limits.
// backlog is the scheduled time of the turns that were taken on the same statuses.
func (c *churner) chooseAction(statuses []NodeStatus, backlog time.Duration) (action ChurnAction, name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A node that is still joining is not in the roster yet, so it does not count as down.
	members := filterSlice(statuses, func(status NodeStatus) bool {
		return status.State == Draining || status.State == Active && (!status.Owned || status.IsVoter())
	})
	idle := filterSlice(members, func(status NodeStatus) bool { return status.IsVoter() && c.busy[status.Name] == "" })
	size := c.joinCount + len(filterSlice(members, func(status NodeStatus) bool {
		return status.State == Active && !status.Owned && c.busy[status.Name] != ChurnDrain
	}))
	candidates := filterSlice(idle, func(status NodeStatus) bool { return !status.Owned })

	var actions []ChurnAction
	if c.joinCount < c.downLimit && size < c.targetSize+c.downLimit {
		actions = append(actions, ChurnJoin)
	}
	if len(candidates) > 0 && len(members)-len(idle) < c.downLimit && isQuorum(len(idle)-1, len(members), c.theta) {
		actions = append(actions, ChurnRestart, ChurnCrash)
		if size >= c.targetSize {
			actions = append(actions, ChurnDrain)
		}
	}
	if len(actions) == 0 || backlog > maxChurnBacklog {
		c.report.Skipped++
		return "", ""
	}
	if action = actions[c.random.IntN(len(actions))]; action == ChurnJoin {
		c.joinCount++
	} else {
		name = candidates[c.random.IntN(len(candidates))].Name
		c.busy[name] = action
	}
	return action, name
}

// runAction runs to the end even if ctx ends, so that no node is left down.
func (c *churner) runAction(ctx context.Context, action ChurnAction, name string, reportProgress func(string, ...any)) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), churnActionTimeout)
	defer cancel()
	startedAt := time.Now()
	names, err := c.applyAction(ctx, action, []string{name})

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if action == ChurnJoin {
		c.finishedJoinCount++
	} else {
		c.finishedNames = append(c.finishedNames, name)
	}
	if err != nil {
		c.report.Failures = append(c.report.Failures, fmt.Sprintf("%s %s: %v", action, FormatNames(names), err))
		reportProgress("%s %s failed: %v", action, FormatNames(names), err)
		return
	}
	c.report.Completed[action]++
	reportProgress("%s %s took %.1f s", action, FormatNames(names), time.Since(startedAt).Seconds())
}

func (c *churner) applyAction(ctx context.Context, action ChurnAction, names []string) ([]string, error) {
	var err error
	switch action {
	case ChurnJoin:
		return c.network.Add(ctx, AddOptions{})
	case ChurnDrain:
		if _, err := c.network.Drain(ctx, Selector{Names: names}); err != nil {
			return names, err
		}
		return names, c.network.deleteDrainedNodes(ctx, names)
	case ChurnRestart:
		_, err = c.network.restartNodes(ctx, names, "", false)
	case ChurnCrash:
		_, err = c.network.Fault(ctx, FaultOptions{Action: host.Kill, Selector: Selector{Names: names}, Duration: churnCrashDuration})
	}
	if err != nil {
		return names, err
	}
	return names, c.network.waitUntilVoting(ctx, names)
}
