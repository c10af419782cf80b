package ancestry

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

const headSize = 8 + hashSize + 4

// AppendEncoded appends the canonical encoding of a. Each list begins with a count(4).
//
//	spanLength(4) base(44) head(44) baseHashes spanHashes openIDs epochStarts
func (a *Accumulator) AppendEncoded(buffer []byte) []byte {
	buffer = appendHead(appendHead(binary.BigEndian.AppendUint32(buffer, uint32(a.spanLength)), a.base), a.head)
	for _, hashes := range []IDList{a.baseHashes, a.spanHashes, a.ListOpenIDs()} {
		buffer = hashes.AppendEncoded(binary.BigEndian.AppendUint32(buffer, uint32(len(hashes))))
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(a.epochStarts)))
	for _, start := range a.epochStarts {
		buffer = appendHead(appendHead(buffer, start.Head), start.Parent)
	}
	return buffer
}

func appendHead(buffer []byte, head Head) []byte {
	return binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint64(buffer, head.Height), head.BlockID[:]...), head.Epoch)
}

// Read reverses AppendEncoded. The result must not be used if reader has failed.
func Read(reader *wire.Reader) *Accumulator {
	a := &Accumulator{spanLength: uint64(reader.ReadUint32()), base: readHead(reader), head: readHead(reader)}
	a.baseHashes, a.spanHashes = readHashes(reader), readHashes(reader)
	openIDs := readHashes(reader)
	for _, id := range openIDs {
		a.openIDs = &idNode{id, a.openIDs}
	}
	for range reader.ReadCount(2 * headSize) {
		a.epochStarts = append(a.epochStarts, EpochStart{readHead(reader), readHead(reader)})
	}
	if a.spanLength == 0 || a.spanLength > MaxSpanLength || a.head.Height < a.base.Height ||
		uint64(len(a.baseHashes)) != a.countBaseSpans() ||
		uint64(len(a.spanHashes)) != a.head.Height/a.spanLength-a.base.Height/a.spanLength ||
		uint64(len(openIDs)) != a.head.Height+1-a.getOpenHeight() {
		reader.Fail("%d base hashes, %d span hashes and %d open IDs do not match base height %d, head height %d and span length %d",
			len(a.baseHashes), len(a.spanHashes), len(openIDs), a.base.Height, a.head.Height, a.spanLength)
	}
	return a
}

func readHead(reader *wire.Reader) Head {
	return Head{reader.ReadUint64(), reader.ReadHash(), reader.ReadUint32()}
}

func readHashes(reader *wire.Reader) []chain.Hash {
	hashes := make([]chain.Hash, reader.ReadCount(hashSize))
	for index := range hashes {
		hashes[index] = reader.ReadHash()
	}
	return hashes
}

// Decode is Read for data that holds nothing else.
func Decode(data []byte) (*Accumulator, error) {
	reader := wire.NewReader(data)
	a := Read(&reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("ancestry accumulator: %w", err)
	}
	return a, nil
}
