package execution

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// testDepth and firstOpened describe newAccountState, whose account 0 has a balance of 100.
const testDepth, firstOpened = 4, 4

func newAccountState(t testing.TB, openedLimit int) *State {
	accounts, parameters := make(chain.Accounts, firstOpened*chain.AccountSize), chain.DefaultParameters()
	accounts.SetAccount(0, [32]byte{}, 100)
	parameters.Depth, parameters.OpenedAccounts = testDepth, openedLimit
	genesis, err := chain.NewGenesis(parameters, accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	return NewState(genesis, accounts)
}

// getTestKey returns the zero key, which stands for that of the genesis, for 0.
func getTestKey(number int) chain.PublicKey {
	if number == 0 {
		return chain.PublicKey{}
	}
	return chain.NewPublicKey([32]byte(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(number))))
}

func buildOpening(nonce, amount uint64, key int) chain.Transfer {
	return chain.Transfer{Payment: chain.Payment{To: chain.NewAccount, Amount: amount, Nonce: nonce, PublicKey: getTestKey(key)}}
}

func buildReplacement(account uint32, nonce uint64, senderKey, key int) chain.Transfer {
	return chain.Transfer{Payment: chain.Payment{From: account, To: account, Nonce: nonce, PublicKey: getTestKey(key)}, SenderKey: getTestKey(senderKey)}
}

func buildPayment(from, to uint32, nonce uint64, senderKey int) chain.Transfer {
	return chain.Transfer{Payment: chain.Payment{From: from, To: to, Nonce: nonce}, SenderKey: getTestKey(senderKey)}
}

func addReceiverKey(transfer chain.Transfer, key int) chain.Transfer {
	transfer.PublicKey = getTestKey(key)
	return transfer
}

// acceptTransfers builds a block, and applies its decoded encoding.
func acceptTransfers(t testing.TB, s *State, transfers ...chain.Transfer) chain.ExecutedBlock {
	built, _ := s.Build(nil, chain.Header{}, nil, transfers)
	block, err := chain.DecodeBlock(built.Bytes())
	require.NoError(t, err)
	executed, err := s.Apply(block)
	require.NoError(t, err)
	return executed
}

func passBlocks(t testing.TB, s *State, count int) {
	for range count {
		acceptTransfers(t, s)
	}
}

// requireHoldable requires that Build takes transfer exactly if isValid, and that Execute otherwise refuses a block with it.
func requireHoldable(t *testing.T, s *State, parent *Result, transfer chain.Transfer, isValid bool) {
	t.Helper()
	block, _ := s.Build(parent, chain.Header{}, nil, []chain.Transfer{transfer})
	require.Equal(t, isValid, len(block.Transfers) == 1, "block %d holds %+v", block.Height, transfer)
	require.Equal(t, isValid, s.GetTransferState(parent, &transfer) != ledger.NonceBarred)
	if !isValid {
		_, err := s.Execute(parent, chain.NewBlock(block.Header, nil, []chain.Transfer{transfer}))
		require.Regexp(t, "is not in force|but there are|is not the opening key", err, "block %d with %+v", block.Height, transfer)
	}
}

func TestExactlyOneKeyIsInForceAtEachHeight(t *testing.T) {
	for _, commits := range []bool{true, false} {
		s := newAccountState(t, 0)
		requireHoldable(t, s, nil, addReceiverKey(buildPayment(0, firstOpened, 9, 0), 1), false)
		_, parent := s.Build(nil, chain.Header{}, nil, []chain.Transfer{buildOpening(0, 1, 1), addReceiverKey(buildPayment(0, firstOpened, 1, 0), 1), buildReplacement(1, 0, 0, 2)})
		require.Len(t, parent.Transfers, 2, "the block that opens an account cannot pay it again")
		for range 2 * testDepth {
			if commits {
				s.Commit(parent)
			}
			hasBegun := parent.Height+1 >= 1+testDepth
			requireHoldable(t, s, parent, addReceiverKey(buildPayment(0, firstOpened, 9, 0), 1), true)
			requireHoldable(t, s, parent, buildPayment(firstOpened, 0, 200, 1), hasBegun)
			requireHoldable(t, s, parent, buildPayment(1, 0, 9, 0), !hasBegun)
			requireHoldable(t, s, parent, buildPayment(1, 0, 9, 2), hasBegun)
			for _, foreign := range []chain.Transfer{buildPayment(firstOpened, 0, 0, 0), buildPayment(firstOpened, 0, 0, 2), buildPayment(2, 0, 0, 2), buildPayment(firstOpened+1, 0, math.MaxUint64, 1)} {
				requireHoldable(t, s, parent, foreign, false)
			}
			_, parent = s.Build(parent, chain.Header{}, nil, nil)
		}
	}
}

// Two branches give one index to the keys 1 and 2. On the second, the owner then replaces key 2 by key 1.
func TestTransferPaysOnlyTheAccountThatWasOpenedWithItsKey(t *testing.T) {
	s := newAccountState(t, 0)
	requireOpeningKey := func(parent *Result, openingKey int) {
		for key := range 3 {
			requireHoldable(t, s, parent, addReceiverKey(buildPayment(0, firstOpened, 9, 0), key), key == openingKey || key == 0)
			requireHoldable(t, s, parent, addReceiverKey(buildPayment(0, 1, 9, 0), key), key == 0)
		}
	}
	for key := 1; key <= 2; key++ {
		_, branch := s.Build(nil, chain.Header{}, nil, []chain.Transfer{buildOpening(0, 0, key)})
		requireOpeningKey(branch, key)
	}
	acceptTransfers(t, s, buildOpening(0, 0, 2))
	passBlocks(t, s, testDepth)
	require.Equal(t, []chain.Outcome{chain.Accepted}, acceptTransfers(t, s, buildReplacement(firstOpened, 0, 2, 1)).Outcomes)
	passBlocks(t, s, testDepth)
	requireOpeningKey(nil, 2)
	requireHoldable(t, s, nil, buildPayment(firstOpened, firstOpened, 1, 1), true)
}

// Blocks of release 4 have both, so no later release may execute them otherwise.
func TestKeyOpensSeveralAccountsThatABareIndexPays(t *testing.T) {
	s := newAccountState(t, 0)
	require.Equal(t, []chain.Outcome{chain.Accepted, chain.Accepted}, acceptTransfers(t, s, buildOpening(1, 0, 1), buildOpening(2, 0, 1)).Outcomes)
	require.Equal(t, []chain.Outcome{chain.Accepted}, acceptTransfers(t, s, buildPayment(0, firstOpened+1, 0, 0)).Outcomes)
}

func TestRejectedAccountChangeUsesOnlyItsNonce(t *testing.T) {
	s := newAccountState(t, 2)
	block := acceptTransfers(t, s, buildOpening(0, 101, 1), buildOpening(1, 60, 2), buildOpening(2, 41, 3), buildOpening(3, 40, 4), buildOpening(4, 0, 5),
		buildReplacement(1, 0, 0, 6), buildReplacement(1, 1, 0, 7), buildReplacement(1, 2, 0, 6))
	require.Equal(t, []chain.Outcome{
		chain.InsufficientFunds, chain.Accepted, chain.InsufficientFunds, chain.Accepted, chain.AccountLimit, chain.Accepted, chain.KeyPending, chain.KeyReused,
	}, block.Outcomes)
	require.Equal(t, []uint64{6, 60, 40, 5, 3}, []uint64{uint64(s.Ledger.CountAccounts()), s.Ledger.GetBalance(4), s.Ledger.GetBalance(5), s.Ledger.GetNextNonce(0), s.Ledger.GetNextNonce(1)})
	for index := range block.Transfers {
		use, isFound := s.Keys.FindNonceUse(block.Transfers[index].NonceKey())
		if require.Equal(t, block.Outcomes[index] == chain.Accepted, isFound); isFound {
			require.Equal(t, block.GetNonceUse(index), use)
		}
	}
	passBlocks(t, s, testDepth)
	require.Equal(t, []chain.Outcome{chain.KeyReused}, acceptTransfers(t, s, buildReplacement(4, 0, 2, 2)).Outcomes)
}

func TestAccountHasALimitOfReplacements(t *testing.T) {
	s := newAccountState(t, 0)
	for number := range keytable.MaxAccountReplacements {
		require.Equal(t, []chain.Outcome{chain.Accepted}, acceptTransfers(t, s, buildReplacement(0, uint64(number), number, number+1)).Outcomes)
		passBlocks(t, s, testDepth-1)
	}
	last := buildReplacement(0, keytable.MaxAccountReplacements, keytable.MaxAccountReplacements, 1<<20)
	require.Equal(t, []chain.Outcome{chain.KeyLimit, chain.Accepted}, acceptTransfers(t, s, last, buildReplacement(1, 0, 0, 1)).Outcomes)
}

func TestBlockWithAnotherIndexOrKeyIsInvalid(t *testing.T) {
	s := newAccountState(t, 0)
	block, _ := s.Build(nil, chain.Header{}, nil, []chain.Transfer{buildOpening(0, 1, 1)})
	moved, rekeyed := block.Transfers[0], block.Transfers[0]
	moved.OpenedAccount, rekeyed.PublicKey = firstOpened+1, getTestKey(2)
	_, err := s.Execute(nil, chain.NewBlock(block.Header, nil, []chain.Transfer{moved}))
	require.ErrorContains(t, err, "claims to open account 5, expected 4")
	_, err = s.Execute(nil, chain.NewBlock(block.Header, nil, []chain.Transfer{rekeyed}))
	require.ErrorAs(t, err, new(*MismatchError), "the digest covers the key")
}

func TestRuleVersionChargesForAccountChanges(t *testing.T) {
	s, table := newAccountState(t, 0), ledger.DefaultRuleTable()
	rules := table[chain.Rules2]
	rules.Pay = func(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
		if accounts.GetBalance(payment.From) <= payment.Amount {
			return chain.InsufficientFunds
		}
		accounts.MoveFunds(payment.From, payment.To, payment.Amount)
		accounts.MoveFunds(payment.From, 3, 1)
		return chain.Accepted
	}
	table[chain.Rules2] = rules
	s.SetRuleTable(table)
	block := acceptTransfers(t, s, buildOpening(0, 100, 1), buildOpening(1, 98, 2), buildReplacement(0, 2, 0, 3), buildReplacement(1, 0, 0, 4))
	require.Equal(t, []chain.Outcome{chain.InsufficientFunds, chain.Accepted, chain.Accepted, chain.InsufficientFunds}, block.Outcomes)
	require.Equal(t, []uint64{0, 2, 98}, []uint64{s.Ledger.GetBalance(0), s.Ledger.GetBalance(3), s.Ledger.GetBalance(firstOpened)})
	require.Equal(t, 1, s.GetKeys(nil).CountKeys(1))
}

// The openings cross the bounds of pages and of a segment, while earlier snapshots are still being read.
func TestSnapshotsFollowTheOpenedAccounts(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 2)), newAccountState(t, 0)
	restored, frozen := s.Clone(), map[*State][]byte{}
	for height, nonce := 1, uint64(0); height <= 12; height++ {
		var transfers []chain.Transfer
		for range []int{1, 300, 4000}[height%3] {
			account := 1 + random.Uint32N(uint32(s.Ledger.CountAccounts()-1))
			key := s.Keys.AppendKeys(nil, account, 1)[0].PublicKey
			change := chain.Transfer{Payment: chain.Payment{From: account, To: account, Nonce: 1<<20 + random.Uint64N(9), PublicKey: getTestKey(random.IntN(3))}, SenderKey: key}
			transfers, nonce = append(transfers, buildOpening(nonce, 0, 10+int(nonce)), change), nonce+1
		}
		_, _ = s.Build(nil, chain.Header{}, nil, transfers[len(transfers)/2:]) // A rival leaves no trace.
		_, err := restored.Apply(acceptTransfers(t, s, transfers...).Block)
		require.NoError(t, err)
		encoded := restored.Encode()
		summary, err := ReadSummary(s.genesis, bytes.NewReader(encoded))
		require.NoError(t, err)
		require.Equal(t, s.ComputeCommitments(), summary.Commitments)
		restored, err = DecodeState(s.genesis, encoded)
		require.NoError(t, err)
		frozen[s.Freeze()] = encoded
	}
	require.Greater(t, s.Ledger.CountAccounts(), 1<<14)
	for state, expected := range frozen {
		require.True(t, bytes.Equal(expected, state.Encode()) && bytes.Equal(expected, state.Clone().Encode()), "the state at height %d", state.Height)
	}
	damaged := s.Encode()
	damaged[1+4+binary.BigEndian.Uint32(damaged[1:])+50] ^= 1
	_, err := DecodeState(s.genesis, damaged)
	require.ErrorContains(t, err, "invalid key table")
}

func TestFirstBlockOfFormat1MayChangeAccounts(t *testing.T) {
	s := newAccountState(t, 0)
	s.SetBuildFormat(chain.Format0)
	require.Empty(t, acceptTransfers(t, s, buildOpening(0, 1, 1), buildReplacement(1, 0, 0, 2)).Transfers)
	s, err := DecodeState(s.genesis, s.Encode())
	require.NoError(t, err)
	require.Equal(t, []chain.Outcome{chain.Accepted, chain.Accepted}, acceptTransfers(t, s, buildOpening(0, 1, 1), buildReplacement(1, 0, 0, 2)).Outcomes)
}

// BenchmarkOpenedAccounts decodes and applies full blocks, on a chain that has reached its limit of accounts.
func BenchmarkOpenedAccounts(b *testing.B) {
	const blockSize = chain.DefaultBlockTransfers
	s, random := newAccountState(b, 0), rand.New(rand.NewPCG(1, 2))
	applyBlock := func(buildTransfer func() chain.Transfer) (elapsed time.Duration) {
		transfers := make([]chain.Transfer, blockSize)
		for index := range transfers {
			transfers[index] = buildTransfer()
		}
		built, _ := s.Build(nil, chain.Header{}, nil, transfers)
		encoded := built.Bytes()
		runtime.GC() // A validator has not seen the keys before.
		runtime.GC()
		startedAt := time.Now()
		block, _ := chain.DecodeBlock(encoded)
		_, err := s.Apply(block)
		require.NoError(b, err)
		return time.Since(startedAt)
	}
	var openingTime, transferTime time.Duration
	for nonce := 0; nonce < chain.MaxOpenedAccounts; {
		openingTime += applyBlock(func() chain.Transfer { nonce++; return buildOpening(uint64(nonce-1), 0, nonce) })
	}
	passBlocks(b, s, testDepth)
	for b.Loop() {
		transferTime += applyBlock(func() chain.Transfer {
			sender := firstOpened + random.Uint32N(chain.MaxOpenedAccounts)
			receiver := firstOpened + (sender-firstOpened+1+random.Uint32N(chain.MaxOpenedAccounts-1))%chain.MaxOpenedAccounts
			return addReceiverKey(buildPayment(sender, receiver, s.Ledger.GetNextNonce(sender), int(sender)-firstOpened+1), int(receiver)-firstOpened+1)
		})
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(s.Keys.GetSummary().OpenedCount), "bytes/account")
	b.ReportMetric(float64(openingTime)/chain.MaxOpenedAccounts, "ns/opening")
	b.ReportMetric(float64(transferTime)/float64(b.N*blockSize), "ns/transfer")
}

func TestBlockOfTheLargestTransactionsFitsItsLimit(t *testing.T) {
	s := newAccountState(t, 0)
	s.genesis.Parameters.BlockTransfers = chain.MaxBlockTransfers
	acceptTransfers(t, s, buildReplacement(0, 0, 0, 1))
	passBlocks(t, s, testDepth)
	batches := make([]chain.Batch, chain.MaxBlockTransfers/8)
	for index := range chain.MaxBlockTransfers {
		batch, opening := &batches[index/8], buildOpening(uint64(1+index), 0, 2)
		opening.SenderKey = getTestKey(1)
		batch.Transfers, batch.Verdicts = append(batch.Transfers, opening), make([]chain.Verdict, 3)
	}
	block, _, _ := s.BuildFromBatches(nil, chain.Header{}, nil, batches, nil)
	require.Len(t, block.Transfers, chain.MaxBlockTransfers)
	require.LessOrEqual(t, len(block.Bytes()), chain.MaxBlockSize)
}
