package chain

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"strings"
	"testing"
)

func buildTestBlock(rules RuleVersion) *Block {
	change := RosterChange{Kind: Join, RequestHeight: 3, Validator: Validator{ID: 9, Name: "n9", Site: "site0"}}
	transfer := Transfer{Payment: Payment{From: 1, To: 2, Amount: 10, Nonce: math.MaxUint64}, Signature: [64]byte{7}}
	header, changes := Header{Rules: rules, Height: 5, Epoch: 1, Proposer: 2, Position: 3, Parent: Hash{4}, Digest: Hash{5}}, []RosterChange{change}
	if header.HasResult() {
		header.OutcomesHash, header.TimeMs, header.Flags, header.Process = Hash{6}, -7, 8, 9
		header.Successor, header.SuccessorProcess, header.IntervalMs, header.UndecidedTransfers = 10, 11, 12, 13
		changes = append(changes, RosterChange{Kind: Announce, Validator: change.Validator, Rules: 14})
	}
	return NewBlock(header, changes, []Transfer{transfer})
}

func TestBlockSurvivesEncodingAndNoDamage(t *testing.T) {
	for _, rules := range []RuleVersion{Rules1, Rules2, math.MaxUint8} {
		checkBlockEncoding(t, buildTestBlock(rules))
	}
}

func checkBlockEncoding(t *testing.T, block *Block) {
	if decoded, err := DecodeBlock(block.Bytes()); err != nil || !reflect.DeepEqual(decoded, block) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, block)
	}
	for offset := range block.Bytes() {
		damaged := bytes.Clone(block.Bytes())
		damaged[offset]++
		if decoded, err := DecodeBlock(damaged); err == nil && decoded.ID == block.ID {
			t.Errorf("a change at offset %d kept the block's ID", offset)
		}
		if _, err := DecodeBlock(block.Bytes()[:offset]); err == nil {
			t.Errorf("the first %d bytes decoded as a block", offset)
		}
	}
}

func TestSignedBytesAndID(t *testing.T) {
	genesisHash, payment := Hash{0: 0xaa, 15: 0xbb, 16: 0xcc}, Payment{From: 1, To: 2, Amount: 3, Nonce: 4}
	message := payment.SignedBytes(genesisHash)
	const expected = "534e5431" + "aa0000000000000000000000000000bb" + "00000001" + "00000002" + "0000000000000003" + "0000000000000004"
	if actual := hex.EncodeToString(message[:]); actual != expected {
		t.Errorf("signed bytes are %s, expected %s", actual, expected)
	}
	id := payment.FormatID(genesisHash)
	if parsed, sameNetwork, err := ParseID(id, genesisHash); parsed != payment || !sameNetwork || err != nil {
		t.Errorf("ParseID(%s) = %+v, %t, %v", id, parsed, sameNetwork, err)
	}
	if _, sameNetwork, _ := ParseID(id, Hash{1}); sameNetwork {
		t.Error("the ID was taken for another network's")
	}
}

func TestInvalidGenesisNamesTheCause(t *testing.T) {
	validators, unsafe := []Validator{{ID: 1, Name: "n0", Site: "site0"}}, DefaultParameters()
	unsafe.Theta = 0.52
	overflowing := make(Accounts, 2*AccountSize)
	overflowing.SetAccount(0, [32]byte{}, math.MaxUint64)
	overflowing.SetAccount(1, [32]byte{}, 1)
	for expected, arguments := range map[string]struct {
		parameters Parameters
		accounts   Accounts
		validators []Validator
	}{
		"2*theta - 1 >= 0.1":   {unsafe, overflowing[:AccountSize], validators},
		"more than 2^64-1":     {DefaultParameters(), overflowing, validators},
		"repeats a name":       {DefaultParameters(), overflowing[:AccountSize], append(validators, validators...)},
		"at least one account": {DefaultParameters(), nil, validators},
	} {
		if _, err := NewGenesis(arguments.parameters, arguments.accounts, arguments.validators); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one with %q", err, expected)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	block := buildTestBlock(Rules2)
	f.Add(Record{Kind: BlockRecord, Height: block.Height, BlockID: block.ID, Block: block}.AppendEncoded(nil))
	f.Add(Record{Kind: LockRecord, Height: 1, Sequence: 2, Ballot: 3}.AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := DecodeRecord(data); err == nil && !bytes.Equal(record.AppendEncoded(nil), data) {
			t.Errorf("record %+v encodes to other bytes than it was decoded from", record)
		}
	})
}

func FuzzDecodeBlockBody(f *testing.F) {
	f.Add(buildTestBlock(Rules2).Bytes()[format0HeaderSize:], uint8(Format0))
	f.Add(buildFormat1Block(Rules2).Bytes()[MaxHeaderSize:], uint8(Format1))
	f.Fuzz(func(t *testing.T, body []byte, format uint8) {
		header := Header{Format: FormatVersion(format), Rules: Rules2, BodyHash: ComputeHash(body)}
		block, err := DecodeBlock(append(header.AppendEncoded(nil), body...))
		if err == nil && NewBlock(block.Header, block.Changes, block.Transfers).ID != block.ID {
			t.Error("the decoded block encodes to another ID")
		}
	})
}
