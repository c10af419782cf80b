package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	siteCount      = 3
	openingBalance = 1_000_000
	// Few accounts make a short run meet every conflict. Many give Zipf senders their long tail.
	fewAccountCount, manyAccountCount = 64, 10_000
)

// clusterConfig describes a network at its genesis.
type clusterConfig struct {
	seed       uint64
	nodeCount  int
	parameters chain.Parameters
	hardware   Hardware
	// hasZipfAccounts selects manyAccountCount accounts, drawn by Zipf's law, instead of fewAccountCount.
	hasZipfAccounts bool
	// isParallel spreads the machines over shards, which run on all cores.
	isParallel bool
	// sites has the site of each of the first nodes. It needs a machine for each validator.
	sites []int
	// timingSettings are for step.ParseTiming.
	timingSettings []string
	// verifyMode is the first value of each node's.
	verifyMode chain.Verification
}

// Cluster is a simulated network with its validators, clients and checker.
type Cluster struct {
	// The embedded shard runs the clients and the faults. If machineShards is empty, it runs the machines too.
	*shard
	machineShards []*shard

	seed         uint64
	hardware     Hardware
	sites        []int
	timing       step.Timing
	verifyMode   chain.Verification
	genesis      *chain.Genesis
	accounts     chain.Accounts
	genesisState *execution.State
	// format is the highest one that a process proposes if it starts now.
	format chain.FormatVersion

	machines  []*machine
	nodes     []*node
	nodesByID map[chain.ValidatorID]*node
	// keyLostAt has the keys that are not in nodesByID any more.
	keyLostAt map[chain.ValidatorID]time.Duration
	network   conditions
	clients   clients
	checker   checker
	// splitBlocks maps the ID of each block that was sent as chunks to the block.
	splitBlocks  sync.Map
	profileBook  profileBook
	faultHistory []string
}

// NewCluster starts nodeCount validators on infinitely fast machines, spread over three sites.
func NewCluster(seed uint64, nodeCount int, parameters chain.Parameters) (*Cluster, error) {
	return newCluster(clusterConfig{seed: seed, nodeCount: nodeCount, parameters: parameters, hardware: Hardware{ValidatorsPerMachine: 1}})
}

func newCluster(config clusterConfig) (*Cluster, error) {
	c := &Cluster{
		shard: &shard{random: rand.New(rand.NewPCG(config.seed, uint64(config.nodeCount)))},
		seed:  config.seed, format: chain.CurrentFormat, verifyMode: config.verifyMode,
		hardware: config.hardware, sites: config.sites, nodesByID: map[chain.ValidatorID]*node{}, keyLostAt: map[chain.ValidatorID]time.Duration{},
	}
	if config.isParallel {
		c.machineShards = newMachineShards(config.nodeCount/config.hardware.ValidatorsPerMachine, c.random)
	}
	c.clients = newClients(config.hasZipfAccounts, c.random)
	accounts := make(chain.Accounts, len(c.clients.nextNonces)*chain.AccountSize)
	for index := range uint32(accounts.Count()) {
		accounts.SetAccount(index, [32]byte{}, openingBalance)
	}
	var validators []chain.Validator
	for range config.nodeCount {
		validators = append(validators, c.createNode().getValidator())
	}
	var err error
	if c.timing, err = step.ParseTiming(config.timingSettings); err != nil {
		return nil, err
	}
	if c.genesis, err = chain.NewGenesis(config.parameters, accounts, validators); err != nil {
		return nil, err
	}
	c.genesisState, c.accounts = execution.NewState(c.genesis, accounts), accounts
	c.checker = newChecker(c)
	for _, n := range c.nodes {
		c.schedule(c.drawDuration(0, 50*time.Millisecond), n.start)
	}
	c.repeat(clientCheckInterval, c.failOverTransfers)
	return c, nil
}

// createNode adds a stopped node. Sites take turns, and each fills one machine after another.
func (c *Cluster) createNode() *node {
	index := len(c.nodes)
	n := &node{cluster: c, name: fmt.Sprintf("n%d", index), site: index % siteCount, release: correctRelease, verifyMode: c.verifyMode}
	if index < len(c.sites) {
		n.site = c.sites[index]
	}
	if index/siteCount%c.hardware.ValidatorsPerMachine == 0 {
		n.machine = c.createMachine()
	} else {
		n.machine = c.nodes[index-siteCount].machine
	}
	c.nodes = append(c.nodes, n)
	n.replaceKey()
	return n
}

// repeat runs action every interval until the run ends.
func (c *Cluster) repeat(interval time.Duration, action func()) {
	c.schedule(interval, func() {
		action()
		c.repeat(interval, action)
	})
}

// runFor advances the simulation by duration, or until the checker stops it.
func (c *Cluster) runFor(duration time.Duration) {
	end := c.now + duration
	if len(c.machineShards) == 0 {
		for !c.checker.isStopped() && c.runNextEvent(end) {
		}
		return
	}
	for c.now < end && !c.checker.isStopped() {
		c.runWindow(min(end, c.now+minLinkDelay))
	}
}

// runUntil advances the simulation until checkCondition returns nil, and reports a stall after timeout.
func (c *Cluster) runUntil(timeout time.Duration, checkCondition func() error) {
	for deadline := c.now + timeout; !c.checker.isStopped(); c.runFor(50 * time.Millisecond) {
		err := checkCondition()
		if err == nil {
			return
		}
		if c.now >= deadline {
			c.checker.fail("stall: after %s, %w", timeout, err)
			return
		}
	}
}

// drawNodes returns up to count different nodes that match, at random.
func (c *Cluster) drawNodes(count int, matches func(*node) bool) (drawn []*node) {
	for _, index := range c.random.Perm(len(c.nodes)) {
		if len(drawn) < count && matches(c.nodes[index]) {
			drawn = append(drawn, c.nodes[index])
		}
	}
	return drawn
}
