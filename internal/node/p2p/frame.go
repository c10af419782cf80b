package p2p

import (
	"encoding/binary"
	"fmt"
	"io"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

const (
	frameHeaderSize = 12
	maxHelloSize    = 1024
)

// frame is one unit of a stream. side is the sender's partition side when it was written.
type frame struct {
	side uint64
	// tail, unless it is nil, continues body in the memory of a frameSplitter.
	body, tail []byte
}

// frameSplitter may supply the memory for what follows the first headSize bytes of a large body.
type frameSplitter struct {
	headSize  int
	claimTail func(head []byte, tailSize int) []byte
}

// minSplitBytes is the least tail that is worth a call of claimTail.
const minSplitBytes = 16 << 10

func sumLengths(parts [][]byte) (length int) {
	for _, part := range parts {
		length += len(part)
	}
	return length
}

// writeFrame writes one frame whose body is the concatenation of parts.
func writeFrame(writer io.Writer, side uint64, parts [][]byte) error {
	header := binary.BigEndian.AppendUint32(make([]byte, 0, frameHeaderSize), uint32(sumLengths(parts)))
	for _, part := range append([][]byte{binary.BigEndian.AppendUint64(header, side)}, parts...) {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// readFrame reads one frame, and refuses a body longer than maxLength before allocating it.
func readFrame(reader io.Reader, maxLength int) (frame, error) {
	return readSplitFrame(reader, maxLength, nil)
}

func readSplitFrame(reader io.Reader, maxLength int, splitter *frameSplitter) (frame, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	length := int(binary.BigEndian.Uint32(header[:]))
	if length > maxLength {
		return frame{}, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxLength)
	}
	side, head := binary.BigEndian.Uint64(header[4:]), []byte(nil)
	if splitter != nil && length >= splitter.headSize+minSplitBytes {
		head = make([]byte, splitter.headSize)
		if _, err := io.ReadFull(reader, head); err != nil {
			return frame{}, err
		}
		if tail := splitter.claimTail(head, length-len(head)); tail != nil {
			_, err := io.ReadFull(reader, tail)
			return frame{side, head, tail}, err
		}
	}
	body := make([]byte, length)
	_, err := io.ReadFull(reader, body[copy(body, head):])
	return frame{side: side, body: body}, err
}

func (f frame) getLength() int { return len(f.body) + len(f.tail) }

// streamPurpose says what follows the hello. The dialer chooses it.
type streamPurpose uint8

const (
	purposeRelay streamPurpose = iota + 1
	purposeCall
)

// hello introduces one end of a stream.
type hello struct {
	version     uint8
	genesisHash chain.Hash
	purpose     streamPurpose
	receiver    chain.ValidatorID
	sender      record
}

func (h *hello) encode() []byte {
	buffer := append(append([]byte{h.version}, h.genesisHash[:]...), byte(h.purpose))
	return h.sender.appendEncoded(binary.BigEndian.AppendUint64(buffer, uint64(h.receiver)), 0)
}

// parseHello reads only version and genesisHash from a hello of another version.
func parseHello(body []byte) (*hello, error) {
	reader := wire.NewReader(body)
	h := &hello{version: reader.ReadUint8(), genesisHash: reader.ReadHash()}
	if h.version != ProtocolVersion {
		reader.ReadRest()
		return h, reader.Finish()
	}
	h.purpose, h.receiver, h.sender = streamPurpose(reader.ReadUint8()), chain.ValidatorID(reader.ReadUint64()), readRecord(&reader).record
	if h.purpose != purposeRelay && h.purpose != purposeCall {
		reader.Fail("unknown stream purpose %d", h.purpose)
	}
	return h, reader.Finish()
}
