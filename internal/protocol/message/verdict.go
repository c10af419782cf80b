package message

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// VerdictRequest asks a validator of Build for its verdict on a batch. It travels on a stream.
type VerdictRequest struct {
	Stamp, Build uint64
	Transfers    []chain.Transfer
}

// AppendEncoded appends stamp(8) build(8) count(4) transfer...
func (r VerdictRequest) AppendEncoded(buffer []byte, _ int) []byte {
	return chain.AppendTransfers(appendUint64s(buffer, r.Stamp, r.Build), r.Transfers)
}

// ReadVerdictRequest reads what VerdictRequest.AppendEncoded wrote.
func ReadVerdictRequest(reader *wire.Reader) VerdictRequest {
	request := VerdictRequest{reader.ReadUint64(), reader.ReadUint64(), chain.ReadTransfers(reader)}
	if count := len(request.Transfers); count == 0 || count > chain.MaxBlockTransfers {
		reader.Fail("a request for a verdict has %d transfers, expected 1 to %d", count, chain.MaxBlockTransfers)
	}
	return request
}

// VerdictReply answers the VerdictRequest with the same Stamp. Verdict is zero if the sender has another
// build, has no room for the batch, or finds a signature invalid.
type VerdictReply struct {
	Stamp   uint64
	Verdict chain.Verdict
}

// AppendEncoded appends stamp(8) machine(8) tag(16).
func (r VerdictReply) AppendEncoded(buffer []byte, _ int) []byte {
	return append(appendUint64s(buffer, r.Stamp, r.Verdict.Machine), r.Verdict.Tag[:]...)
}

// ReadVerdictReply reads what VerdictReply.AppendEncoded wrote.
func ReadVerdictReply(reader *wire.Reader) VerdictReply {
	reply := VerdictReply{reader.ReadUint64(), chain.Verdict{Machine: reader.ReadUint64()}}
	copy(reply.Verdict.Tag[:], reader.ReadBytes(len(reply.Verdict.Tag)))
	return reply
}

// Forgery names a transfer of a block that has enough verdicts, and whose signature the sender finds invalid.
// It is sent only beside an answer, since being sampled must not change what a validator backs.
type Forgery struct {
	BlockID chain.Hash
	Index   uint32
}

// AppendEncoded appends blockID(32) index(4).
func (f Forgery) AppendEncoded(buffer []byte, _ int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, f.BlockID[:]...), f.Index)
}

// ReadForgery reads what Forgery.AppendEncoded wrote.
func ReadForgery(reader *wire.Reader) Forgery { return Forgery{reader.ReadHash(), reader.ReadUint32()} }
