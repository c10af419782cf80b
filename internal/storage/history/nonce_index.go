package history

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"math/rand/v2"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/frame"
)

const (
	// A bucket is one cache line: 15 entries of fingerprint(2) blockOrdinal+1(2), then a CRC(4).
	bucketSize       = 64
	entrySize        = 4
	bucketEntryBytes = bucketSize - 4
	// meanBucketLoad of 10 in 15 makes about one bucket in ten overflow into the next.
	meanBucketLoad = 10
)

// nonceIndex is a fixed-size hash table from a NonceKey to the blocks of one segment that may use
// it. It has the same layout in memory and on disk, so sealing a segment sorts nothing.
type nonceIndex struct {
	// seed is random, so that clients cannot choose nonces that share a bucket.
	seed        uint64
	bucketCount uint32
	// buckets is nil once the table is on disk.
	buckets []byte
	// fills has the used bytes of each bucket. It fits in the processor's cache, so an insertion never waits for its bucket.
	fills []uint8
}

func newNonceIndex(maxEntryCount int64) nonceIndex {
	bucketCount := maxEntryCount/meanBucketLoad + 1
	return nonceIndex{rand.Uint64(), uint32(bucketCount), make([]byte, bucketCount*bucketSize), make([]uint8, bucketCount)}
}

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, 0x9e3779b97f4a7c15)
	return high ^ low
}

func (x *nonceIndex) hashKey(key chain.NonceKey) (bucket uint32, fingerprint uint16) {
	hash := mixBits(mixBits(mixBits(x.seed^key.Nonce) + uint64(key.Account)))
	return uint32((hash >> 32) * uint64(x.bucketCount) >> 32), uint16(hash)
}

func (x *nonceIndex) getBucket(bucket uint32) []byte {
	return x.buckets[int(bucket)*bucketSize:][:bucketSize]
}

// insertBlock adds the nonces that block used. The table must have room for them.
func (x *nonceIndex) insertBlock(block chain.ExecutedBlock, ordinal int) {
	for index := range block.Transfers {
		if block.Outcomes[index].UsesNonce() {
			bucket, fingerprint := x.hashKey(block.Transfers[index].NonceKey())
			for x.fills[bucket] == bucketEntryBytes {
				bucket = (bucket + 1) % x.bucketCount
			}
			binary.BigEndian.PutUint32(x.buckets[int(bucket)*bucketSize+int(x.fills[bucket]):], uint32(fingerprint)<<16|uint32(ordinal+1))
			x.fills[bucket] += entrySize
		}
	}
}

// findOrdinals returns the ordinals of the blocks whose entries match the fingerprint of key.
func (x *nonceIndex) findOrdinals(key chain.NonceKey, readBucket func(bucket uint32) ([]byte, error)) (ordinals []int, err error) {
	bucket, fingerprint := x.hashKey(key)
	for range x.bucketCount {
		entries, err := readBucket(bucket)
		if err != nil {
			return nil, err
		}
		for offset := 0; offset < bucketEntryBytes; offset += entrySize {
			entry := binary.BigEndian.Uint32(entries[offset:])
			if entry == 0 {
				return ordinals, nil
			}
			if uint16(entry>>16) == fingerprint {
				ordinals = append(ordinals, int(uint16(entry))-1)
			}
		}
		bucket = (bucket + 1) % x.bucketCount
	}
	return ordinals, nil
}

func computeBucketChecksum(entries []byte, bucket uint32) uint32 {
	return crc32.Update(bucket, frame.CastagnoliTable, entries[:bucketEntryBytes])
}

// fillChecksums prepares the table for the disk. It changes no entry, so look-ups may continue.
func (x *nonceIndex) fillChecksums() {
	for bucket := range x.bucketCount {
		entries := x.getBucket(bucket)
		binary.BigEndian.PutUint32(entries[bucketEntryBytes:], computeBucketChecksum(entries, bucket))
	}
}
