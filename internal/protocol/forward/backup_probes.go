package forward

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

// probeBackups sends every backup an empty batch while the pool has work and no proposer acknowledges. So
// one timeout shows which of them have failed too.
func (f *Forwarder) probeBackups() {
	f.backupProbes = slices.DeleteFunc(f.backupProbes, func(sent packet) bool {
		hasExpired := f.step.AwaitDeadline(sent.deadline)
		if hasExpired {
			f.peers.NoteMissingAck(sent.to)
		}
		return hasExpired
	})
	isAcknowledging := func(id chain.ValidatorID) bool { return !f.peers.HasMissedAck(id) }
	if !f.hasWork || !f.peers.HasQuorum() || slices.ContainsFunc(f.proposers, isAcknowledging) || f.step.Now < f.nextProbeAt {
		return
	}
	timeout := f.peers.GetAckTimeout(false)
	f.nextProbeAt = f.step.Now + 2*timeout
	for _, slot := range f.peers.GetRoles().Backups {
		if !f.peers.IsSelf(slot) {
			probe := message.Transfers{Stamp: f.step.NewStamp()}
			f.step.SendPacket(f.peers.GetID(slot), message.KindTransfers, probe.AppendEncoded)
			f.backupProbes = append(f.backupProbes, packet{to: f.peers.GetID(slot), stamp: probe.Stamp, deadline: f.step.Now + timeout})
		}
	}
	f.step.WakeAt(f.step.Now + timeout)
}

// findBackup returns the first responsive backup, if possible one that has missed no acknowledgement.
func (f *Forwarder) findBackup() (id chain.ValidatorID, found bool) {
	backups := f.peers.GetRoles().Backups
	return f.findResponsive(backups, max(0, slices.IndexFunc(backups, func(slot roster.Slot) bool {
		return !f.peers.IsSelf(slot) && !f.peers.HasMissedAck(f.peers.GetID(slot))
	})))
}

// followDetours keeps a window of the transfers that a backup has acknowledged, and copies them to the proposer
// once that acknowledges again. The backup may be sick too, and its own timeouts are then long.
func (f *Forwarder) followDetours(acknowledged packet) {
	if len(f.proposers) != 1 {
		return
	}
	f.detoured = slices.DeleteFunc(f.detoured, func(entry *mempool.Entry) bool { return !entry.IsTaken() || entry.Route.To == f.proposers[0] })
	if acknowledged.to == f.proposers[0] {
		f.sendWindowOfCopies(&f.pool, f.detoured, f.proposers)
		f.detoured = nil
	} else if len(f.detoured) < minWindow*message.TransfersPerDatagram {
		f.detoured = append(f.detoured, acknowledged.entries...)
	}
}
