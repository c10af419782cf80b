package mempool

import (
	"slices"
	"testing"

	"rowena.example/snownet/internal/chain"
)

func buildTransfer(nonce, amount uint64) chain.Transfer {
	return chain.Transfer{Payment: chain.Payment{Nonce: nonce, Amount: amount}}
}

func TestPoolKeepsTheFirstOfEachNonceUntilSettled(t *testing.T) {
	var pool Pool
	for _, transfer := range []chain.Transfer{buildTransfer(0, 1), buildTransfer(1, 1), buildTransfer(1, 2), buildTransfer(2, 1), buildTransfer(3, 1)} {
		pool.Add(0, &transfer)
	}
	pool.Sweep(0, func(key chain.NonceKey) bool { return key.Nonce == 0 })
	selected := pool.Select(2, func(key chain.NonceKey) bool { return key.Nonce == 2 })
	if expected := []chain.Transfer{buildTransfer(1, 1), buildTransfer(3, 1)}; !slices.Equal(selected, expected) || pool.Len() != 3 {
		t.Errorf("selected %v of %d, expected %v of 3", selected, pool.Len(), expected)
	}
	if pool.Sweep(PoolLifetime+1, func(chain.NonceKey) bool { return false }); pool.Len() != 0 {
		t.Errorf("%d transfers outlived the pool's lifetime", pool.Len())
	}
}

func TestPendingRefusesPastItsCapAndFreesRivalsTogether(t *testing.T) {
	var pending Pending
	for i := range uint64(MaxPending) {
		if !pending.Add(0, buildTransfer(i/2, i)) {
			t.Fatalf("transfer %d was refused", i)
		}
	}
	if pending.Add(0, buildTransfer(MaxPending, 0)) {
		t.Error("a full set took another transfer")
	}
	if removed := pending.Remove(chain.NonceKey{}); len(removed) != 2 || pending.Contains(buildTransfer(0, 1).Payment) {
		t.Errorf("removed %d rivals, expected both", len(removed))
	}
	if entries := slices.Collect(pending.All()); len(entries) != MaxPending-2 || entries[0].Amount != 2 || !pending.Add(0, buildTransfer(MaxPending, 0)) {
		t.Errorf("%d entries remain, expected %d in order, and room for more", len(entries), MaxPending-2)
	}
}
