package statesync

import (
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/history"
)

// A header has one hash of the whole body, so only the whole block proves a use to a node that has never held it. A node
// that has keeps the block's digest: the hash of the hashes of its uses, in chunks. One chunk and those hashes then suffice.
// A use is encoded as from(4) to(4) amount(8) nonce(8) reference(8) openedAccount(4) outcome(1) keyLength(1) key.

const (
	// With usesPerChunk, a proof has 5 KB of uses, and 4 KB of hashes for a block of 16,384 transfers.
	usesPerChunk   = 128
	encodedUseSize = 38
	// A block with fewer than minDigestedTransfers gets no digest, since its download costs about as much as a proof.
	minDigestedTransfers = 2 * usesPerChunk
	// A node keeps one to two times digestsPerGeneration digests: under 5 MB, and at least 40 minutes of blocks at 30,000 transfers/s.
	digestsPerGeneration = 1 << 14
	// A server keeps the chunk hashes of one to two times chunkHashListsPerGeneration blocks: about 2 MB.
	chunkHashListsPerGeneration = 256
)

// useProof is the chunk that holds a use, and the concatenated hashes of all chunks of its block.
type useProof struct {
	Chunk       []byte `json:"chunk"`
	ChunkHashes []byte `json:"chunk_hashes"`
}

func (p *useProof) countChunks() int { return len(p.ChunkHashes) / len(chain.Hash{}) }

// listProvenUses returns the uses in the chunk, or nil unless it belongs to the block at height that has digest.
func (p *useProof) listProvenUses(height uint64, digest chain.Hash) (uses []chain.NonceUse) {
	chunkHash := chain.ComputeHash(p.Chunk)
	isChunkHash := func(hash []byte) bool { return chain.Hash(hash) == chunkHash }
	if chain.ComputeHash(p.ChunkHashes) != digest || !slices.ContainsFunc(slices.Collect(slices.Chunk(p.ChunkHashes, len(chunkHash))), isChunkHash) {
		return nil
	}
	for reader := wire.NewReader(p.Chunk); reader.Len() > 0; {
		use := chain.NonceUse{
			Payment: chain.Payment{From: reader.ReadUint32(), To: reader.ReadUint32(), Amount: reader.ReadUint64(), Nonce: reader.ReadUint64(), Reference: reader.ReadUint64()},
			Height:  height, OpenedAccount: reader.ReadUint32(), Outcome: chain.Outcome(reader.ReadUint8()),
		}
		if reader.ReadUint8() > 0 {
			use.Payment.PublicKey = chain.NewPublicKey(reader.ReadHash())
		}
		uses = append(uses, use)
	}
	return uses
}

// chunkEncoder divides the uses of one block into chunks.
type chunkEncoder struct {
	chunk, hashes []byte
	useCount      int
	skipsHashes   bool
}

// addUse appends use to the current chunk, and reports whether that is full. The caller must then call finishChunk.
func (e *chunkEncoder) addUse(use *chain.NonceUse) (isFull bool) {
	if !use.Outcome.UsesNonce() {
		return false
	}
	payment, order := &use.Payment, binary.BigEndian
	chunk := order.AppendUint64(order.AppendUint32(order.AppendUint32(e.chunk, payment.From), payment.To), payment.Amount)
	chunk = order.AppendUint32(order.AppendUint64(order.AppendUint64(chunk, payment.Nonce), payment.Reference), use.OpenedAccount)
	if payment.PublicKey.IsZero() {
		e.chunk = append(chunk, byte(use.Outcome), 0)
	} else {
		e.chunk = payment.PublicKey.AppendEncoded(append(chunk, byte(use.Outcome), chain.PublicKeySize))
	}
	e.useCount++
	return e.useCount%usesPerChunk == 0
}

func (e *chunkEncoder) finishChunk() {
	if len(e.chunk) > 0 && !e.skipsHashes {
		hash := chain.ComputeHash(e.chunk)
		e.hashes = append(e.hashes, hash[:]...)
	}
	e.chunk = e.chunk[:0]
}

// RecordDigest lets look-ups in block, which is accepted, do without its download once the node has pruned it.
func (c *Client) RecordDigest(block chain.ExecutedBlock) {
	if len(block.Transfers) < minDigestedTransfers || !block.HasResult() {
		return
	}
	encoder := chunkEncoder{chunk: make([]byte, 0, usesPerChunk*encodedUseSize)}
	for index := range block.Transfers {
		if use := block.GetNonceUse(index); encoder.addUse(&use) {
			encoder.finishChunk()
		}
	}
	encoder.finishChunk()
	c.digests.StoreValue(block.ID, chain.ComputeHash(encoder.hashes), 1)
}

// proofBuilder builds proofs from a history.
type proofBuilder struct {
	history     *history.History
	chunkHashes collections.GenerationalMap[idCacheKey, []byte]
}

func (b *proofBuilder) buildProof(use chain.NonceUse) (*useProof, error) {
	key := idCacheKey{b.history.GetGeneration(), use.Height}
	hashes, isCached := b.chunkHashes.FindValue(key)
	proof, holdsUse := new(useProof), false
	encoder := chunkEncoder{chunk: make([]byte, 0, usesPerChunk*encodedUseSize), hashes: hashes, skipsHashes: isCached}
	finishChunk := func() {
		if holdsUse {
			proof.Chunk, holdsUse = slices.Clone(encoder.chunk), false
		}
		encoder.finishChunk()
	}
	err := b.history.ScanBlock(use.Height, func(_ int, scanned chain.NonceUse) bool {
		if holdsUse = holdsUse || scanned.Payment.NonceKey() == use.Payment.NonceKey() && scanned.Outcome.UsesNonce(); encoder.addUse(&scanned) {
			finishChunk()
		}
		return !isCached || proof.Chunk == nil
	})
	if err != nil {
		return nil, err
	}
	finishChunk()
	proof.ChunkHashes = encoder.hashes
	b.chunkHashes.StoreValue(key, proof.ChunkHashes, 1)
	return proof, nil
}
