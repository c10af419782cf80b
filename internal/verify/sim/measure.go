package sim

import (
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
)

const (
	warmUpTime = 2 * time.Second
	// measuredTime is how long a case sends the transfers that it measures.
	measuredTime = 1500 * time.Millisecond
	// blockWindow is how long it watches for blocks to time.
	blockWindow   = 400 * time.Millisecond
	partitionTime = 10 * time.Second
	// measureTimeout ends a case whose transfers are still pending.
	measureTimeout = 30 * time.Second
)

// Case is a condition under which Measure times the network.
type Case struct {
	Name string
	// proposers overrides the parameter, if it is not 0.
	proposers int
	// lookBack includes the blocks proposed this long before the measurement starts.
	lookBack time.Duration
	// prepare runs after the warm-up. Measurement starts when it returns.
	prepare func(*Cluster)
}

// ListCases returns every Case.
func ListCases() []Case {
	pauseFifth := func(c *Cluster) { c.pauseNodes(len(c.nodes) / stoppedDivisor) }
	pauseFifthAndWait := func(c *Cluster) {
		pauseFifth(c)
		c.runFor(warmUpTime)
	}
	return []Case{
		{"healthy", 0, 0, func(*Cluster) {}},
		{"rivals", 2, 0, func(*Cluster) {}},
		{"paused-unsuspected", 0, 0, pauseFifth},
		{"paused-unsuspected-rivals", 2, 0, pauseFifth},
		{"paused-proposer", 0, 0, func(c *Cluster) {
			c.pauseProposerAmong(len(c.nodes) / stoppedDivisor)
		}},
		{"paused-suspected", 0, 0, pauseFifthAndWait},
		{"paused-suspected-rivals", 2, 0, pauseFifthAndWait},
		{"site-lost", 0, 0, func(c *Cluster) {
			c.pauseSite(1)
			c.runFor(warmUpTime)
		}},
		{"partition-healed", 0, partitionTime, func(c *Cluster) {
			c.partitionSites()
			c.runFor(measuredTime)
			rate := c.clients.rate
			c.setLoad(0)
			c.runFor(partitionTime - measuredTime)
			c.heal()
			c.setLoad(rate)
		}},
	}
}

// Measurement is the result of one Case.
type Measurement struct {
	Case string `json:"case"`
	// BlockMs runs from a block's proposal, or the start of the case if that is later, to its durable
	// acceptance, over every validator and every block proposed in the first 400 ms.
	BlockMs Percentiles `json:"block_ms"`
	// TransferMs and ConflictMs run from a transfer's submission to its answer.
	TransferMs Percentiles `json:"transfer_ms"`
	ConflictMs Percentiles `json:"conflict_ms"`
	// Pending transfers had no answer after 30 s, and are left out of the percentiles.
	Pending int `json:"pending"`
	// These are what one running validator sends a second, on average.
	QueryRate    float64 `json:"queries_per_second"`
	DatagramRate float64 `json:"datagrams_per_second"`
	ByteRate     float64 `json:"bytes_per_second"`
}

// Measure times one Case on a network of nodeCount validators on infinitely fast machines, at transferRate transfers a second.
func Measure(seed uint64, measured Case, nodeCount int, transferRate float64, parameters chain.Parameters) (Measurement, error) {
	if measured.proposers != 0 {
		parameters.Proposers = measured.proposers
	}
	c, err := NewCluster(seed, nodeCount, parameters)
	if err != nil {
		return Measurement{}, err
	}
	c.startLoad(transferRate, warmUpTime)
	measured.prepare(c)

	startedAt := c.now
	var blockLatencies []time.Duration
	c.checker.onExecuted = func(history *blockHistory) {
		if proposedAt := history.proposedAt; proposedAt >= startedAt-measured.lookBack && proposedAt < startedAt+blockWindow {
			blockLatencies = append(blockLatencies, c.now-max(proposedAt, startedAt))
		}
	}
	before := c.countTraffic()
	c.runFor(measuredTime)
	after := c.countTraffic()
	endedAt := c.now
	for c.now < endedAt+measureTimeout && c.findOpenRequest(endedAt) != nil && c.checker.violation == nil {
		c.runFor(100 * time.Millisecond)
	}
	if c.checker.violation != nil {
		return Measurement{}, fmt.Errorf("case %s with seed %d: %w", measured.Name, seed, c.checker.violation)
	}

	latencies := summarizeRequests(c.clients.listRequests(startedAt, endedAt))
	nodeSeconds := float64(after.runningCount) * measuredTime.Seconds()
	return Measurement{
		Case: measured.Name, BlockMs: summarizeDurations(blockLatencies), TransferMs: latencies.ConflictFreeMs, ConflictMs: latencies.ConflictGroupMs,
		Pending:      latencies.Pending,
		QueryRate:    float64(after.queries-before.queries) / nodeSeconds,
		DatagramRate: float64(after.datagrams-before.datagrams) / nodeSeconds,
		ByteRate:     float64(after.bytes-before.bytes) / nodeSeconds,
	}, nil
}

type traffic struct {
	runningCount              int
	queries, datagrams, bytes uint64
}

func (c *Cluster) countTraffic() traffic {
	var total traffic
	for _, m := range c.machines {
		total.datagrams += m.usage.unitCounts[sendDatagramCost]
		total.bytes += m.usage.sentByteCount
	}
	for _, n := range c.nodes {
		if n.isRunning() {
			total.runningCount++
			total.queries += n.engine.GetStatus(n.readClock()).Counters.Queries
		}
	}
	return total
}
