package propose

import (
	"time"

	"rowena.example/snownet/internal/chain"
)

// Under overload every proposer falls behind, and each handover idles the network for most of a second. So after a
// handover that has not ended the backlog, a proposer that carries about as much as its predecessors stays for 8 s, then 16 and 32 s.
const (
	// A proposer's rate is that of its last rateBlockCount blocks. minRateShare allows for its noise.
	rateBlockCount, minRateShare = 16, 0.7
	// A handover counts until no other has followed it for handoverMemory, which exceeds the longest tenure.
	maxTenureDoublings, handoverMemory = 4, 40 * time.Second
)

// throughput compares the proposers that have followed each other by handovers.
type throughput struct {
	// blocks are the latest ones of proposer, oldest first.
	proposer chain.ValidatorID
	blocks   []timedBlock
	// bestRate is the greatest one at which a proposer made one of the last handoverCount handovers.
	bestRate      float64
	handoverCount int
}

// timedBlock has the time on its proposer's clock, which the relay does not distort.
type timedBlock struct {
	timeMs        int64
	transferCount int
}

func (t *throughput) addBlock(block *chain.Block) {
	if block.Proposer != t.proposer {
		t.proposer, t.blocks = block.Proposer, nil
	}
	t.blocks = append(t.blocks[max(len(t.blocks)-rateBlockCount, 0):], timedBlock{block.TimeMs, len(block.Transfers)})
}

// addHandover takes the handover of the latest block, which came elapsed after the previous one.
func (t *throughput) addHandover(elapsed time.Duration) {
	if elapsed > handoverMemory {
		t.bestRate, t.handoverCount = 0, 0
	}
	t.bestRate, t.handoverCount = max(t.bestRate, t.getRate()), t.handoverCount+1
}

// getRate returns the transfers a second of the latest proposer.
func (t *throughput) getRate() float64 {
	if len(t.blocks) == 0 {
		return 0
	}
	count := 0
	for _, block := range t.blocks[1:] {
		count += block.transferCount
	}
	return 1000 * float64(count) / float64(max(t.blocks[len(t.blocks)-1].timeMs-t.blocks[0].timeMs, 1))
}

// getMinTenure returns for how long after the last handover the node stays, although it is late.
func (p *Proposer) getMinTenure() time.Duration {
	t, tenure := &p.throughput, p.step.Timing.MinTenure
	if t.handoverCount == 0 || !p.forwarder.HadBacklog(tenure) || t.getRate() < minRateShare*t.bestRate {
		return tenure
	}
	return tenure << min(t.handoverCount+1, maxTenureDoublings)
}
