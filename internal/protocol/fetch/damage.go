package fetch

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

// ReportDamage tells a peer that its chunk did not match its checksum.
func (f *Fetcher) ReportDamage(to chain.ValidatorID) {
	f.step.Counters.DamagedChunks++
	f.step.SendPacket(to, message.KindDamage, func(buffer []byte, _ int) []byte { return buffer })
}

// NoteDamage takes a peer's report. One peer may be at fault itself. After a second one's, the node sends its own
// blocks whole for BusyTime, those in flight included, and refuses to relay chunks.
func (f *Fetcher) NoteDamage(from chain.ValidatorID) {
	now := f.step.Now
	if from != f.damageReporter && f.damageReporter != 0 && now-f.damageReportedAt < f.step.Timing.BusyTime {
		f.damagesChunksUntil = now + f.step.Timing.BusyTime
	}
	if f.damageReporter, f.damageReportedAt = from, now; !f.damagesChunks() {
		return
	}
	var ownBlocks []*chain.Block
	f.unacked = slices.DeleteFunc(f.unacked, func(sent delegation) bool {
		if block := sent.piece.block; sent.piece.chunk != nil && block != nil && !slices.Contains(ownBlocks, block) {
			ownBlocks = append(ownBlocks, block)
		}
		return sent.piece.chunk != nil // Their receivers are not to blame, and a further copy would fail too.
	})
	for _, block := range ownBlocks {
		f.Publish(block)
	}
}

func (f *Fetcher) damagesChunks() bool { return f.step.Now < f.damagesChunksUntil }
