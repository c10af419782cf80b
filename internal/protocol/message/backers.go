package message

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/snow"
)

// MaxBackersSetSize is the room for the set in one Backers packet.
const MaxBackersSetSize = MaxDatagramSize - HeaderSize - (1 + 8 + 32 + 1 + 4 + 32)

// Hop is the step of an aggregation that a Backers packet makes.
type Hop uint8

// Partial sets go ToGroup and ToRoot. A Result comes back with a quorum, or a Split with the
// leading child of a ballot in which a quorum has voted, but not alike.
const (
	ToGroup Hop = iota
	ToRoot
	Result
	Split
)

// Claim says that its backers have voted or locked Choice among the children of Parent, which are at Height.
type Claim struct {
	Height uint64
	Parent chain.Hash
	Kind   snow.ClaimKind
	snow.Choice
}

// Backers names validators that have durably backed a Claim.
type Backers struct {
	Hop Hop
	Claim
	Set snow.Set
	// Window selects the part of Set that is encoded, if not all of it fits.
	Window uint64
}

// AppendEncoded appends the packet's body.
func (b *Backers) AppendEncoded(buffer []byte, _ int) []byte {
	buffer = append(append(appendUint64s(append(buffer, byte(b.Hop)), b.Height), b.Parent[:]...), byte(b.Kind))
	buffer = append(binary.BigEndian.AppendUint32(buffer, b.Ballot), b.Child[:]...)
	return b.Set.AppendEncoded(buffer, MaxBackersSetSize, b.Window)
}

// ReadBackers reads what Backers.AppendEncoded wrote.
func ReadBackers(reader *wire.Reader) Backers {
	b := Backers{Hop: Hop(reader.ReadUint8()), Claim: Claim{Height: reader.ReadUint64(), Parent: reader.ReadHash(), Kind: snow.ClaimKind(reader.ReadUint8())}}
	b.Choice = snow.Choice{Ballot: reader.ReadUint32(), Child: reader.ReadHash()}
	if b.Set.Read(reader); b.Hop > Split || b.Kind > snow.Locked || !b.IsSet() {
		reader.Fail("backers have hop %d, kind %d and child %s, expected a hop, a vote or lock, and a block", b.Hop, b.Kind, b.Child)
	}
	return b
}
