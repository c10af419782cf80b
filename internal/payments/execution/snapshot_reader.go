package execution

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/activation"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// ErrOtherNetwork is the cause of the error for a snapshot with another genesis.
var ErrOtherNetwork = errors.New("it belongs to another network")

// Summary identifies the state in a snapshot.
type Summary struct {
	Ancestry    *ancestry.Accumulator
	Commitments Commitments
}

// Summarize returns what ReadSummary does for the encoding of s.
func (s *State) Summarize() Summary { return Summary{s.Ancestry, s.ComputeCommitments()} }

// CheckCarrier fails unless the state matches the SnapshotHash of carrier.
func (s Summary) CheckCarrier(carrier *chain.Header) error {
	if hash := s.Commitments.Get(carrier.Rules); hash != carrier.SnapshotHash || hash.IsZero() {
		return fmt.Errorf("the snapshot's state has hash %s, but block %d carries %s", hash, carrier.Height, carrier.SnapshotHash)
	}
	return nil
}

// ReadSummary hashes a snapshot's contents. From chain.Format1 on, its memory does not depend on the number of accounts.
func ReadSummary(genesis *chain.Genesis, input io.Reader) (Summary, error) {
	var ledgerHash chain.Hash
	state, err := readSnapshot(genesis, input, keytable.Check, func(state *State) (err error) {
		ledgerHash, err = ledger.HashPages(input, state.GetKeys(nil).CountAccounts())
		return err
	})
	if err != nil {
		return Summary{}, err
	} else if !state.hasPages() {
		return state.Summarize(), nil
	}
	return Summary{state.Ancestry, Commitments{logical: state.combineCommitment(ledgerHash)}}, nil
}

// ReadState reverses NewEncoder.
func ReadState(genesis *chain.Genesis, input io.Reader) (*State, error) {
	return readSnapshot(genesis, input, keytable.Read, func(state *State) (err error) {
		state.Ledger, err = ledger.ReadPages(input, state.GetKeys(nil).CountAccounts())
		return err
	})
}

// DecodeState reverses Encode.
func DecodeState(genesis *chain.Genesis, data []byte) (*State, error) {
	return ReadState(genesis, bytes.NewReader(data))
}

// DecodeCommittedState is DecodeState for a snapshot that must match the SnapshotHash of carrier.
func DecodeCommittedState(genesis *chain.Genesis, data []byte, carrier *chain.Header) (*State, error) {
	state, err := DecodeState(genesis, data)
	if err == nil {
		err = state.Summarize().CheckCarrier(carrier)
	}
	if err != nil {
		return nil, err
	}
	return state, nil
}

// keyReader is keytable.Read or keytable.Check.
type keyReader func(*chain.Genesis, io.Reader, keytable.Summary) (*keytable.Table, error)

// readSnapshot reads all of input, except for the pages of a state that has them, which readPages must read.
func readSnapshot(genesis *chain.Genesis, input io.Reader, readKeys keyReader, readPages func(*State) error) (_ *State, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("decode snapshot: %w", err)
		}
	}()
	var encoding [1]byte
	var fields bytes.Buffer
	if _, err = io.ReadFull(input, encoding[:]); err != nil {
		return nil, err
	}
	switch encoding[0] {
	case rules1Encoding, format0Encoding:
		_, err = fields.ReadFrom(input)
	case format1Encoding:
		err = wire.ReadSized(input, &fields)
	default:
		err = fmt.Errorf("format version %d is not supported, expected %d to %d", encoding[0], rules1Encoding, format1Encoding)
	}
	if err != nil {
		return nil, err
	}
	state, err := decodeFields(genesis, encoding[0], fields.Bytes(), input, readKeys)
	if err != nil || !state.hasPages() {
		return state, err
	}
	if err := readPages(state); err != nil {
		return nil, err
	}
	if extraSize, err := io.Copy(io.Discard, input); err != nil || extraSize > 0 {
		return nil, cmp.Or(err, fmt.Errorf("%d bytes follow the last page", extraSize))
	}
	return state, nil
}

// decodeFields also decodes the ledger of a state without pages, or reads the key table of one with pages from input.
func decodeFields(genesis *chain.Genesis, encoding byte, data []byte, input io.Reader, readKeys keyReader) (*State, error) {
	reader, state := wire.NewReader(data), newEmptyState(genesis)
	if encoding != rules1Encoding {
		if state.Rules = chain.RuleVersion(reader.ReadUint8()); state.Rules < chain.Rules2 {
			reader.Fail("its format cannot hold rule version %d", state.Rules)
		}
	}
	if genesisHash := chain.Hash(reader.ReadHash()); genesisHash != genesis.Hash {
		reader.Fail("%w: genesis %s, expected %s", ErrOtherNetwork, genesisHash, genesis.Hash)
	}
	state.Height, state.BlockID, state.Epoch = reader.ReadUint64(), reader.ReadHash(), reader.ReadUint32()
	for range genesis.Parameters.Depth {
		state.digests = append(state.digests, reader.ReadHash())
	}
	state.Roster = roster.Read(&reader, genesis.Parameters.Depth)
	if encoding != rules1Encoding {
		state.Schedule = activation.Read(&reader)
	}
	var keySummary keytable.Summary
	if encoding == format1Encoding {
		state.Format, state.Archives, state.Ancestry, state.blockBytes = chain.Format1, archiveset.Read(&reader), ancestry.Read(&reader), reader.ReadUint64()
		keySummary = keytable.ReadSummary(&reader)
	} else {
		state.Ledger, state.Ancestry = ledger.Read(&reader, genesis.AccountCount), state.newAccumulator(state.Height, state.BlockID, state.Epoch)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if head := state.Ancestry.GetHead(); head != (ancestry.Head{Height: state.Height, BlockID: state.BlockID, Epoch: state.Epoch}) {
		return nil, fmt.Errorf("its ancestry ends at block %d (%s), expected block %d (%s)", head.Height, head.BlockID, state.Height, state.BlockID)
	}
	var err error
	if state.Keys, err = readKeys(genesis, input, keySummary); err != nil {
		return nil, err
	}
	return state, nil
}
