package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func newLoadOptions() LoadOptions {
	return LoadOptions{
		Seed: 1, NodeCount: 24, Parameters: chain.DefaultParameters(), Rate: 500, SpreadsClients: true,
		Hardware: Hardware{ValidatorsPerMachine: 2, CostScale: 1, ReceiveInterval: 5 * time.Millisecond},
		WarmUp:   500 * time.Millisecond, Duration: 2 * time.Second, DrainTimeout: 5 * time.Second,
		FaultAt: 500 * time.Millisecond, FaultDuration: time.Second, BurstRate: 2000,
	}
}

func runLoad(t *testing.T, options LoadOptions) *LoadReport {
	t.Helper()
	report, err := RunLoad(options)
	require.NoError(t, err)
	require.Empty(t, report.Violation)
	return report
}

func TestLoadDoesNotDependOnTheNumberOfCores(t *testing.T) {
	options := newLoadOptions()
	options.Fault, options.Loss = "pause-fifth", 0.01
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	serial := runLoad(t, options)
	runtime.GOMAXPROCS(4)
	assert.Equal(t, serial, runLoad(t, options))
}

func TestEveryLoadFaultEndsWithEveryAnswer(t *testing.T) {
	for _, name := range ListLoadFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newLoadOptions()
			options.Fault, options.NodeCount, options.Rate = name, 12, 100
			report := runLoad(t, options)
			assert.Zero(t, report.Pending)
			assert.Positive(t, report.Recovery.Sent)
			assert.Len(t, report.Timeline, 2)
		})
	}
}

func TestSlowerMachinesAreBusierAndAnswerLater(t *testing.T) {
	t.Parallel()
	options := newLoadOptions()
	reference := runLoad(t, options)
	options.CostScale = 3
	slower := runLoad(t, options)
	assert.Greater(t, slower.CPUPercent.P50, 1.5*reference.CPUPercent.P50)
	assert.Greater(t, slower.ConflictFreeMs.P50, reference.ConflictFreeMs.P50)
}

func TestMachineRunsItsWorkInSeries(t *testing.T) {
	m := &machine{shard: &shard{now: time.Second}, costScale: 2, slowdown: 1}
	m.chargeCost(syncCost, 1)
	m.chargeCost(signatureCost, 1000)
	work := 2 * (unitCosts[syncCost].duration + 1000*unitCosts[signatureCost].duration)
	assert.InDelta(t, work.Seconds()/(1-backgroundShare), (m.getTime() - m.now).Seconds(), 1e-6)
}

func TestSocketOfAPausedProcessOverflows(t *testing.T) {
	runScenario(t, 1, 6, func(t *testing.T, c *Cluster) {
		n := c.nodes[0]
		n.paused = true
		for range socketCapacity + 10 {
			n.queueDatagram(datagram{payload: []byte{0}})
		}
		assert.Len(t, n.socket, socketCapacity)
		assert.GreaterOrEqual(t, n.machine.usage.droppedDatagramCount, uint64(10))
	})
}
