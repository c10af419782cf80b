package peers

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// maxInvalidProposals bounds the proposers whose last invalid block is kept. The oldest is dropped.
const maxInvalidProposals = 16

// InvalidProposal is for the operator, whose rollout may begin long after the Demotion has expired.
type InvalidProposal struct {
	Proposer   string
	Height     uint64
	TimeUnixMs int64
	// FirstTimeUnixMs is the earliest TimeUnixMs of this block and of those that it has displaced.
	FirstTimeUnixMs int64
}

// NoteInvalidBlock demotes the proposer of an invalid block, and records the block.
func (v *View) NoteInvalidBlock(header *chain.Header) {
	v.Demote(header.Proposer, Invalid, header.Height)
	if slot, isMember := v.roster.FindSlot(header.Proposer); isMember {
		v.invalidProposals = AppendInvalidProposal(v.invalidProposals, InvalidProposal{v.roster.GetMember(slot).Name, header.Height, header.TimeMs, header.TimeMs})
	}
}

// AppendInvalidProposal returns a copy of proposals that ends with added, and has no other block of its proposer.
func AppendInvalidProposal(proposals []InvalidProposal, added InvalidProposal) []InvalidProposal {
	index := slices.IndexFunc(proposals, func(earlier InvalidProposal) bool { return earlier.Proposer == added.Proposer })
	if index < 0 && len(proposals) < maxInvalidProposals {
		return append(slices.Clip(proposals), added)
	}
	index = max(index, 0)
	added.FirstTimeUnixMs = min(added.FirstTimeUnixMs, proposals[index].FirstTimeUnixMs)
	return slices.Concat(proposals[:index], proposals[index+1:], []InvalidProposal{added})
}

// ListInvalidProposals returns the last invalid block of each proposer, oldest first. The result is immutable.
func (v *View) ListInvalidProposals() []InvalidProposal { return v.invalidProposals }
