package ledger

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

func buildLedger(balances ...uint64) *Ledger {
	accounts := make(chain.Accounts, len(balances)*chain.AccountSize)
	for index, balance := range balances {
		accounts.SetAccount(uint32(index), [32]byte{}, balance)
	}
	return New(accounts)
}

func buildTransfer(from, to uint32, amount, nonce uint64) chain.Transfer {
	return chain.Transfer{Payment: chain.Payment{From: from, To: to, Amount: amount, Nonce: nonce}}
}

func decodeLedger(data []byte, accountCount int) (*Ledger, error) {
	reader := wire.NewReader(data)
	ledger := Read(&reader, accountCount)
	return ledger, reader.Finish()
}

// modelAccount keeps every used nonce, and derives the gaps from them when it needs them.
type modelAccount struct {
	balance      uint64
	usedNonces   map[uint64]bool
	expiredBelow uint64
}

// listGapEnds returns the used nonce that follows each gap, in rising order.
func (a *modelAccount) listGapEnds() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.usedNonces)), func(nonce uint64) bool {
		return nonce <= a.expiredBelow || a.usedNonces[nonce-1]
	})
}

func (a *modelAccount) getNonceState(nonce uint64) NonceState {
	switch {
	case nonce < a.expiredBelow:
		return NonceExpired
	case a.usedNonces[nonce]:
		return NonceUsed
	}
	return NonceUnused
}

func (a *modelAccount) getNextNonce() (nextNonce uint64) {
	for nonce := range a.usedNonces {
		nextNonce = max(nextNonce, nonce, nonce+1)
	}
	return nextNonce
}

type model struct {
	accounts                     []*modelAccount
	maxAccountGaps, maxTotalGaps int
	format                       chain.FormatVersion
	version                      chain.RuleVersion
}

// mustWait tries a nonce under version 2, and reports whether that opens a gap over a cap.
func (m *model) mustWait(sender *modelAccount, nonce uint64) bool {
	borrowedCount, gapCount := 0, len(sender.listGapEnds())
	for _, account := range m.accounts {
		borrowedCount += max(0, len(account.listGapEnds())-GuaranteedGaps)
	}
	sender.usedNonces[nonce] = true
	defer delete(sender.usedNonces, nonce)
	accountCap := m.maxAccountGaps
	for lentCount := m.maxTotalGaps; lentCount <= borrowedCount && accountCap > 0; lentCount += m.maxTotalGaps / 8 {
		if accountCap /= 2; m.format == chain.Format0 || m.maxTotalGaps < 8 {
			accountCap = 0
		}
	}
	return len(sender.listGapEnds()) > max(gapCount, GuaranteedGaps) && gapCount >= accountCap
}

func (m *model) applyPayment(payment chain.Payment) chain.Outcome {
	sender := m.accounts[payment.From]
	if state := sender.getNonceState(payment.Nonce); state != NonceUnused {
		return map[NonceState]chain.Outcome{NonceUsed: chain.NonceUsed, NonceExpired: chain.NonceExpired}[state]
	}
	if m.version == chain.Rules2 && m.mustWait(sender, payment.Nonce) {
		return chain.NonceWaiting
	}
	sender.usedNonces[payment.Nonce] = true
	largest, totalGapCount := m.accounts[0], 0
	for _, account := range m.accounts {
		totalGapCount += len(account.listGapEnds())
		if len(account.listGapEnds()) >= len(largest.listGapEnds()) {
			largest = account
		}
	}
	if gapEnds := largest.listGapEnds(); m.version == chain.Rules1 && (len(gapEnds) > m.maxAccountGaps || totalGapCount > m.maxTotalGaps) {
		largest.expiredBelow = gapEnds[0]
	}
	if sender.balance < payment.Amount {
		return chain.InsufficientFunds
	}
	sender.balance -= payment.Amount
	m.accounts[payment.To].balance += payment.Amount
	return chain.Accepted
}

// modelNonceSpan is how many nonces at each end of the 64-bit range the model test uses.
const modelNonceSpan = 24

func (m *model) checkLedger(t *rapid.T, ledger *Ledger) {
	for index, expected := range m.accounts {
		account := uint32(index)
		if ledger.GetBalance(account) != expected.balance || ledger.GetNextNonce(account) != expected.getNextNonce() {
			t.Fatalf("account %d is %+v, expected %+v", account, ledger.accounts[index], expected)
		}
		for offset := range uint64(2 * modelNonceSpan) {
			key := chain.NonceKey{Account: account, Nonce: offset - modelNonceSpan}
			if actual := ledger.GetNonceState(key); actual != expected.getNonceState(key.Nonce) {
				t.Fatalf("%+v has state %d, expected %d", key, actual, expected.getNonceState(key.Nonce))
			}
		}
	}
}

// Between blocks the ledger is replaced by its clone or its decoded copy, and what was replaced
// must not change afterwards. The caps are lowered so that gaps expire under version 1, and
// transfers wait under version 2.
func TestLedgerMatchesModel(t *testing.T) {
	balances := []uint64{0, 50, 100, math.MaxUint64 - 150}
	generateTransfer := rapid.Custom(func(t *rapid.T) chain.Transfer {
		accounts := rapid.Uint32Max(uint32(len(balances) - 1))
		values := rapid.OneOf(rapid.Uint64Max(modelNonceSpan), rapid.Uint64Min(math.MaxUint64-modelNonceSpan), rapid.Uint64())
		return buildTransfer(accounts.Draw(t, "from"), accounts.Draw(t, "to"), values.Draw(t, "amount"), values.Draw(t, "nonce"))
	})
	rapid.Check(t, func(t *rapid.T) {
		expected := model{maxAccountGaps: rapid.IntRange(1, 30).Draw(t, "maxAccountGaps"), maxTotalGaps: rapid.IntRange(1, 30).Draw(t, "maxTotalGaps")}
		expected.format = rapid.SampledFrom([]chain.FormatVersion{chain.Format0, chain.Format1}).Draw(t, "format")
		for _, balance := range balances {
			expected.accounts = append(expected.accounts, &modelAccount{balance: balance, usedNonces: map[uint64]bool{}})
		}
		ledger, replaced := buildLedger(balances...), map[*Ledger][]byte{}
		rules1BlockCount := rapid.IntRange(0, 10).Draw(t, "rules1BlockCount")
		for blockIndex, block := range rapid.SliceOfN(rapid.SliceOfN(generateTransfer, 10, 40), 1, 10).Draw(t, "blocks") {
			if expected.version = chain.Rules1; blockIndex >= rules1BlockCount {
				expected.version = chain.Rules2
			}
			rules := DefaultRuleTable()[expected.version]
			rules.MaxAccountGaps, rules.MaxSharedGaps = expected.maxAccountGaps, expected.maxTotalGaps
			overlay := ledger.NewOverlay(nil, rules.ForFormat(expected.format), len(block))
			outcomes := overlay.ApplyAll(block)
			ledger.Commit(overlay)
			for index, transfer := range block {
				if outcome := expected.applyPayment(transfer.Payment); outcomes[index] != outcome {
					t.Fatalf("%+v has outcome %d, expected %d", transfer.Payment, outcomes[index], outcome)
				}
			}
			encoded, clone := ledger.AppendEncoded(nil), ledger.Clone()
			decoded, err := decodeLedger(encoded, len(balances))
			if err != nil {
				t.Fatal(err)
			}
			copies := []*Ledger{ledger, clone, decoded}
			for _, candidate := range copies {
				expected.checkLedger(t, candidate)
				replaced[candidate] = encoded
			}
			ledger = copies[rapid.IntRange(0, len(copies)-1).Draw(t, "copy")]
			delete(replaced, ledger)
		}
		for candidate, encoded := range replaced {
			if actual := candidate.AppendEncoded(nil); !bytes.Equal(actual, encoded) {
				t.Fatalf("an unused copy changed from %x to %x", encoded, actual)
			}
		}
	})
}

func TestOutcomes(t *testing.T) {
	ledger := buildLedger(10, 0)
	for _, step := range []struct {
		name     string
		transfer chain.Transfer
		expected chain.Outcome
	}{
		{"nonces may be skipped", buildTransfer(0, 1, 4, 5), chain.Accepted},
		{"a repeat moves no money", buildTransfer(0, 1, 4, 5), chain.NonceUsed},
		{"an overdraft is rejected", buildTransfer(0, 1, 7, 2), chain.InsufficientFunds},
		{"the overdraft used its nonce", buildTransfer(0, 1, 1, 2), chain.NonceUsed},
		{"a transfer to oneself needs the funds", buildTransfer(0, 0, 7, 0), chain.InsufficientFunds},
		{"a transfer to oneself is valid", buildTransfer(0, 0, 6, 1), chain.Accepted},
		{"the nonce below the largest", buildTransfer(0, 1, 0, maxNonce-1), chain.Accepted},
		{"the largest nonce", buildTransfer(0, 1, 0, maxNonce), chain.Accepted},
		{"the largest nonce is single-use", buildTransfer(0, 1, 0, maxNonce), chain.NonceUsed},
		{"lower nonces stay usable", buildTransfer(0, 1, 6, 6), chain.Accepted},
	} {
		if outcomes, _ := ledger.Apply([]chain.Transfer{step.transfer}); outcomes[0] != step.expected {
			t.Errorf("%s: the outcome is %d, expected %d", step.name, outcomes[0], step.expected)
		}
	}
	if expected := []account{{0, maxNonce}, {10, 0}}; !slices.Equal(ledger.accounts, expected) {
		t.Errorf("the accounts are %v, expected %v", ledger.accounts, expected)
	}
}

func TestEffectsCoverOutcomeAndBothBalances(t *testing.T) {
	_, effects := buildLedger(0x105, 0x200).Apply([]chain.Transfer{buildTransfer(0, 1, 3, 0)})
	if expected := chain.ComputeHash([]byte{byte(chain.Accepted), 7: 1, 2, 15: 2, 3}); effects != expected {
		t.Errorf("the effects hash is %s, expected %s", effects, expected)
	}
}

func TestLowestGapExpiresPastTheAccountCap(t *testing.T) {
	ledger := buildLedger(0)
	for gap := range uint64(rules1AccountGaps) {
		ledger.useNonces(chain.NonceKey{Nonce: 2*gap + 1})
	}
	if state := ledger.GetNonceState(chain.NonceKey{}); state != NonceUnused {
		t.Fatalf("at the cap, nonce 0 has state %d, expected NonceUnused", state)
	}
	outcomes := ledger.NewOverlay(nil, DefaultRuleTable()[chain.Rules1], 0).ApplyAll([]chain.Transfer{buildTransfer(0, 0, 0, 2*rules1AccountGaps+1), buildTransfer(0, 0, 0, 0), buildTransfer(0, 0, 0, 2)})
	if expected := []chain.Outcome{chain.Accepted, chain.NonceExpired, chain.Accepted}; !slices.Equal(outcomes, expected) {
		t.Errorf("the outcomes are %v, expected %v", outcomes, expected)
	}
}

// A stored network may have more gaps than version 2 would lend.
func TestOverdrawnLedgerOfVersion1LoadsWholeAndKeepsEveryGuarantee(t *testing.T) {
	stored := buildLedger(0, 0, 0)
	for gap := range uint64(MaxBorrowedGaps + 100) {
		stored.useNonces(chain.NonceKey{Nonce: 2*gap + 1})
	}
	stored.ranges.expireLowestGap(0)
	ledger, err := decodeLedger(stored.AppendEncoded(nil), 3)
	if err != nil || ledger.ComputeFormat0Commitment() != stored.ComputeFormat0Commitment() {
		t.Fatalf("the decoded ledger differs (%v)", err)
	}
	transfers := []chain.Transfer{buildTransfer(0, 0, 0, 0), buildTransfer(0, 0, 0, 2), buildTransfer(0, 0, 0, maxNonce)}
	expected := []chain.Outcome{chain.NonceExpired, chain.Accepted, chain.NonceWaiting}
	for gap := range uint64(GuaranteedGaps) {
		transfers, expected = append(transfers, buildTransfer(1, 0, 0, 2*gap+1)), append(expected, chain.Accepted)
	}
	if outcomes, _ := ledger.Apply(append(transfers, buildTransfer(1, 0, 0, 99))); !slices.Equal(outcomes, append(expected, chain.NonceWaiting)) {
		t.Errorf("the outcomes are %v, expected %v and a waiting one", outcomes, expected)
	}
}

// useNonces commits unused nonces without any cap on gaps.
func (l *Ledger) useNonces(keys ...chain.NonceKey) {
	overlay := l.NewOverlay(nil, Rules{Pay: payAmount, MaxAccountGaps: math.MaxInt, MaxSharedGaps: math.MaxInt}, len(keys))
	for _, key := range keys {
		overlay.Apply(chain.Payment{From: key.Account, To: key.Account, Nonce: key.Nonce})
	}
	l.Commit(overlay)
}
