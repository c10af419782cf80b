package chain

import (
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/wire"
)

func buildFormat1Block(rules RuleVersion) *Block {
	old := buildTestBlock(rules)
	requester, archive := old.Changes[0].Validator, Archive{Instance: InstanceID{1}, Name: "n1"}
	header := old.Header
	header.Format, header.Epoch = Format1, math.MaxUint32
	return NewBlock(header, append(old.Changes,
		RosterChange{Kind: AddArchive, Validator: requester, Archive: archive},
		RosterChange{Kind: RemoveArchive, Validator: requester, Archive: archive},
		RosterChange{Kind: Discard, Validator: requester, Heights: HeightRange{First: 1, Last: 2}},
		RosterChange{Kind: RecordSpans, Validator: requester, Spans: &SpanRecord{BaseID: Hash{3}, FirstHeight: 1, Hashes: []Hash{{4}, {5}}}},
	), append([]Transfer{{Payment: Payment{From: 3, Nonce: 4, Reference: math.MaxUint64}, Signature: [64]byte{8}}}, old.Transfers...))
}

func TestFormat1BlockSurvivesEncodingUnderEveryRuleVersion(t *testing.T) {
	for _, rules := range []RuleVersion{Rules2, 3, math.MaxUint8} {
		checkBlockEncoding(t, buildFormat1Block(rules))
	}
}

func TestBlockThatItsFormatCannotHoldIsRefused(t *testing.T) {
	valid := buildFormat1Block(Rules2)
	for expected, header := range map[string]Header{
		"format version 2 is not supported":           {Format: Format1 + 1, Rules: Rules2},
		"format version 1 cannot hold rule version 1": {Format: Format1, Rules: Rules1},
		"format 0 has no change of kind 7":            {Rules: Rules2},
	} {
		_, err := DecodeBlock(NewBlock(header, valid.Changes, nil).Bytes())
		require.ErrorContains(t, err, expected)
	}
	require.Panics(t, func() { NewBlock(Header{Rules: Rules2}, nil, valid.Transfers) }, "the reference would be lost")
}

func TestTransactionHasOneEncoding(t *testing.T) {
	for expected, prefix := range map[string][]byte{
		"has reference 0":           {byte(referencedTransferTag), 0, 0, 0, 0, 0, 0, 0, 0},
		"unknown transaction tag 0": {0},
		"unknown transaction tag 5": append([]byte{5}, make([]byte, referenceSize+PublicKeySize)...),
	} {
		reader := wire.NewReader(slices.Concat([]byte{0, 0, 0, 1}, prefix, make([]byte, TransferSize)))
		ReadTransfers(&reader)
		require.ErrorContains(t, reader.Finish(), expected)
	}
}

func TestReferenceIsSignedAndPartOfTheID(t *testing.T) {
	genesisHash, payment := Hash{0: 0xaa, 7: 0xbb, 8: 0xcc}, Payment{From: 1, To: 2, Amount: 3, Nonce: 4, Reference: 5}
	const genesisPrefix, fields, reference = "aa000000000000bb", "00000001" + "00000002" + "0000000000000003" + "0000000000000004", "0000000000000005"
	message := payment.SignedBytes(genesisHash)
	require.Equal(t, "534e5432"+genesisPrefix+reference+fields, hex.EncodeToString(message[:]))
	require.Equal(t, genesisPrefix+fields+reference, payment.FormatID(genesisHash))
	parsed, sameNetwork, err := ParseID(payment.FormatID(genesisHash), genesisHash)
	require.NoError(t, err)
	require.True(t, sameNetwork)
	require.Equal(t, payment, parsed)

	payment.Reference = 0
	require.Equal(t, genesisPrefix+fields, payment.FormatID(genesisHash))
	for suffix, expected := range map[string]string{strings.Repeat("0", 16): "reference 0", "05": "got 66 characters", strings.Repeat("z", 16): "invalid byte"} {
		_, _, err := ParseID(genesisPrefix+fields+suffix, genesisHash)
		require.ErrorContains(t, err, expected)
	}
}

func TestEncodedNonceUseIsFoundInEveryFormat(t *testing.T) {
	for _, block := range []*Block{buildTestBlock(Rules1), buildTestBlock(Rules2), buildFormat1Block(Rules2)} {
		outcomes := slices.Repeat([]byte{byte(Accepted)}, len(block.Transfers))
		for _, transfer := range block.Transfers {
			use, isFound, err := FindEncodedNonceUse(block.Bytes(), outcomes, transfer.NonceKey())
			require.NoError(t, err)
			require.True(t, isFound)
			require.Equal(t, NonceUse{transfer.Payment, block.Height, Accepted, 0}, use)
		}
		_, _, err := FindEncodedNonceUse(block.Bytes()[:len(block.Bytes())-1], outcomes, NonceKey{})
		require.ErrorContains(t, err, "truncated")
	}
}
