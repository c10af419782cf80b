package api

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func TestPackedBlockIsWrittenAsTheJSONOfItsBlock(t *testing.T) {
	key, otherKey := chain.NewPublicKey([32]byte{1}), chain.NewPublicKey([32]byte{31: 2})
	samples := []chain.Transfer{
		{},
		{Payment: chain.Payment{From: math.MaxUint32 - 1, To: 300, Amount: math.MaxUint64, Nonce: 1 << 40, Reference: 7}, Signature: [64]byte{1, 63: 2}, SenderKey: key},
		{Payment: chain.Payment{From: 1, To: chain.NewAccount, Amount: 2, PublicKey: otherKey}, OpenedAccount: 500},
		{Payment: chain.Payment{From: 4, To: 4, PublicKey: key}, SenderKey: otherKey},
	}
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		for _, count := range []int{0, 1, transfersPerPart, 2*transfersPerPart + 1} {
			for _, hasSignatures := range []bool{false, true} {
				executed := chain.ExecutedBlock{Block: &chain.Block{}}
				expected := client.Block{BlockHeader: client.BlockHeader{ProposerName: `"transfers":[`}, Transfers: make([]client.BlockTransfer, count), RosterChanges: []client.RosterChange{{Kind: "join"}}}
				for index := range count {
					transfer, outcome := samples[index%len(samples)], chain.Accepted+chain.Outcome(index%3)
					executed.Transfers, executed.Outcomes = append(executed.Transfers, transfer), append(executed.Outcomes, outcome)
					described := &expected.Transfers[index]
					described.Payment, described.Kind = describePayment(transfer.Payment, transfer.OpenedAccount)
					described.Status, described.Reason = describeOutcome(outcome)
					if described.SenderKey = transfer.SenderKey; hasSignatures {
						described.Signature = (*client.Signature)(&transfer.Signature)
					}
				}
				expectedLine, err := json.Marshal(expected)
				require.NoError(t, err)
				var line []byte
				require.NoError(t, p.writeBlock(packedBlock{expected, packTransfers(executed, hasSignatures)}, func(data []byte) error {
					line = append(line, data...)
					return nil
				}))
				require.Equal(t, string(expectedLine)+"\n", string(line))
			}
		}
	})
}

func TestUnreadBlockHoldsLittleMemoryAndIsIdleForAllItsWrites(t *testing.T) {
	transfer := chain.Transfer{Payment: chain.Payment{From: 999_999, To: 999_998, Amount: 10_000, Nonce: 10_000}}
	block := packedBlock{parts: packTransfers(chain.ExecutedBlock{
		Block:    &chain.Block{Transfers: slices.Repeat([]chain.Transfer{transfer}, chain.DefaultBlockTransfers)},
		Outcomes: slices.Repeat([]chain.Outcome{chain.Accepted}, chain.DefaultBlockTransfers),
	}, false)}
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		held, writeTime, packedBytes := &slot{}, time.Duration(0), len(slices.Concat(block.parts...))
		require.NoError(t, p.writeBlock(block, func(data []byte) error {
			require.Less(t, packedBytes+len(data), 512<<10)
			require.Equal(t, writeTime, time.Since(*held.idleSince.Load()))
			time.Sleep(time.Second)
			writeTime += time.Second
			p.readBudget.cpuTime.ReserveN(time.Now(), int(checkBurst)) // The next turn must wait, which is not idle time.
			p.readBudget.cpuTime.ReserveN(time.Now(), int(checkBurst))
			return nil
		}, held))
	})
}
