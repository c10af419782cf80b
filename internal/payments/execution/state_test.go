package execution

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
	return chain.Header{Rules: chain.Rules1, Height: s.Height + 1, Epoch: s.Epoch, Parent: s.BlockID, Digest: s.GetExpectedDigest(s.Height + 1)}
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

// Stored chains depend on these hashes. If this test fails, add a rule version instead of editing it.
func TestReleasedVersionsKeepTheirHashes(t *testing.T) {
	accounts := make(chain.Accounts, 4*chain.AccountSize)
	accounts.SetAccount(0, [32]byte{}, 100)
	validator := chain.Validator{ID: 1, Name: "n0", Site: "site0"}
	state := NewState(&chain.Genesis{Hash: chain.Hash{1}, Parameters: chain.Parameters{BlockTransfers: chain.DefaultBlockTransfers, Depth: 4, SnapshotInterval: 16}, AccountCount: 4, Validators: []chain.Validator{validator}}, accounts)
	state.SetBuildFormat(chain.Format0)
	transfers := []chain.Transfer{buildTransfer(0, 7, 3), buildTransfer(0, 94, 0), buildTransfer(0, 1, 9)}
	_, err := state.Apply(chain.NewBlock(buildHeader(state), nil, transfers[:2]))
	require.NoError(t, err)
	require.Equal(t, "cb7a30f18dc6cf3bfbcacfba1c741a79718157e4ea622bf4e8b2640b1bc0d66d", state.ComputeCommitment(chain.Rules1).String())

	block, result := state.Build(nil, chain.Header{}, []chain.RosterChange{{Kind: chain.Announce, Validator: validator, Rules: nextRules}}, transfers)
	state.Commit(result)
	require.Equal(t, "deee92095467752041fe6c6d54a911f13ebe532ed816534ad9d266c104f57184", block.ID.String())
	require.Equal(t, "f2d3767957f98160d037f0b0afad340c0b6a8151ea8fc2844098c93f6d33e2ee", state.ComputeCommitment(chain.Rules2).String())
}
