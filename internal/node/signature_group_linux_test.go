package node

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/payments/verdict"
)

// startGroupWorker joins a group of two, and returns a function that runs a block through the node's worker.
func startGroupWorker(t *testing.T, directory string, checker *signature.Verifier, hasRivals bool) (*signatureGroup, func([]chain.Transfer) verdict.Result) {
	n := &Node{genesis: new(chain.Genesis), config: nodeconfig.Config{GenesisDirectory: directory}}
	group, results := n.newSignatureGroup(), make(chan verdict.Result, 2)
	require.NoError(t, group.updateSlot(t.Context(), 2))
	w := &verifier{
		queue: newWorkQueue[*verdict.Job](), checker: blockChecker{verifier: checker, cachesTransfers: hasRivals}, member: &n.groupMember,
		published: new(publishedHead), metrics: newMetricSet(n.GetStatus), confirmJob: func(job *verdict.Job) { results <- job.Result },
	}
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	worker.Go(func() { _ = w.run(ctx) }) // It returns no error.
	t.Cleanup(func() {
		cancel()
		worker.Wait()
		group.leaveSlot()
	})
	return group, func(transfers []chain.Transfer) verdict.Result {
		block := chain.NewBlock(chain.Header{Height: 1, Rules: chain.Rules2}, nil, transfers)
		w.queue.push(&verdict.Job{Block: block, Transfers: transfers, MaxGroupSize: 2})
		return <-results
	}
}

func TestWorkersOfAGroupShareValidSignaturesAndFindAForgery(t *testing.T) {
	signed, checker := newSignedTransfers(50)
	directory, transfers := t.TempDir(), slices.Repeat(signed, 100)
	forged := slices.Clone(transfers)
	forged[len(forged)-1].Amount++
	_, verifyFirst := startGroupWorker(t, directory, checker, false)
	second, verifySecond := startGroupWorker(t, directory, checker, false)
	require.False(t, verifyFirst(forged).IsValid, "accepted a forgery")
	require.False(t, verifySecond(forged).IsValid, "accepted a forgery")
	require.Equal(t, verdict.Result{IsValid: true, VerifiedCount: len(transfers)}, verifyFirst(transfers))
	require.Equal(t, verdict.Result{IsValid: true, SharedCount: len(transfers)}, verifySecond(transfers))

	second.leaveSlot()
	_, verifySuccessor := startGroupWorker(t, directory, checker, false)
	require.Zero(t, verifySuccessor(transfers).SharedCount, "relies on an earlier check")
	require.Equal(t, len(signed), verifySuccessor(signed).VerifiedCount)
	require.Equal(t, len(signed), verifyFirst(signed).SharedCount)
}

func TestRivalBlocksShareChecksButNoneFromBeforeAJoin(t *testing.T) {
	seed := keys.Seed{1}
	accounts := seed.BuildAccounts(1, func(uint32) uint64 { return 1 })
	signer, checker, directory := keys.NewSigner(seed, chain.Hash{}), signature.NewVerifier(chain.Hash{}, accounts), t.TempDir()
	transfers := []chain.Transfer{signer.Sign(chain.Payment{Nonce: 1}), signer.Sign(chain.Payment{Nonce: 2})}
	_, verifyFirst := startGroupWorker(t, directory, checker, true)
	second, verifySecond := startGroupWorker(t, directory, checker, true)
	require.True(t, verifyFirst(transfers[:1]).IsValid)
	require.Equal(t, verdict.Result{IsValid: true, VerifiedCount: 1, SharedCount: 1}, verifySecond(transfers))

	// With another key, only a remembered result can call the transfer valid.
	accounts.SetAccount(0, [32]byte{1, 2, 3}, 1)
	second.leaveSlot()
	startGroupWorker(t, directory, checker, true)
	require.False(t, verifyFirst(transfers[:1]).IsValid, "published an earlier check again")
}

func TestGroupIsThatOfThePublishedBuild(t *testing.T) {
	n := &Node{genesis: new(chain.Genesis)}
	require.Equal(t, n.getProfile().Build, n.newSignatureGroup().authority.Key.GetBuild(), "another build")
}
