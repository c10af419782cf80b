// Package execution is the replicated state machine: the ledger and the roster at one accepted
// height, and the digests with which validators compare their results.
//
// Executing the same blocks always gives the same bytes from Encode. A State is not safe for
// concurrent use; Clone gives a copy that another goroutine may own.
package execution

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/ledger"
)

const stateVersion = 1

// State is the result of executing every block up to Height.
type State struct {
	Height  uint64
	BlockID chain.Hash
	Epoch   uint32
	Ledger  *ledger.Ledger
	Roster  *roster.Roster

	genesis *chain.Genesis
	// digests holds the digests of the last Depth heights, indexed by height modulo Depth.
	digests []chain.Hash
}

// NewState returns the state at height 0.
func NewState(genesis *chain.Genesis, accounts chain.Accounts) *State {
	depth := genesis.Parameters.Depth
	return &State{
		BlockID: genesis.Hash, Ledger: ledger.New(accounts), Roster: roster.New(depth, genesis.Validators, 1),
		genesis: genesis, digests: slices.Repeat([]chain.Hash{genesis.Hash}, int(depth)),
	}
}

// GetDigest returns the digest after executing height, which is one of the last Depth heights.
func (s *State) GetDigest(height uint64) chain.Hash { return s.digests[height%uint64(len(s.digests))] }

// GetExpectedDigest returns the Digest of a block at one of the next Depth heights.
func (s *State) GetExpectedDigest(blockHeight uint64) chain.Hash { return s.GetDigest(blockHeight) }

// CheckBlock checks the digest and the account indexes of a block at one of the next Depth heights.
func (s *State) CheckBlock(block *chain.Block) error {
	if expected := s.GetExpectedDigest(block.Height); block.Digest != expected {
		return fmt.Errorf("block %d carries execution digest %s, but this node computed %s", block.Height, block.Digest, expected)
	}
	return s.CheckAccounts(block.Transfers)
}

// CheckAccounts checks that transfers name only accounts that exist.
func (s *State) CheckAccounts(transfers []chain.Transfer) error {
	for i := range transfers {
		if account := max(transfers[i].From, transfers[i].To); int(account) >= s.genesis.AccountCount {
			return fmt.Errorf("transfer %d names account %d, but there are %d accounts", i, account, s.genesis.AccountCount)
		}
	}
	return nil
}

// Apply executes the accepted block at Height+1. After an error the state is unchanged.
func (s *State) Apply(block *chain.Block) (chain.ExecutedBlock, error) {
	if block.Height != s.Height+1 || block.Parent != s.BlockID {
		return chain.ExecutedBlock{}, fmt.Errorf("block %d with parent %s does not extend block %d (%s)", block.Height, block.Parent, s.Height, s.BlockID)
	}
	if err := s.CheckBlock(block); err != nil {
		return chain.ExecutedBlock{}, err
	}
	nextRoster, err := s.applyRosterChanges(block)
	if err != nil {
		return chain.ExecutedBlock{}, err
	}
	outcomes, effects := s.Ledger.Apply(block.Transfers)

	previous := s.GetDigest(s.Height)
	digestInput := slices.Concat(previous[:], block.ID[:], effects[:])
	if nextRoster != s.Roster {
		digestInput = nextRoster.AppendEncoded(digestInput)
	}
	s.Height, s.BlockID, s.Epoch, s.Roster = block.Height, block.ID, block.Epoch, nextRoster
	s.digests[s.Height%uint64(len(s.digests))] = chain.ComputeHash(digestInput)
	return chain.ExecutedBlock{Block: block, Outcomes: outcomes}, nil
}

func (s *State) applyRosterChanges(block *chain.Block) (*roster.Roster, error) {
	if block.Epoch == s.Epoch {
		next, _ := s.Roster.Apply(block.Height, block.Changes)
		return next, nil
	}
	var survivors []chain.Validator
	for _, change := range block.Changes {
		if change.Kind == chain.Survive {
			survivors = append(survivors, change.Validator)
		}
	}
	if block.Epoch < s.Epoch || len(survivors) == 0 {
		return nil, fmt.Errorf("block %d changes the epoch from %d to %d with %d survivors", block.Height, s.Epoch, block.Epoch, len(survivors))
	}
	return roster.New(s.genesis.Parameters.Depth, survivors, block.Height+1), nil
}

// Clone returns a copy that shares nothing mutable with s.
func (s *State) Clone() *State {
	clone := *s
	clone.Ledger, clone.digests = s.Ledger.Clone(), slices.Clone(s.digests)
	return &clone
}

// Encode returns the contents of a snapshot:
//
//	version(1) genesisHash(32) height(8) blockID(32) epoch(4) digests(32*Depth) roster ledger
func (s *State) Encode() []byte {
	buffer := append([]byte{stateVersion}, s.genesis.Hash[:]...)
	buffer = append(binary.BigEndian.AppendUint64(buffer, s.Height), s.BlockID[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, s.Epoch)
	for _, digest := range s.digests {
		buffer = append(buffer, digest[:]...)
	}
	return s.Ledger.AppendEncoded(s.Roster.AppendEncoded(buffer))
}

// DecodeState reverses Encode.
func DecodeState(genesis *chain.Genesis, data []byte) (*State, error) {
	reader := wire.NewReader(data)
	if version := reader.ReadUint8(); version != stateVersion {
		reader.Fail("format version %d is not supported, expected %d", version, stateVersion)
	}
	if genesisHash := chain.Hash(reader.ReadHash()); genesisHash != genesis.Hash {
		reader.Fail("it belongs to genesis %s, expected %s", genesisHash, genesis.Hash)
	}
	state := &State{genesis: genesis, Height: reader.ReadUint64(), BlockID: reader.ReadHash(), Epoch: reader.ReadUint32()}
	for range genesis.Parameters.Depth {
		state.digests = append(state.digests, reader.ReadHash())
	}
	state.Roster = roster.Read(&reader, genesis.Parameters.Depth)
	state.Ledger = ledger.Read(&reader, genesis.AccountCount)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	return state, nil
}
