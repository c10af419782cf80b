package preload

import (
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// Builder extends a chain without consensus. It does the sequential part of a validator's work.
type Builder struct {
	genesis *chain.Genesis
	state   *execution.State
	// commitments are those of the state at the last snapshot height.
	commitments execution.Commitments
}

// NewBuilder takes ownership of state, which must be at height 0 or at a snapshot height.
func NewBuilder(genesis *chain.Genesis, state *execution.State) *Builder {
	builder := &Builder{genesis: genesis, state: state}
	builder.recordCommitments()
	return builder
}

// GetState returns the state after the last block. The caller must not modify it.
func (b *Builder) GetState() *execution.State { return b.state }

func (b *Builder) recordCommitments() {
	if b.genesis.Parameters.IsSnapshotHeight(b.state.Height) {
		b.commitments = b.state.ComputeDueCommitments()
	}
}

// getNextSnapshotHash returns the SnapshotHash of the next block, which has version rules.
func (b *Builder) getNextSnapshotHash(rules chain.RuleVersion) chain.Hash {
	if _, carriesSnapshot := b.genesis.Parameters.GetCommittedSnapshot(b.state.Height + 1); !carriesSnapshot {
		return chain.Hash{}
	}
	return b.commitments.Get(rules)
}

// ApplyBlock executes the next accepted block, and checks its result and its SnapshotHash.
func (b *Builder) ApplyBlock(block *chain.Block) error {
	if expected := b.getNextSnapshotHash(block.Rules); block.SnapshotHash != expected {
		return fmt.Errorf("block %d carries snapshot hash %s, expected %s", block.Height, block.SnapshotHash, expected)
	}
	if _, err := b.state.Apply(block); err != nil {
		return err
	}
	b.recordCommitments()
	return nil
}

// BuildBlock builds and commits the next block. It sets the Proposer and the SnapshotHash of header.
func (b *Builder) BuildBlock(header chain.Header, changes []chain.RosterChange, transfers []chain.Transfer) (chain.ExecutedBlock, error) {
	if err := b.state.CheckNextRules(); err != nil {
		return chain.ExecutedBlock{}, err
	}
	height := b.state.Height + 1
	members := b.state.Roster.ListMembers(height)
	header.Proposer, header.Epoch = members[height%uint64(len(members))].ID, max(header.Epoch, b.state.Epoch)
	header.SnapshotHash = b.getNextSnapshotHash(b.state.Schedule.InForce)
	block, result := b.state.Build(nil, header, changes, transfers)
	if block == nil {
		return chain.ExecutedBlock{}, fmt.Errorf("no valid block at height %d has the %d given changes", height, len(changes))
	}
	b.state.Commit(result)
	b.recordCommitments()
	return result.ExecutedBlock, nil
}

// FinishChain passes empty blocks to storeBlock until one has committed to a snapshot that covers all earlier
// blocks, so that new nodes can sync at once. It returns that snapshot and the blocks after it.
func (b *Builder) FinishChain(storeBlock func(chain.ExecutedBlock) error) (encodedState []byte, tail []*chain.Block, err error) {
	for uint64(len(tail)) < b.genesis.Parameters.SnapshotDelay() {
		if encodedState == nil && b.state.IsSnapshotDue() {
			encodedState = b.state.Encode()
		}
		block, err := b.BuildBlock(chain.Header{}, nil, nil)
		if err == nil {
			err = storeBlock(block)
		}
		if err != nil {
			return nil, nil, err
		}
		if encodedState != nil {
			tail = append(tail, block.Block)
		}
	}
	return encodedState, tail, nil
}

// StoreHead stores what a node starts from: a snapshot, and the accepted blocks after it.
func StoreHead(target *store.Store, encodedState []byte, tail []*chain.Block) error {
	if err := target.SaveSnapshot(snapshot.NewManifest(tail[0].Height-1, tail[0].Parent, encodedState), encodedState); err != nil {
		return err
	}
	return target.Log.CommitAccepted(tail, 0)
}
