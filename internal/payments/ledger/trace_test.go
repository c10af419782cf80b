package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestTracesDifferAtTheFirstWrongAccount(t *testing.T) {
	transfers := []chain.Transfer{buildTransfer(0, 1, 3, 0), buildTransfer(0, 1, 4, 1), buildTransfer(0, 1, 1000, 2)}
	buildTrace := func(feeAccount uint32) []byte {
		rules := DefaultRuleTable()[chain.Rules2]
		rules.Pay = func(accounts *Overlay, payment chain.Payment) chain.Outcome {
			if payment.Amount == 4 {
				accounts.MoveFunds(payment.From, feeAccount, 1)
			}
			return payAmount(accounts, payment)
		}
		overlay := buildLedger(100, 200, 300, 400).NewOverlay(nil, rules, len(transfers))
		overlay.ApplyAll(transfers)
		require.Len(t, overlay.AppendTrace(nil), overlay.GetTraceSize())
		return overlay.AppendTrace(nil)
	}
	trace := buildTrace(2)
	effects, err := DecodeTrace(trace, transfers)
	require.NoError(t, err)
	require.Equal(t, []Effect{
		{chain.Accepted, []Balance{{0, 97}, {1, 203}}}, {chain.Accepted, []Balance{{0, 92}, {1, 207}, {2, 301}}}, {chain.InsufficientFunds, []Balance{{0, 92}, {1, 207}}},
	}, effects)

	other, err := DecodeTrace(buildTrace(3), transfers)
	require.NoError(t, err)
	for index, expected := range [][]any{{uint32(0), false}, {uint32(2), true}, {uint32(0), false}} {
		account, differs := FindDifferingAccount(effects[index], other[index])
		require.Equal(t, expected, []any{account, differs})
	}
	for length := range trace {
		_, err := DecodeTrace(trace[:length], transfers)
		require.ErrorIs(t, err, errMalformedTrace)
	}
}
