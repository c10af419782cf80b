package forward

import (
	"time"

	"rowena.example/snownet/internal/protocol/message"
)

// releaseProbeInterval is the least time between two probes of the same proposers.
const releaseProbeInterval = time.Second

// maxRelease2Extras bounds the transfers that all senders together give a proposer of release 2 beyond their accounts' free gaps.
const maxRelease2Extras = maxProposerBacklog / 4

// releaseProbe finds out whether a current proposer runs release 2. That one takes every transfer that awaits earlier
// nonces, and counts it as backlog against the overdue transfers of other accounts, so it gets only usable ones.
// The probe is an empty delegated batch, which only later releases acknowledge with message.DelegatedHeight.
type releaseProbe struct {
	stamp       uint64
	nextSendAt  time.Duration
	hasRelease2 bool
	// extraCount is the number of transfers that reserveRelease2Room has admitted.
	extraCount int
}

// probeProposers sends the proposers a probe, if one is due.
func (f *Forwarder) probeProposers() {
	if probe := &f.releaseProbe; f.step.Now >= probe.nextSendAt {
		probe.stamp, probe.nextSendAt = f.step.NewStamp(), f.step.Now+releaseProbeInterval
		for _, id := range f.proposers {
			f.sendBatch(id, message.Transfers{Stamp: probe.stamp, IsDelegated: true})
		}
	}
}

func (p *releaseProbe) noteAck(ack message.Ack) {
	p.hasRelease2 = p.hasRelease2 || p.stamp != 0 && ack.Stamp == p.stamp && ack.NextHeight != message.DelegatedHeight
}

// forwardsWaiting reports whether the next hop of l may get transfers that await earlier nonces.
func (f *Forwarder) forwardsWaiting(l *link) bool {
	return l != &f.pool || !f.isProposer() && !f.releaseProbe.hasRelease2
}

// reserveRelease2Room reports whether l may send one more usable transfer than its account has free gaps. Release 2 selects
// only nonces that are usable by themselves, so a run shares a block only if it arrives before its first nonce takes the gap.
func (f *Forwarder) reserveRelease2Room(l *link) bool {
	probe := &f.releaseProbe
	if l != &f.pool || !probe.hasRelease2 || f.isProposer() || probe.extraCount >= maxRelease2Extras/max(f.peers.GetRoles().SenderCount, 1) {
		return false
	}
	probe.extraCount++
	return true
}
