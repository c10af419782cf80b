package message

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReceiptYieldsTheSequenceOfAQueryOrAnAnswerOfItsEpoch(t *testing.T) {
	const epoch, expectedSequence = 3, 7
	query, answer := Query{Round: 1, Sequence: expectedSequence, FromHeight: 2}, Answer{Round: 1, HeldTime: 2, Sequence: expectedSequence, HeardSequence: 4}
	for kind, appendBody := range map[Kind]func([]byte, int) []byte{KindQuery: query.AppendEncoded, KindAnswer: answer.AppendEncoded, KindOffer: answer.AppendEncoded} {
		receipt := NewReceipt(appendBody(AppendHeader(nil, kind, epoch), MaxDatagramSize))
		sequence, isValid := receipt.ReadSequence(epoch)
		require.EqualValues(t, expectedSequence, sequence)
		require.Equal(t, kind != KindOffer, isValid)
		_, isValid = receipt.ReadSequence(epoch + 1)
		require.False(t, isValid)
	}
}
