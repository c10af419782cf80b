package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
)

func TestDivergedNodeNamesTheTransferAndBothBalances(t *testing.T) {
	const faultyAmount, thirdAccount = 13, 7
	network := newTestNetwork(t, 6)
	faulty := network.nodes[5]
	faulty.config.Release, faulty.ruleTable = "faulty", ledger.DefaultRuleTable()
	rules := faulty.ruleTable[chain.Rules2]
	pay := rules.Pay
	rules.Pay = func(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
		if payment.Amount == faultyAmount {
			accounts.MoveFunds(payment.To, thirdAccount, 1)
		}
		return pay(accounts, payment)
	}
	faulty.ruleTable[chain.Rules2] = rules
	network.startNodes(network.nodes...)

	result := network.nodes[0].expectResult(chain.Payment{From: 1, To: 2, Amount: faultyAmount}, client.StatusAccepted, 0)
	status := faulty.waitForStatus("it names the difference", func(status client.Status) bool { return strings.Contains(status.Reason, "first difference") })
	balance := network.accounts.GetOpeningBalance(2) + faultyAmount
	require.Equal(t, client.HealthDiverged, status.Health)
	require.Contains(t, status.Reason, fmt.Sprintf("at account 2, in transfer 0 of block %d (13 from account 1 to account 2, nonce 0; ID %s)", result.Height, result.ID))
	require.Regexp(t, fmt.Sprintf(`on n5 \(release faulty\) it is accepted and the balance is %d, but on n[0-4].* it is accepted and the balance is %d$`, balance-1, balance), status.Reason)
}

func TestTraceRingKeepsOnlyIntactTraces(t *testing.T) {
	network := newTestNetwork(t, 1)
	state := execution.NewState(network.genesis, network.accounts)
	ring, traces := traceRing{buffer: make([]byte, 200)}, [][]byte{}
	for index := range 50 {
		overlay := state.Ledger.NewOverlay(nil, ledger.DefaultRuleTable()[chain.Rules2], 1)
		for nonce := range uint64(1 + index%4) {
			overlay.Apply(chain.Payment{From: 1, To: 2, Amount: uint64(index), Nonce: nonce})
		}
		ring.addTrace(chain.Hash{byte(index)}, overlay)
		traces = append(traces, overlay.AppendTrace(nil))
		for earlier, expected := range traces {
			if found := ring.findTrace(chain.Hash{byte(earlier)}); found != nil || earlier >= index-1 {
				require.Equal(t, expected, found)
			}
		}
	}
	require.Nil(t, ring.findTrace(chain.Hash{0}))
}
