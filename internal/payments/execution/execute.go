package execution

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/activation"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// Result is a block with what its execution changes. It keeps no other block or Result alive.
type Result struct {
	chain.ExecutedBlock
	// Digest is the execution digest after the block. From chain.Rules2 on, it equals the header's.
	Digest chain.Hash
	// Roster is the roster after the block. It is the parent's own pointer if nothing changed.
	Roster *roster.Roster
	// Schedule says which version a child has. It too is the parent's if nothing changed.
	Schedule *activation.Schedule
	// Archives is the archive set after the block, and likewise the parent's if nothing changed.
	Archives *archiveset.Set
	// Ancestry has the block as its head.
	Ancestry *ancestry.Accumulator

	// overlay is nil once the result is committed.
	overlay *ledger.Overlay
	keys    keytable.View
	link    *link
}

// link is a Result's entry in the list of its uncommitted ancestors. Commit cuts the list.
type link struct {
	parent   *link
	height   uint64
	parentID chain.Hash
	digest   chain.Hash
}

// findAncestor returns the link at height, or nil if the list ends above it.
func (l *link) findAncestor(height uint64) *link {
	for l != nil && l.height > height {
		l = l.parent
	}
	return l
}

// MismatchError says that a block's header carries another result than this release computes.
type MismatchError struct {
	Height uint64
	// Claimed and Computed are execution digests, or outcome hashes if only those differ.
	Claimed, Computed chain.Hash
}

func (e *MismatchError) Error() string {
	return fmt.Sprintf("block %d carries execution digest %s, but this node computed %s", e.Height, e.Claimed, e.Computed)
}

// tip is the state that a block extends: the committed one, or a speculative one.
type tip struct {
	height   uint64
	id       chain.Hash
	epoch    uint32
	format   chain.FormatVersion
	rules    chain.RuleVersion
	digest   chain.Hash
	roster   *roster.Roster
	schedule *activation.Schedule
	archives *archiveset.Set
	ancestry *ancestry.Accumulator
	keys     *keytable.View
	overlay  *ledger.Overlay
	link     *link
}

func (s *State) isSpeculative(result *Result) bool { return result != nil && result.Height > s.Height }

func (s *State) getCommittedTip() tip {
	return tip{s.Height, s.BlockID, s.Epoch, s.Format, s.Rules, s.GetDigest(s.Height), s.Roster, s.Schedule, s.Archives, s.Ancestry, s.Keys.GetCommitted(), nil, nil}
}

func (s *State) resolveTip(parent *Result) (tip, error) {
	if !s.isSpeculative(parent) {
		return s.getCommittedTip(), nil
	}
	if oldest := parent.link.findAncestor(s.Height + 1); oldest == nil || oldest.parentID != s.BlockID || parent.overlay == nil {
		return tip{}, fmt.Errorf("block %d (%s) does not extend block %d (%s)", parent.Height, parent.ID, s.Height, s.BlockID)
	}
	return tip{
		parent.Height, parent.ID, parent.Epoch, parent.Format, parent.Rules, parent.Digest,
		parent.Roster, parent.Schedule, parent.Archives, parent.Ancestry, &parent.keys, parent.overlay, parent.link,
	}, nil
}

// Execute executes block on the speculative state after parent, without changing s. A nil or
// committed parent stands for s itself. The error is a *MismatchError if the header carries another
// result. The caller checks the signatures and SnapshotHash.
func (s *State) Execute(parent *Result, block *chain.Block) (*Result, error) {
	base, err := s.resolveTip(parent)
	if err != nil {
		return nil, err
	}
	rules, err := s.checkHeader(&base, &block.Header)
	if err != nil {
		return nil, err
	}
	if limit := s.genesis.Parameters.BlockTransfers; len(block.Transfers) > limit {
		return nil, fmt.Errorf("block %d has %d transfers, over the limit of %d", block.Height, len(block.Transfers), limit)
	}
	result, _, err := s.applyChanges(&base, &block.Header, block.Changes)
	if err != nil {
		return nil, err
	}
	result.overlay = s.Ledger.NewOverlay(base.overlay, rules, len(block.Transfers))
	if err := result.executeTransfers(block); err != nil {
		return nil, err
	}
	result.seal(&base, &block.Header, block.ID)
	s.setResultBlock(result, block)
	if !block.HasResult() {
		return result, nil
	}
	if result.Digest != block.Digest {
		return nil, &MismatchError{block.Height, block.Digest, result.Digest}
	}
	if hash := chain.HashOutcomes(result.Outcomes); hash != block.OutcomesHash {
		return nil, &MismatchError{block.Height, block.OutcomesHash, hash}
	}
	if index := slices.Index(result.Outcomes, chain.NonceWaiting); index >= 0 {
		return nil, fmt.Errorf("transfer %d of block %d is outside its account's nonce window", index, block.Height)
	}
	return result, nil
}

// checkHeader checks what precedes the execution of a child of base, and returns its ledger rules.
func (s *State) checkHeader(base *tip, header *chain.Header) (ledger.Rules, error) {
	rules, isKnown := s.ruleTable[header.Rules]
	rules = rules.ForFormat(header.Format)
	switch {
	case header.Height != base.height+1 || header.Parent != base.id:
		return rules, fmt.Errorf("block %d with parent %s does not extend block %d (%s)", header.Height, header.Parent, base.height, base.id)
	// Only a version-1 block may have a version-1 child.
	case header.Rules != base.schedule.InForce && (header.HasResult() || base.rules != chain.Rules1):
		return rules, fmt.Errorf("block %d has rule version %d, expected %d", header.Height, header.Rules, base.schedule.InForce)
	case header.Format < base.format:
		return rules, fmt.Errorf("block %d has format version %d, but its parent has %d", header.Height, header.Format, base.format)
	case !isKnown:
		return rules, &UnknownRulesError{header.Height, header.Rules, s.GetHighestRules()}
	case header.HasResult():
		return rules, nil
	}
	expected := s.GetExpectedDigest(header.Height)
	if depth := s.genesis.Parameters.Depth; header.Height > s.Height+depth {
		expected = base.link.findAncestor(header.Height - depth).digest
	}
	if header.Digest != expected {
		return rules, &MismatchError{header.Height, header.Digest, expected}
	}
	return rules, nil
}

// seal computes Digest and links r to its ancestors. The digest's input is:
//
//	parentDigest(32) rules(1) height(8) epoch(4) effects(32) roster "S" schedule "A" archives "K" keys   from chain.Rules2 on
//	parentDigest(32) blockID(32) effects(32) roster                                                      under chain.Rules1
//
// The effects cover the outcomes, and the roster, the schedule, the archives and the summary of the key table are present only
// if the block changed them.
func (r *Result) seal(base *tip, header *chain.Header, blockID chain.Hash) {
	identity := blockID[:]
	if header.HasResult() {
		identity = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{byte(header.Rules)}, header.Height), header.Epoch)
	}
	effects := r.overlay.Seal()
	input := slices.Concat(base.digest[:], identity, effects[:])
	if r.Roster != base.roster {
		input = r.Roster.AppendEncoded(input)
	}
	if r.Schedule != base.schedule {
		input = r.Schedule.AppendEncoded(append(input, 'S'))
	}
	if r.Archives != base.archives {
		input = r.Archives.AppendEncoded(append(input, 'A'))
	}
	if summary := r.keys.GetSummary(); summary != base.keys.GetSummary() {
		input = summary.AppendEncoded(append(input, 'K'))
	}
	r.Digest = chain.ComputeHash(input)
	r.link = &link{parent: base.link, height: header.Height, parentID: base.id, digest: r.Digest}
}

// setResultBlock completes result with its block, whose ID a proposer knows only after the execution.
func (s *State) setResultBlock(result *Result, block *chain.Block) {
	result.Block, result.Ancestry = block, result.Ancestry.Append(block)
	if s.observer != nil {
		s.observer(result, result.overlay)
	}
}

// GetNonceState returns the state of a nonce for the first transfer of a child of parent, which
// must extend s. A nil or committed parent stands for s itself.
func (s *State) GetNonceState(parent *Result, key chain.NonceKey) ledger.NonceState {
	overlay, rules := s.getChildBase(parent)
	return s.Ledger.GetNextNonceState(overlay, rules, key)
}

// HasGapMargin is ledger.Ledger.HasGapMargin for a child of parent, as in GetNonceState.
func (s *State) HasGapMargin(parent *Result, account uint32, accountMargin, sharedMargin int) bool {
	overlay, rules := s.getChildBase(parent)
	return s.Ledger.HasGapMargin(overlay, rules, account, accountMargin, sharedMargin)
}

// getChildBase returns the overlay, or nil, and the rules with which a child of parent is executed.
func (s *State) getChildBase(parent *Result) (*ledger.Overlay, ledger.Rules) {
	if s.isSpeculative(parent) {
		return parent.overlay, s.ruleTable[parent.Schedule.InForce].ForFormat(s.buildFormat)
	}
	return nil, s.ruleTable[s.Schedule.InForce].ForFormat(s.buildFormat)
}
