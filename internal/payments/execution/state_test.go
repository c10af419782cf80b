package execution

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"rowena.example/snownet/internal/chain"
)

func newTestState(t testing.TB, validators ...chain.Validator) *State {
	if len(validators) == 0 {
		validators = []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}}
	}
	accounts := make(chain.Accounts, 4*chain.AccountSize)
	accounts.SetAccount(0, [32]byte{}, 100)
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, validators)
	if err != nil {
		t.Fatal(err)
	}
	return NewState(genesis, accounts)
}

func buildHeader(s *State) chain.Header {
	return chain.Header{Height: s.Height + 1, Epoch: s.Epoch, Parent: s.BlockID, Digest: s.GetExpectedDigest(s.Height + 1)}
}

func TestSnapshotAndTailEqualReplayFromGenesis(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	replayed, restored := newTestState(t), newTestState(t)
	for height := range uint64(100) {
		payment := chain.Payment{From: random.Uint32N(4), To: random.Uint32N(4), Amount: random.Uint64N(50), Nonce: random.Uint64N(40)}
		join := chain.RosterChange{Kind: chain.Join, RequestHeight: height, Validator: chain.Validator{ID: chain.ValidatorID(height + 2), Name: "n1", Site: "site0"}}
		block := chain.NewBlock(buildHeader(replayed), []chain.RosterChange{join}, []chain.Transfer{{Payment: payment}})
		var err error
		if restored, err = DecodeState(restored.genesis, restored.Encode()); err != nil {
			t.Fatal(err)
		}
		for _, state := range []*State{replayed, restored} {
			if _, err := state.Apply(block); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !bytes.Equal(replayed.Encode(), restored.Encode()) {
		t.Error("the two states differ")
	}
}

func TestInvalidBlockLeavesTheStateUnchanged(t *testing.T) {
	state := newTestState(t)
	before := state.Encode()
	for expected, damage := range map[string]func(*chain.Header, *chain.Payment){
		"execution digest": func(header *chain.Header, _ *chain.Payment) { header.Digest[0]++ },
		"does not extend":  func(header *chain.Header, _ *chain.Payment) { header.Parent[0]++ },
		"0 survivors":      func(header *chain.Header, _ *chain.Payment) { header.Epoch++ },
		"names account 4":  func(_ *chain.Header, payment *chain.Payment) { payment.To = 4 },
	} {
		header, payment := buildHeader(state), chain.Payment{To: 1, Amount: 1}
		damage(&header, &payment)
		_, err := state.Apply(chain.NewBlock(header, nil, []chain.Transfer{{Payment: payment}}))
		if err == nil || !strings.Contains(err.Error(), expected) || !bytes.Equal(state.Encode(), before) {
			t.Errorf("got error %v, expected one with %q and no change", err, expected)
		}
	}
}

func FuzzDecodeState(f *testing.F) {
	state := newTestState(f)
	f.Add(state.Encode())
	_, result := state.Build(nil, chain.Header{}, []chain.RosterChange{{Kind: chain.Announce, Validator: state.genesis.Validators[0], Rules: nextRules}}, nil)
	state.Commit(result)
	f.Add(state.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeState(state.genesis, data)
		if err != nil {
			return
		}
		if _, err := DecodeState(state.genesis, decoded.Encode()); err != nil {
			t.Errorf("a decoded state does not decode again: %v", err)
		}
	})
}
