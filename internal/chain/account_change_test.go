package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/wire"
)

// listEveryKind returns each kind of transaction with and without a reference and a SenderKey. The nonces differ.
func listEveryKind() (transfers []Transfer) {
	key := NewPublicKey([32]byte{1})
	for _, transfer := range []Transfer{
		{Payment: Payment{From: 1, To: 2, Amount: 3}},
		{Payment: Payment{From: 1, To: NewAccount, Amount: 3, PublicKey: key}, OpenedAccount: 9},
		{Payment: Payment{From: 1, To: NewAccount, Amount: 4, PublicKey: key}},
		{Payment: Payment{From: 1, To: 1, PublicKey: key}},
		{Payment: Payment{From: 1, To: 8, Amount: 3, PublicKey: key}},
	} {
		for _, transfer.Reference = range []uint64{0, 5} {
			for _, transfer.SenderKey = range []PublicKey{{}, NewPublicKey([32]byte{2})} {
				transfer.Nonce, transfer.Signature[63] = uint64(len(transfers)), 7
				transfers = append(transfers, transfer)
			}
		}
	}
	return transfers
}

func TestEveryKindSurvivesEncodingAndSearch(t *testing.T) {
	transfers := listEveryKind()
	block, err := DecodeBlock(NewBlock(Header{Format: Format1, Rules: Rules2, Height: 3}, nil, transfers).Bytes())
	require.NoError(t, err)
	executed, outcomes := ExecutedBlock{Block: block}, []byte(nil)
	for range transfers {
		executed.Outcomes, outcomes = append(executed.Outcomes, KeyPending), append(outcomes, byte(KeyPending))
	}
	for index, transfer := range transfers {
		require.True(t, transfer == block.Transfers[index], "%+v", transfer)
		require.Len(t, AppendTransfers(nil, transfers[index:][:1]), 4+transfer.GetEncodedSize())
		use, _, err := FindEncodedNonceUse(block.Bytes(), outcomes, transfer.NonceKey())
		require.NoError(t, err)
		require.Equal(t, executed.GetNonceUse(index), use)
		parsed, isSameNetwork, err := ParseID(transfer.FormatID(Hash{8}), Hash{8})
		require.True(t, parsed == transfer.Payment && isSameNetwork && err == nil, "%+v", transfer)
	}
	statement := Statement{Account: 9, Limit: 10, Next: Location{Height: 3}}
	require.NoError(t, statement.AddBlock(executed))
	require.Len(t, statement.Entries, 4, "the openings that got the index")
}

func TestSignedBytesDifferForEachField(t *testing.T) {
	opening := Payment{From: 1, To: NewAccount, PublicKey: NewPublicKey([32]byte{1})}
	messages := map[[SignedSize]byte]bool{opening.SignedBytes(Hash{}): true, opening.SignedBytes(Hash{1}): true}
	for _, change := range []func(*Payment){
		func(p *Payment) { p.From++ }, func(p *Payment) { p.To = p.From }, func(p *Payment) { p.Amount++ }, func(p *Payment) { p.Nonce++ },
		func(p *Payment) { p.Reference++ }, func(p *Payment) { p.PublicKey = NewPublicKey([32]byte{}) }, func(p *Payment) { p.PublicKey = PublicKey{} },
		func(p *Payment) { p.To = 8 }, func(p *Payment) { p.To, p.PublicKey = 8, NewPublicKey([32]byte{}) },
	} {
		changed := opening
		change(&changed)
		messages[changed.SignedBytes(Hash{})] = true
	}
	require.Len(t, messages, 11)
}

func TestKeyReplacementThatPaysIsMalformed(t *testing.T) {
	payment := Payment{From: 1, To: 1, Amount: 1, PublicKey: NewPublicKey([32]byte{1})}
	reader := wire.NewReader(AppendTransfers(nil, []Transfer{{Payment: payment}}))
	ReadTransfers(&reader)
	require.ErrorContains(t, reader.Finish(), "pays 1, expected 0")
	_, _, err := ParseID(payment.FormatID(Hash{}), Hash{})
	require.ErrorContains(t, err, "pays 1, expected 0")
}
