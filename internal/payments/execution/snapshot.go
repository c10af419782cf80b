package execution

import (
	"encoding/binary"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/activation"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/ledger"
)

// The first byte of a snapshot names its encoding.
const (
	// rules1Encoding is frozen, because version-1 blocks commit to its bytes. No block commits to the others.
	rules1Encoding  = 1
	format0Encoding = 2
	format1Encoding = 3
)

const commitmentTag = "snownet state"

// ErrOtherNetwork is the cause of the error for a snapshot with another genesis.
var ErrOtherNetwork = errors.New("it belongs to another network")

// Encode returns the contents of a snapshot. A state under chain.Format0 lacks the archives and the
// ancestry, and one under chain.Rules1 also the rules and the schedule.
//
//	encoding(1) rules(1) genesisHash(32) height(8) blockID(32) epoch(4) digests(32*Depth) roster schedule archives ancestry ledger
func (s *State) Encode() []byte {
	prefix := []byte{format1Encoding, byte(s.Rules)}
	if s.Rules == chain.Rules1 {
		prefix = []byte{rules1Encoding}
	} else if s.Format == chain.Format0 {
		prefix[0] = format0Encoding
	}
	return s.Ledger.AppendEncoded(s.appendChainFields(prefix))
}

// appendChainFields appends the fields from genesisHash to ancestry. Commitments depend on these
// bytes, so a new file format needs a function of its own.
func (s *State) appendChainFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, s.genesis.Hash[:]...), s.Height)
	buffer = binary.BigEndian.AppendUint32(append(buffer, s.BlockID[:]...), s.Epoch)
	for _, digest := range s.digests {
		buffer = append(buffer, digest[:]...)
	}
	if buffer = s.Roster.AppendEncoded(buffer); s.Rules == chain.Rules1 {
		return buffer
	}
	if buffer = s.Schedule.AppendEncoded(buffer); s.Format == chain.Format0 {
		return buffer
	}
	return s.Ancestry.AppendEncoded(s.Archives.AppendEncoded(buffer))
}

// ComputeCommitment returns the SnapshotHash that a block of version carrier has for this state.
// It is the same for every carrier from chain.Rules2 on. It reads the whole ledger.
func (s *State) ComputeCommitment(carrier chain.RuleVersion) chain.Hash {
	if carrier < chain.Rules2 {
		root, _ := chain.HashSnapshot(s.Ledger.AppendEncoded(s.appendChainFields([]byte{rules1Encoding})))
		return root
	}
	ledgerHash := s.Ledger.ComputeCommitment()
	return chain.ComputeHash(append(s.appendChainFields(append([]byte(commitmentTag), byte(s.Rules))), ledgerHash[:]...))
}

// Commitments holds the SnapshotHash of one state for each version of the block that may carry it.
type Commitments struct{ rules1, logical chain.Hash }

// ComputeCommitments calls ComputeCommitment for the versions that a descendant of s can have.
func (s *State) ComputeCommitments() Commitments {
	commitments := Commitments{logical: s.ComputeCommitment(chain.Rules2)}
	if s.Rules == chain.Rules1 {
		commitments.rules1 = s.ComputeCommitment(chain.Rules1)
	}
	return commitments
}

// Get returns the SnapshotHash that a block of version carrier must have.
func (c Commitments) Get(carrier chain.RuleVersion) chain.Hash {
	if carrier < chain.Rules2 {
		return c.rules1
	}
	return c.logical
}

// DecodeCommittedState is DecodeState for a snapshot that must match the SnapshotHash of carrier.
func DecodeCommittedState(genesis *chain.Genesis, data []byte, carrier *chain.Header) (*State, error) {
	state, err := DecodeState(genesis, data)
	if err != nil {
		return nil, err
	}
	if hash := state.ComputeCommitment(carrier.Rules); hash != carrier.SnapshotHash {
		return nil, fmt.Errorf("the snapshot's state has hash %s, but block %d carries %s", hash, carrier.Height, carrier.SnapshotHash)
	}
	return state, nil
}

// DecodeState reverses Encode.
func DecodeState(genesis *chain.Genesis, data []byte) (*State, error) {
	reader := wire.NewReader(data)
	state := newEmptyState(genesis)
	switch encoding := reader.ReadUint8(); encoding {
	case rules1Encoding:
	case format0Encoding:
		state.Rules = readRuleVersion(&reader)
	case format1Encoding:
		state.Format, state.Rules = chain.Format1, readRuleVersion(&reader)
	default:
		reader.Fail("format version %d is not supported, expected %d to %d", encoding, rules1Encoding, format1Encoding)
	}
	if genesisHash := chain.Hash(reader.ReadHash()); genesisHash != genesis.Hash {
		reader.Fail("%w: genesis %s, expected %s", ErrOtherNetwork, genesisHash, genesis.Hash)
	}
	state.Height, state.BlockID, state.Epoch = reader.ReadUint64(), reader.ReadHash(), reader.ReadUint32()
	for range genesis.Parameters.Depth {
		state.digests = append(state.digests, reader.ReadHash())
	}
	state.Roster = roster.Read(&reader, genesis.Parameters.Depth)
	if state.Rules != chain.Rules1 {
		state.Schedule = activation.Read(&reader)
	}
	if state.Format >= chain.Format1 {
		state.Archives, state.Ancestry = archiveset.Read(&reader), ancestry.Read(&reader)
	}
	state.Ledger = ledger.Read(&reader, genesis.AccountCount)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	if state.Format == chain.Format0 {
		state.Ancestry = state.newAccumulator(state.Height, state.BlockID, state.Epoch)
	} else if head := state.Ancestry.GetHead(); head != (ancestry.Head{Height: state.Height, BlockID: state.BlockID, Epoch: state.Epoch}) {
		return nil, fmt.Errorf("decode snapshot: its ancestry ends at block %d (%s), expected block %d (%s)", head.Height, head.BlockID, state.Height, state.BlockID)
	}
	return state, nil
}

func readRuleVersion(reader *wire.Reader) chain.RuleVersion {
	version := chain.RuleVersion(reader.ReadUint8())
	if version < chain.Rules2 {
		reader.Fail("its format cannot hold rule version %d", version)
	}
	return version
}
