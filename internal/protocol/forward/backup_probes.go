package forward

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

// findBackup returns the first responsive backup, if possible one that has missed no acknowledgement.
func (f *Forwarder) findBackup() (id chain.ValidatorID, found bool) {
	backups := f.peers.GetRoles().Backups
	return f.findResponsive(backups, max(0, slices.IndexFunc(backups, func(slot roster.Slot) bool {
		return !f.peers.IsSelf(slot) && !f.peers.HasMissedAck(f.peers.GetID(slot))
	})))
}

// followDetours keeps a window of the transfers that a backup has acknowledged, and copies them to the proposer
// once that acknowledges again. The backup may be degraded too, and its own timeouts are then long.
func (f *Forwarder) followDetours(acknowledged packet) {
	if len(f.proposers) != 1 {
		return
	}
	f.detoured = slices.DeleteFunc(f.detoured, func(entry *mempool.Entry) bool { return !entry.IsTaken() || entry.Route.To == f.proposers[0] })
	if acknowledged.to == f.proposers[0] {
		f.sendWindowOfCopies(f.detoured, f.proposers)
		f.detoured = nil
	} else if len(f.detoured) < minWindow*message.TransfersPerDatagram {
		f.detoured = append(f.detoured, acknowledged.entries...)
	}
}
