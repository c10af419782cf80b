// Package verdict lets validators of one build divide the verification of signatures among them.
//
// A build is a binary together with its verifier backend. A validator that has verified a batch issues a
// chain.Verdict on it, whose tag is:
//
//	digest = SHA-256(key(32) genesisHash(32) entry... change... changeCount(4))
//	entry  = reference(8) from(4) to(4) amount(8) nonce(8) signature(64) senderKey(32)
//	change = index(4) publicKey(32), for each account change
//	tag    = the first 16 bytes of SHA-256(digest machine(8))
//
// The key is derived from the build and never leaves the process, so no other build can compute a tag that this
// one counts. A receiver computes the tag again from its own copy of the transfers and of the public keys.
// docs/verification.md has the rules.
package verdict

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// RequiredMachines is the number of machines whose verdicts replace a validator's own check. The fault
// model lets two machines compute a check wrongly.
const RequiredMachines = 3

// Key is the secret of one build.
type Key chain.Hash

// DeriveKey returns the Key of the build that description identifies.
func DeriveKey(description []byte) Key {
	return Key(chain.ComputeHash(append([]byte("snownet verdict key"), description...)))
}

// GetBuild returns the public, nonzero name of k's build, which does not reveal k. It is even, and those of release 4 are odd.
func (k Key) GetBuild() uint64 {
	hash := chain.ComputeHash(append([]byte("snownet build"), k[:]...))
	return binary.BigEndian.Uint64(hash[:])&^1 | 2
}

// PublicKeys holds the accounts' genesis keys. It must be safe for concurrent use.
type PublicKeys interface {
	GetPublicKey(account uint32) *[32]byte
}

// Authority issues and counts the verdicts of one process. It is immutable. Callers check that each
// transfer has a SenderKey or a sender in the genesis.
type Authority struct {
	Key Key
	// Binary is equal for all builds of one binary, whatever their backends.
	Binary      uint64
	Machine     uint64
	GenesisHash chain.Hash
	PublicKeys  PublicKeys
}

// Issue returns the process's verdict on transfers, which it must have verified itself.
func (a *Authority) Issue(transfers []chain.Transfer) chain.Verdict {
	return computeVerdict(a.computeDigest(transfers, &chain.Part{}), a.Machine)
}

func computeVerdict(digest chain.Hash, machine uint64) chain.Verdict {
	var input [len(digest) + 8]byte
	hash := chain.ComputeHash(binary.BigEndian.AppendUint64(append(input[:0], digest[:]...), machine))
	return chain.Verdict{Machine: machine, Tag: [16]byte(hash[:])}
}

// listMachines returns up to RequiredMachines distinct machines whose verdicts match digest.
func listMachines(digest chain.Hash, verdicts []chain.Verdict) []uint64 {
	machines := make([]uint64, 0, RequiredMachines)
	for _, verdict := range verdicts {
		if len(machines) < RequiredMachines && !slices.Contains(machines, verdict.Machine) && verdict == computeVerdict(digest, verdict.Machine) {
			machines = append(machines, verdict.Machine)
		}
	}
	return machines
}

const (
	// SignedFieldsSize is the size of a transfer without its keys.
	SignedFieldsSize = 32 + 64
	entrySize        = SignedFieldsSize + 32
	// entriesPerWrite entries are assembled at a time, which lets the cache misses of their keys overlap.
	entriesPerWrite = 32
)

// computeDigest hashes the batch that consists of executed and of part's skipped transfers.
func (a *Authority) computeDigest(executed []chain.Transfer, part *chain.Part) (digest chain.Hash) {
	hasher := sha256.New()
	hasher.Write(a.Key[:])
	hasher.Write(a.GenesisHash[:])
	var buffer [entriesPerWrite * entrySize]byte
	var keys [entriesPerWrite]*[32]byte
	var publicKeys []byte
	for index, skippedCount, total := 0, 0, len(executed)+len(part.Skipped); index < total; {
		count := min(total-index, entriesPerWrite)
		for position := range count {
			var transfer *chain.Transfer
			if skippedCount < len(part.Skipped) && part.SkippedIndexes[skippedCount] == index {
				transfer, skippedCount = &part.Skipped[skippedCount], skippedCount+1
			} else {
				transfer = &executed[index-skippedCount]
			}
			EncodeSignedFields((*[SignedFieldsSize]byte)(buffer[position*entrySize:]), transfer)
			if !transfer.PublicKey.IsZero() {
				publicKeys = transfer.PublicKey.AppendEncoded(binary.BigEndian.AppendUint32(publicKeys, uint32(index)))
			}
			if index++; transfer.SenderKey.IsZero() {
				keys[position] = a.PublicKeys.GetPublicKey(transfer.From)
			} else {
				keys[position] = new(transfer.SenderKey.Bytes())
			}
		}
		for position, key := range keys[:count] {
			*(*[32]byte)(buffer[(position+1)*entrySize-32:]) = *key
		}
		hasher.Write(buffer[:count*entrySize])
	}
	hasher.Write(binary.BigEndian.AppendUint32(publicKeys, uint32(len(publicKeys)/(4+chain.PublicKeySize))))
	hasher.Sum(digest[:0])
	return digest
}

// EncodeSignedFields writes reference(8) from(4) to(4) amount(8) nonce(8) signature(64) to entry.
func EncodeSignedFields(entry *[SignedFieldsSize]byte, transfer *chain.Transfer) {
	binary.BigEndian.PutUint64(entry[:], transfer.Reference)
	binary.BigEndian.PutUint32(entry[8:], transfer.From)
	binary.BigEndian.PutUint32(entry[12:], transfer.To)
	binary.BigEndian.PutUint64(entry[16:], transfer.Amount)
	binary.BigEndian.PutUint64(entry[24:], transfer.Nonce)
	*(*[64]byte)(entry[32:]) = transfer.Signature
}
