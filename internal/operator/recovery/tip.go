package recovery

import (
	"context"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/storedstate"
)

// LockedBlock is an undecided block with the ballot of the highest surviving lock on it.
type LockedBlock struct {
	Ballot  uint32 `json:"ballot"`
	Encoded []byte `json:"encoded"`
}

// TipRequest is the argument of Disk.ComputeTip.
type TipRequest struct {
	// Extension holds consecutive blocks after the disk's accepted head.
	Extension []LockedBlock `json:"extension"`
	// Survivors are the new epoch's roster.
	Survivors []chain.Validator `json:"survivors"`
	// Epoch is a result of ChooseEpoch.
	Epoch  uint32 `json:"epoch"`
	TimeMs int64  `json:"time_ms"`
	// SavesSnapshot moves the accepted blocks to the history, and saves the newest snapshot that one of them proves, so that
	// the log stays short during a long copy. Release 4 ignores it.
	SavesSnapshot bool `json:"saves_snapshot,omitempty"`
}

// Tip is the end of a chain, as one release executes it.
type Tip struct {
	// Rosters holds each roster that the accepted chain has fixed for its next heights.
	Rosters [][]chain.Validator `json:"rosters"`
	// HasNoSpare says that none of Rosters has a spare. Release 4 never sets it.
	HasNoSpare bool `json:"has_no_spare,omitempty"`
	// ValidCount is the length of the extension's valid prefix. InvalidReason says why it ends early.
	ValidCount    int    `json:"valid_count"`
	InvalidReason string `json:"invalid_reason,omitempty"`
	// EpochBlock encodes the first block of a new epoch, on top of that prefix. It is nil without survivors.
	EpochBlock []byte `json:"epoch_block"`
	// UncheckedSnapshotHeight, unless 0, is that of a snapshot which was used although nothing proves it.
	UncheckedSnapshotHeight uint64 `json:"unchecked_snapshot_height,omitempty"`
}

// listAddedBlocks returns the encodings of the valid part of extension, and of EpochBlock.
func (t Tip) listAddedBlocks(extension []LockedBlock) (encodings [][]byte) {
	for _, locked := range extension[:t.ValidCount] {
		encodings = append(encodings, locked.Encoded)
	}
	return append(encodings, t.EpochBlock)
}

// tipBuilder executes the blocks after a Disk's snapshot.
type tipBuilder struct {
	disk  *Disk
	state *execution.State
	// commitments has an entry for each snapshot height that the state has passed.
	commitments map[uint64]execution.Commitments
}

// ComputeTip executes the accepted chain, verifies the extension and builds the first block of a new
// epoch. It writes nothing, unless request.SavesSnapshot is set.
//
// One faulty proposer is enough for a ballot-0 lock, so the extension ends before an invalid block
// with such a lock. A quorum has verified a block with a higher lock, so if this release finds it
// invalid, the release is the faulty one.
func (d *Disk) ComputeTip(accounts chain.Accounts, request TipRequest) (tip Tip, err error) {
	builder := tipBuilder{disk: d, commitments: map[uint64]execution.Commitments{}}
	var isChecked bool
	if builder.state, isChecked, err = d.loadBase(accounts); err != nil {
		return Tip{}, err
	} else if !isChecked {
		tip.UncheckedSnapshotHeight = d.base.Height
	}
	builder.noteSnapshot()
	if err := builder.applyAcceptedBlocks(request.SavesSnapshot && isChecked); err != nil {
		return Tip{}, err
	}
	tip.Rosters, tip.HasNoSpare = listRosters(builder.state), !hasSpare(builder.state)
	verifier := signature.NewVerifier(d.genesis.Hash, accounts)
	for _, locked := range request.Extension {
		block, err := chain.DecodeBlock(locked.Encoded)
		if err != nil {
			return Tip{}, err
		}
		commitment, err := builder.getNextCommitment(block.Rules)
		if err != nil {
			return Tip{}, err
		}
		if err := builder.applyLockedBlock(block, commitment, verifier); err != nil && locked.Ballot > 0 {
			return Tip{}, fmt.Errorf("a quorum has verified block %d, but this release finds it invalid: %w", block.Height, err)
		} else if err != nil {
			tip.InvalidReason = err.Error()
			break
		}
		tip.ValidCount++
	}
	if len(request.Survivors) > 0 {
		tip.EpochBlock, err = builder.buildEpochBlock(request)
	}
	return tip, err
}

// loadBase returns the state at the newest snapshot's height. The disk may be that of a node which ran a
// faulty release, so a snapshot that no block proves is computed again if the history allows.
func (d *Disk) loadBase(accounts chain.Accounts) (_ *execution.State, isChecked bool, err error) {
	states := storedstate.Reader{Genesis: d.genesis, Accounts: accounts, Store: d.store, RuleTable: d.ruleTable}
	stored, err := states.DecodeSnapshot(d.base.Height)
	if err == nil && states.IsProven(stored.Summarize()) {
		return stored, true, nil
	}
	if computed, computeErr := states.ComputeNewest(context.Background(), nil); computeErr == nil {
		return computed, true, nil
	} else if err != nil {
		return nil, false, err
	}
	// The block that carries the snapshot's hash may be in the log only.
	carrier, err := d.readAccepted(stored.Height + d.genesis.Parameters.SnapshotDelay())
	hasCarrier := carrier != nil && !carrier.SnapshotHash.IsZero()
	if hasCarrier && carrier.SnapshotHash == stored.ComputeCommitment(carrier.Rules) {
		return stored, true, nil
	}
	if hasCarrier || states.IsSuspect(stored.Height) {
		return nil, false, fmt.Errorf("a faulty release wrote the snapshots up to height %d, and the history lacks the blocks to compute them again: bring back a node with a correct snapshot", stored.Height)
	}
	return stored, false, err
}

func (b *tipBuilder) noteSnapshot() {
	if b.disk.genesis.Parameters.IsSnapshotHeight(b.state.Height) {
		b.commitments[b.state.Height] = b.state.ComputeDueCommitments()
	}
}

func (b *tipBuilder) applyBlock(block *chain.Block) (chain.ExecutedBlock, error) {
	executed, err := b.state.Apply(block)
	if err == nil {
		b.noteSnapshot()
	}
	return executed, err
}

// applyAcceptedBlocks executes the accepted blocks of the disk. savesSnapshot is TipRequest.SavesSnapshot.
func (b *tipBuilder) applyAcceptedBlocks(savesSnapshot bool) error {
	var manifest snapshot.Manifest
	var encodedState []byte
	accepted, delay := b.disk.accepted, int(b.disk.genesis.Parameters.SnapshotDelay())
	for index, block := range accepted {
		parentAncestry := b.state.Ancestry
		executed, err := b.applyBlock(block)
		if err != nil {
			return err
		} else if !savesSnapshot {
			continue
		}
		if err := b.storeBlock(executed, parentAncestry); err != nil {
			return fmt.Errorf("store block %d: %w", block.Height, err)
		}
		if index+delay >= len(accepted) || !b.state.IsSnapshotDue() {
			continue
		}
		if carrier := accepted[index+delay]; carrier.SnapshotHash == b.commitments[block.Height].Get(carrier.Rules) {
			encodedState = b.state.Encode()
			manifest = snapshot.NewManifest(block.Height, block.ID, encodedState)
		}
	}
	if encodedState == nil {
		return nil
	}
	return b.disk.store.SaveSnapshot(manifest, encodedState)
}

// storeBlock appends the last executed block to the history, with the ID list of the span that it ends.
func (b *tipBuilder) storeBlock(block chain.ExecutedBlock, parentAncestry *ancestry.Accumulator) error {
	stored, span := b.disk.store.History, b.state.Ancestry.GetSpan(block.Height)
	if err := stored.Append(block); err != nil || span.Last != block.Height {
		return err
	}
	if ids := append(parentAncestry.ListOpenIDs(), block.ID); span.Matches(ids) {
		return stored.StoreIDList(span, ids)
	}
	return nil
}

// applyLockedBlock leaves the state unchanged if block is invalid.
func (b *tipBuilder) applyLockedBlock(block *chain.Block, commitment chain.Hash, verifier *signature.Verifier) error {
	if err := b.state.CheckAccounts(block.Transfers); err != nil {
		return fmt.Errorf("block %d: %w", block.Height, err)
	}
	if !verifier.VerifyAll(block.Transfers) {
		return fmt.Errorf("block %d holds a transfer with an invalid signature", block.Height)
	}
	if block.SnapshotHash != commitment {
		return fmt.Errorf("block %d carries snapshot hash %s, expected %s", block.Height, block.SnapshotHash, commitment)
	}
	_, err := b.applyBlock(block)
	return err
}

// getNextCommitment returns the SnapshotHash of the next block, which has version rules.
func (b *tipBuilder) getNextCommitment(rules chain.RuleVersion) (chain.Hash, error) {
	snapshotHeight, carriesSnapshot := b.disk.genesis.Parameters.GetCommittedSnapshot(b.state.Height + 1)
	if !carriesSnapshot {
		return chain.Hash{}, nil
	}
	if commitments, found := b.commitments[snapshotHeight]; found {
		return commitments.Get(rules), nil
	}
	state, err := b.disk.decodeSnapshot(snapshotHeight)
	if err != nil {
		return chain.Hash{}, fmt.Errorf("read the snapshot whose hash block %d must carry: %w", b.state.Height+1, err)
	}
	return state.ComputeCommitment(rules), nil
}

func (b *tipBuilder) buildEpochBlock(request TipRequest) ([]byte, error) {
	if err := b.state.CheckNextRules(); err != nil {
		return nil, err
	}
	commitment, err := b.getNextCommitment(b.state.Schedule.InForce)
	if err != nil {
		return nil, err
	}
	changes := ListEpochChanges(b.state, request.Survivors)
	block, _ := b.state.Build(nil, chain.Header{
		Epoch: request.Epoch, Proposer: b.disk.store.GetIdentity(), SnapshotHash: commitment, TimeMs: request.TimeMs,
	}, changes, nil)
	if block == nil {
		return nil, fmt.Errorf("no block can start an epoch at height %d with %d survivors", b.state.Height+1, len(changes))
	}
	return block.Bytes(), nil
}

// ListEpochChanges returns the changes of an epoch's first block, whose parent has state. survivors must not be empty.
func ListEpochChanges(state *execution.State, survivors []chain.Validator) (changes []chain.RosterChange) {
	for _, survivor := range survivors {
		changes = append(changes, chain.RosterChange{Kind: chain.Survive, RequestHeight: state.Height, Validator: survivor})
	}
	// The survivors' announcements could activate a waiting request at once, although they all move to this release.
	if schedule := state.Schedule; schedule.Requested > state.GetHighestRules() {
		changes = append(changes, chain.RosterChange{Kind: chain.Activate, RequestHeight: state.Height, Validator: survivors[0], Rules: schedule.InForce})
	}
	return changes
}

func listRosters(state *execution.State) (rosters [][]chain.Validator) {
	for _, span := range state.Roster.ListSpans(state.Height + 1) {
		rosters = append(rosters, state.Roster.ListMembers(max(span.From, state.Height+1)))
	}
	return rosters
}

// hasSpare reports whether one of listRosters has a spare.
func hasSpare(state *execution.State) bool {
	for _, span := range state.Roster.ListSpans(state.Height + 1) {
		if _, isFound := state.Roster.FindSpare(max(span.From, state.Height+1)); isFound {
			return true
		}
	}
	return false
}
