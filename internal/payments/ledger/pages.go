package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// pageHeaderSize is that of the length before each page of a stream.
const pageHeaderSize = 4

// pageDigest describes a page's encoding as of one of Ledger.pageVersions.
type pageDigest struct {
	hash          chain.Hash
	size, version uint32
}

// segmentBuffer holds one segment while it is hashed or written.
type segmentBuffer struct {
	accounts [segmentLength]account
	encoded  []byte
}

var segmentBuffers = sync.Pool{New: func() any { return new(segmentBuffer) }}

// appendPage appends one page of segment, which has the accounts of segmentIndex.
func (s *Snapshot) appendPage(buffer []byte, segment []account, segmentIndex, pageIndex int) []byte {
	start := pageIndex * pageLength
	return appendAccounts(buffer, segment[start:min(start+pageLength, len(segment))], uint32(segmentIndex*segmentLength+start), s.getRanges())
}

// HashSegment hashes the pages of one segment that have changed since any Snapshot of the Ledger last did.
// A caller can thus spread the work of ComputeCommitment over time.
func (s *Snapshot) HashSegment(segmentIndex int) { s.visitDigests(segmentIndex, func([]pageDigest) {}) }

func (s *Snapshot) visitDigests(segmentIndex int, visit func([]pageDigest)) {
	s.registry.digestMutex.Lock()
	defer s.registry.digestMutex.Unlock()
	firstPage := segmentIndex * segmentPageCount
	versions := s.pageVersions[firstPage:min(firstPage+segmentPageCount, len(s.pageVersions))]
	if missingCount := len(s.pageVersions) - len(s.registry.digests); missingCount > 0 {
		s.registry.digests = append(s.registry.digests, make([]pageDigest, missingCount)...)
	}
	digests := s.registry.digests[firstPage:][:len(versions)]
	var changedMask uint64
	for pageIndex, version := range versions {
		if digests[pageIndex].version != version {
			changedMask |= 1 << pageIndex
		}
	}
	if changedMask != 0 {
		buffer := segmentBuffers.Get().(*segmentBuffer)
		defer segmentBuffers.Put(buffer)
		segment := s.readSegment(buffer.accounts[:], segmentIndex, changedMask)
		for pageIndex, version := range versions {
			if changedMask>>pageIndex&1 != 0 {
				buffer.encoded = s.appendPage(buffer.encoded[:0], segment, segmentIndex, pageIndex)
				digests[pageIndex] = newPageDigest(buffer.encoded, version)
			}
		}
	}
	visit(digests)
}

func newPageDigest(page []byte, version uint32) pageDigest {
	return pageDigest{chain.ComputeHash(page), uint32(len(page)), version}
}

// ComputeCommitment returns the root of the hash tree over the pages.
func (s *Snapshot) ComputeCommitment() chain.Hash {
	tree := newHashTree(len(s.accounts))
	for segmentIndex := range s.GetSegmentCount() {
		s.visitDigests(segmentIndex, tree.addPages)
	}
	return tree.computeRoot()
}

// GetEncodedSize returns the number of bytes that WritePages writes.
func (s *Snapshot) GetEncodedSize() (size int64) {
	for segmentIndex := range s.GetSegmentCount() {
		s.visitDigests(segmentIndex, func(digests []pageDigest) {
			for i := range digests {
				size += pageHeaderSize + int64(digests[i].size)
			}
		})
	}
	return size
}

// WritePages writes each page after its length. It holds no lock while output blocks.
func (s *Snapshot) WritePages(output io.Writer) error {
	buffer := segmentBuffers.Get().(*segmentBuffer)
	defer segmentBuffers.Put(buffer)
	for segmentIndex := range s.GetSegmentCount() {
		segment, encoded := s.readSegment(buffer.accounts[:], segmentIndex, allPages), buffer.encoded[:0]
		for pageIndex := range countPages(len(segment)) {
			start := len(encoded)
			encoded = s.appendPage(binary.BigEndian.AppendUint32(encoded, 0), segment, segmentIndex, pageIndex)
			binary.BigEndian.PutUint32(encoded[start:], uint32(len(encoded)-start-pageHeaderSize))
		}
		buffer.encoded = encoded
		if _, err := output.Write(encoded); err != nil {
			return err
		}
	}
	return nil
}

// ReadPages reverses WritePages for a ledger of accountCount accounts.
func ReadPages(input io.Reader, accountCount int) (*Ledger, error) {
	ledger := newEmptyLedger(accountCount)
	err := scanPages(input, accountCount, func(pageIndex int, page []byte) error {
		ledger.registry.digests[pageIndex] = newPageDigest(page, initialVersion)
		return ledger.decodeAccounts(page, pageIndex*pageLength, min((pageIndex+1)*pageLength, accountCount))
	})
	if err != nil {
		return nil, err
	}
	return ledger, nil
}

// HashPages returns the commitment of what WritePages wrote, without the memory of a Ledger. It does not decode the pages.
func HashPages(input io.Reader, accountCount int) (chain.Hash, error) {
	tree := newHashTree(accountCount)
	err := scanPages(input, accountCount, func(_ int, page []byte) error {
		tree.addPages([]pageDigest{newPageDigest(page, 0)})
		return nil
	})
	return tree.computeRoot(), err
}

func scanPages(input io.Reader, accountCount int, visit func(pageIndex int, page []byte) error) error {
	var page bytes.Buffer
	for pageIndex := range countPages(accountCount) {
		err := wire.ReadSized(input, &page)
		if err == nil {
			err = visit(pageIndex, page.Bytes())
		}
		if err != nil {
			return fmt.Errorf("invalid ledger: page %d: %w", pageIndex, err)
		}
	}
	return nil
}

// hashTree computes the commitment from the pages' hashes, in order:
//
//	root    = SHA-256(accountCount(8) segment...)
//	segment = SHA-256(pageHash...)
type hashTree struct{ rootInput, segmentInput []byte }

func newHashTree(accountCount int) *hashTree {
	return &hashTree{rootInput: binary.BigEndian.AppendUint64(nil, uint64(accountCount))}
}

func (t *hashTree) addPages(digests []pageDigest) {
	for i := range digests {
		if t.segmentInput = append(t.segmentInput, digests[i].hash[:]...); len(t.segmentInput) == segmentPageCount*sha256.Size {
			t.closeSegment()
		}
	}
}

func (t *hashTree) closeSegment() {
	if len(t.segmentInput) > 0 {
		hash := chain.ComputeHash(t.segmentInput)
		t.rootInput, t.segmentInput = append(t.rootInput, hash[:]...), t.segmentInput[:0]
	}
}

func (t *hashTree) computeRoot() chain.Hash {
	t.closeSegment()
	return chain.ComputeHash(t.rootInput)
}
