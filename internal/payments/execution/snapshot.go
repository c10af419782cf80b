package execution

import (
	"bytes"
	"encoding/binary"
	"io"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// The first byte of a snapshot names its encoding.
const (
	// rules1Encoding is frozen, because version-1 blocks commit to its bytes. No block commits to the bytes of the others.
	rules1Encoding  = 1
	format0Encoding = 2
	format1Encoding = 3
)

const commitmentTag = "snownet state"

// hasPages reports whether the ledger is hashed and encoded in pages.
func (s *State) hasPages() bool { return s.Format >= chain.Format1 && s.Rules != chain.Rules1 }

// getLedgerSnapshot returns the ledger's contents, and a function that ends their use.
func (s *State) getLedgerSnapshot() (snapshot *ledger.Snapshot, release func()) {
	if s.Frozen != nil {
		return s.Frozen, func() {}
	}
	snapshot = s.Ledger.TakeSnapshot()
	return snapshot, snapshot.Release
}

// getWholeLedger copies a frozen ledger. Only a state without pages needs that.
func (s *State) getWholeLedger() *ledger.Ledger {
	if s.Frozen != nil {
		return s.Frozen.Restore()
	}
	return s.Ledger
}

// Encode returns what NewEncoder writes.
func (s *State) Encode() []byte {
	size, write := s.NewEncoder()
	encoded := bytes.NewBuffer(make([]byte, 0, size))
	_ = write(encoded) // A bytes.Buffer never fails.
	return encoded.Bytes()
}

// NewEncoder returns the size of a snapshot's contents, and a function that writes them. s must not change in between.
//
//	encoding(1) length(4) rules(1) fields keys pages   from chain.Format1 on; length covers the rules and the fields
//	encoding(1) rules(1) fields ledger                 under chain.Format0, whose fields end with the schedule
//	encoding(1) fields ledger                          under chain.Rules1, also without the schedule
//	fields: genesisHash(32) height(8) blockID(32) epoch(4) digests(32*Depth) roster schedule archives ancestry blockBytes(8) keySummary
func (s *State) NewEncoder() (size int64, write func(io.Writer) error) {
	if !s.hasPages() {
		prefix := []byte{format0Encoding, byte(s.Rules)}
		if s.Rules == chain.Rules1 {
			prefix = []byte{rules1Encoding}
		}
		encoded := s.getWholeLedger().AppendEncoded(s.appendChainFields(prefix))
		return int64(len(encoded)), func(output io.Writer) error {
			_, err := output.Write(encoded)
			return err
		}
	}
	fields := s.appendChainFields([]byte{byte(s.Rules)})
	prefix := append(binary.BigEndian.AppendUint32([]byte{format1Encoding}, uint32(len(fields))), fields...)
	snapshot, release := s.getLedgerSnapshot()
	defer release()
	return int64(len(prefix)) + s.Keys.GetEncodedSize() + snapshot.GetEncodedSize(), func(output io.Writer) error {
		if _, err := output.Write(prefix); err != nil {
			return err
		} else if err := s.Keys.WriteRecords(output); err != nil {
			return err
		}
		snapshot, release := s.getLedgerSnapshot()
		defer release()
		return snapshot.WritePages(output)
	}
}

// appendChainFields appends the fields from genesisHash on. Commitments depend on these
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
	buffer = binary.BigEndian.AppendUint64(s.Ancestry.AppendEncoded(s.Archives.AppendEncoded(buffer)), s.blockBytes)
	return s.Keys.GetSummary().AppendEncoded(buffer)
}

// ComputeCommitment returns the SnapshotHash that a block of version carrier has for this state.
// It is the same for every carrier from chain.Rules2 on. From chain.Format1 on, it hashes only the changed pages.
func (s *State) ComputeCommitment(carrier chain.RuleVersion) chain.Hash {
	switch {
	case carrier < chain.Rules2:
		root, _ := chain.HashSnapshot(s.getWholeLedger().AppendEncoded(s.appendChainFields([]byte{rules1Encoding})))
		return root
	case !s.hasPages():
		return s.combineCommitment(s.getWholeLedger().ComputeFormat0Commitment())
	}
	snapshot, release := s.getLedgerSnapshot()
	defer release()
	return s.combineCommitment(snapshot.ComputeCommitment())
}

func (s *State) combineCommitment(ledgerHash chain.Hash) chain.Hash {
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

// ComputeDueCommitments is ComputeCommitments if a snapshot is due, and otherwise returns the zero hashes that the chain then carries.
func (s *State) ComputeDueCommitments() Commitments {
	if !s.IsSnapshotDue() {
		return Commitments{}
	}
	return s.ComputeCommitments()
}

// Get returns the SnapshotHash that a block of version carrier must have.
func (c Commitments) Get(carrier chain.RuleVersion) chain.Hash {
	if carrier < chain.Rules2 {
		return c.rules1
	}
	return c.logical
}
