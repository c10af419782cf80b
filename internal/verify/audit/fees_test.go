package audit

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/verify/finding"
)

func TestSpecifiedFeeIsChecked(t *testing.T) {
	for chargedFee, expected := range map[uint64]finding.Verdict{0: finding.Fail, 2: finding.Pass, 3: finding.Fail} {
		n := newFakeNetwork(t, 1)
		n.appendBlock(n.nodes, newTransfer(0, 2, 10, 0, ""))
		n.ruleVersion, n.nodes[0].fee = 3, chargedFee
		n.appendBlock(n.nodes, newTransfer(0, 2, 10, 1, ""), newTransfer(3, 2, openingBalance-1, 0, client.ReasonInsufficientFunds))
		n.fees = FeeTable{}
		require.NoError(t, n.fees.Set("3:fee=1,fee_basis_points=1000,fee_account=1"))
		checkVerdict(t, n.runAudit(), agreement, expected, "")
	}
}

func TestChargeNeverOverflows(t *testing.T) {
	charge, isPayable := Fee{Flat: 1, BasisPoints: 5000}.computeCharge(1 << 63)
	require.Equal(t, []any{uint64(1<<62 + 1), true}, []any{charge, isPayable})
	for _, fee := range []Fee{{BasisPoints: MaxBasisPoints}, {Flat: math.MaxUint64, BasisPoints: 1}} {
		_, isPayable = fee.computeCharge(1 << 63)
		require.False(t, isPayable)
	}
}

func TestMalformedFeesAreRefused(t *testing.T) {
	for _, text := range []string{"", "2", "4", "256", "3:fee", "3:fee=-1", "3:price=1", "3:fee_basis_points=10001", "3:fee_account=4294967296"} {
		require.Error(t, FeeTable{4: {}}.Set(text), text)
	}
	require.ErrorContains(t, FeeTable{3: {Account: 9}}.CheckAccounts(9), "fee_account 9")
}
