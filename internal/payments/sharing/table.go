// Package sharing lets a group of validators on one machine verify each signature once.
//
// A member that has itself verified a transfer, or all of a chunk of a block, writes a tag to the group's Table. The
// others skip the signatures whose tag they find there:
//
//	salt  = the first 16 bytes of SHA-256(buildKey(32) genesisHash(32) nonce(8))
//	entry = reference(8) from(4) to(4) amount(8) nonce(8) signature(64) hasSenderKey(1) [senderKey(32)] [publicKey(32)]
//	chunk = blockID(32) firstIndex(4) count(4)
//	tag   = SHA-256(salt entry) or SHA-256(salt chunk), which selects a bucket, and of which that stores 16 further bytes
//
// A block's ID fixes its entries. Without a sender key, the genesis hash fixes the key. Each join draws a new secret
// nonce, which voids all tags.
//
// Invariant: one check serves only the validators of one build that held the slots of one Table at one instant. They
// have the same machine and release, so a wrong check misleads nobody who could not have computed it.
// docs/verification.md has the rules.
package sharing

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"unsafe"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
)

const (
	// A group has at most maxGroupSize members, and at most 1/rosterDivisor of the roster. So a quorum rests on four checks or more.
	maxGroupSize, rosterDivisor = 4, 6
	// A tag is still present after 50,000 later ones with a probability of 99.9%. An overwritten one costs another check.
	bucketCount, tagsPerBucket = 1 << 15, 7
	// TableBytes is the size of a Table.
	TableBytes = int(unsafe.Sizeof(Table{}))
)

// GetMaxGroupSize returns how many validators of a roster with rosterSize members may rely on one check.
func GetMaxGroupSize(rosterSize int) int { return min(maxGroupSize, rosterSize/rosterDivisor) }

// Table is the memory that a group shares. Its zero value is empty. It has no lock, since any member may stop at any
// instruction: a torn or damaged tag matches no transfer, and a claim only decides who waits.
type Table struct {
	buckets [bucketCount]bucket
	nonce   atomic.Uint64
	// claims has the ID of the chunk that each slot's member is verifying, or 0.
	claims [maxGroupSize]atomic.Uint64
}

// bucket fills two cache lines, and replaces its oldest tag.
type bucket struct {
	writeCount atomic.Uint64
	low, high  [tagsPerBucket]atomic.Uint64
	_          uint64
}

// CastTable returns the Table in memory, which has TableBytes and is aligned to a page.
func CastTable(memory []byte) *Table { return (*Table)(unsafe.Pointer(&memory[:TableBytes][0])) }

// tag states that the signatures of a transfer or a chunk are valid.
type tag struct{ bucketIndex, low, high uint64 }

func (t *Table) hasTag(expected tag) bool {
	b := &t.buckets[expected.bucketIndex]
	for index := range tagsPerBucket {
		if b.low[index].Load() == expected.low && b.high[index].Load() == expected.high {
			return true
		}
	}
	return false
}

func (t *Table) addTags(tags []tag) {
	for _, added := range tags {
		b := &t.buckets[added.bucketIndex]
		index := b.writeCount.Add(1) % tagsPerBucket
		b.low[index].Store(added.low)
		b.high[index].Store(added.high)
	}
}

// With saltSize bytes of salt, the tag of a transfer without keys takes two blocks of SHA-256.
const saltSize = 16

// appendSalt appends the salt under the current nonce.
func (t *Table) appendSalt(buffer []byte, authority *verdict.Authority) []byte {
	var input [len(authority.Key) + len(authority.GenesisHash) + 8]byte
	salt := sha256.Sum256(binary.BigEndian.AppendUint64(append(append(input[:0], authority.Key[:]...), authority.GenesisHash[:]...), t.nonce.Load()))
	return append(buffer, salt[:saltSize]...)
}

func computeTag(input []byte) tag {
	hash := sha256.Sum256(input)
	return tag{binary.LittleEndian.Uint64(hash[:]) % bucketCount, binary.LittleEndian.Uint64(hash[8:]), binary.LittleEndian.Uint64(hash[16:])}
}

func (t *Table) computeChunkTag(authority *verdict.Authority, blockID chain.Hash, c chunk) tag {
	input := append(t.appendSalt(make([]byte, 0, 64), authority), blockID[:]...)
	return computeTag(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(input, uint32(c.firstIndex)), uint32(len(c.transfers))))
}

// appendTags appends the tag of the first of every stride transfers.
func (t *Table) appendTags(tags []tag, authority *verdict.Authority, transfers []chain.Transfer, stride int) []tag {
	var buffer [saltSize + verdict.SignedFieldsSize + 1 + 2*chain.PublicKeySize]byte
	t.appendSalt(buffer[:0], authority)
	for index := 0; index < len(transfers); index += stride {
		transfer := &transfers[index]
		verdict.EncodeSignedFields((*[verdict.SignedFieldsSize]byte)(buffer[saltSize:]), transfer)
		input := append(buffer[:saltSize+verdict.SignedFieldsSize], 0)
		if !transfer.SenderKey.IsZero() {
			input[len(input)-1] = 1
		}
		tags = append(tags, computeTag(transfer.PublicKey.AppendEncoded(transfer.SenderKey.AppendEncoded(input))))
	}
	return tags
}

// hasManyTags estimates whether a third of transfers have tags, from which on looking each one up saves time.
func (t *Table) hasManyTags(authority *verdict.Authority, transfers []chain.Transfer) bool {
	const sampleCount = 8
	sample := t.appendTags(make([]tag, 0, sampleCount), authority, transfers, len(transfers)/sampleCount+1)
	return 3*len(slices.DeleteFunc(sample, t.hasTag)) <= 2*len(sample)
}
