package client

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
)

// MaxConfirmationAge bounds the time from a node's last accepted block to its last confirmed answer.
const MaxConfirmationAge = 6 * time.Second

// Position names an accepted block, and with it the whole chain up to that block. Its text form is
// HEIGHT:BLOCK_ID:EPOCH. The zero value names no block, and its text form is empty.
type Position struct {
	Height uint64
	// BlockID has 64 hexadecimal digits. At height 0 it is the genesis hash.
	BlockID string
	// Epoch lets a node refute the block while its own chain is still shorter than Height.
	Epoch uint32
}

// ParsePosition parses the text form of a Position that is not zero.
func ParsePosition(text string) (Position, error) {
	if fields := strings.Split(text, ":"); len(fields) == 3 {
		var blockID chain.Hash
		height, heightErr := strconv.ParseUint(fields[0], 10, 64)
		epoch, epochErr := strconv.ParseUint(fields[2], 10, 32)
		if errors.Join(heightErr, epochErr, blockID.UnmarshalText([]byte(fields[1]))) == nil {
			return Position{Height: height, BlockID: blockID.String(), Epoch: uint32(epoch)}, nil
		}
	}
	return Position{}, fmt.Errorf("position is %.100q; expected HEIGHT:BLOCK_ID:EPOCH, as in the position of an answer", text)
}

// IsZero reports whether p names no block.
func (p Position) IsZero() bool { return p == Position{} }

func (p Position) String() string {
	if p.IsZero() {
		return ""
	}
	return fmt.Sprintf("%d:%s:%d", p.Height, p.BlockID, p.Epoch)
}

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) (err error) {
	if *p = (Position{}); len(text) > 0 {
		*p, err = ParsePosition(string(text))
	}
	return err
}

// ChainView is the part of an answer that says which chain it comes from.
type ChainView struct {
	Position Position `json:"position,omitzero" doc:"HEIGHT:BLOCK_ID:EPOCH of an accepted block whose chain contains this answer. Send it as the position of later requests."`
	// Unconfirmed means that the node is stalled, so a recovery that it has not heard of may have replaced its chain.
	Unconfirmed NegatedBool `json:"confirmed" doc:"False if the node is stalled. A recovery may then have replaced its chain, so the answer is not final."`
}

func (v ChainView) getChainView() ChainView { return v }

// SetChainView replaces the ChainView of the answer that embeds v.
func (v *ChainView) SetChainView(view ChainView) { *v = view }

// NegatedBool is a bool whose JSON form is its negation.
type NegatedBool bool

// MarshalJSON implements json.Marshaler.
func (b NegatedBool) MarshalJSON() ([]byte, error) { return strconv.AppendBool(nil, !bool(b)), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (b *NegatedBool) UnmarshalJSON(data []byte) error {
	value, err := strconv.ParseBool(string(data))
	*b = NegatedBool(!value)
	return err
}
