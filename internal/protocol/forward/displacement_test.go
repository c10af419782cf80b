package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/mempool"
)

// offerLookahead offers 2,000 nonces of account that are near its run, and returns how many the holder admits.
func (h *holder) offerLookahead(account uint32) int {
	for offset := range uint64(2000) {
		h.receiveTransfer(newTransfer(account, nextNonceAtLimit+200+offset), overdueAge)
	}
	admittedCount := h.CountUnverified()
	runForwarder(h.Validator, h.Forwarder, 10*time.Millisecond)
	return admittedCount
}

// newProposerWithActiveRuns returns a proposer at which accounts 1 to accountCount are at their gap limit, and have an active run.
func newProposerWithActiveRuns(t *testing.T, accountCount uint32) *holder {
	h := newHolderAtGapLimit(t, 1)
	extensions := []chain.Transfer{*newTransfer(1, nextNonceAtLimit)}
	for account := uint32(2); account <= accountCount; account++ {
		fillAccountNonceWindow(t, h.Validator, account)
		extensions = append(extensions, *newTransfer(account, nextNonceAtLimit))
	}
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, extensions...))
	h.NoteChanges(new(h.Chain.TakeChanges()))
	return h
}

func TestDisplacementKeepsThePoolSizeAndEnds(t *testing.T) {
	const accountCount = 10
	h := newProposerWithActiveRuns(t, accountCount)
	for round := range 3 {
		for account := uint32(1); account <= accountCount; account++ {
			admittedCount := h.offerLookahead(account)
			require.Equal(t, round == 0, admittedCount > 0, "account %d in round %d", account, round)
			require.Empty(t, h.buildNextBlock().Transfers)
		}
		require.Equal(t, mempool.MaxPooled/2, h.CountPooled())
		h.Now += time.Second
	}
}

func TestTransferThatTheNextBlockMayHoldIsNotDisplaced(t *testing.T) {
	h := newProposerWithActiveRuns(t, 10)
	for account := uint32(1); account <= 9; account++ {
		h.offerLookahead(account)
	}
	require.Zero(t, h.offerLookahead(10), "no selection has tried the pooled transfers")
	require.Empty(t, h.buildNextBlock().Transfers)
	h.Now += time.Second
	h.receiveTransfer(newTransfer(10, nextNonceAtLimit+100), overdueAge)
	require.Equal(t, 1, h.CountUnverified())

	var closingTransfers []chain.Transfer
	for account := uint32(1); account <= 9; account++ {
		closingTransfers = append(closingTransfers, *newTransfer(account, 1))
	}
	h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}, closingTransfers...))
	require.Equal(t, 1, h.offerLookahead(10), "closed gaps have made the pooled transfers usable")
}

func TestAcknowledgedWaitingTransferIsSentAgainOnceItIsUsable(t *testing.T) {
	h := newHolderAtGapLimit(t, 9)
	waiting := newTransfer(1, nextNonceAtLimit+1)
	require.NoError(t, h.Submit(waiting, 0))
	require.Contains(t, h.forwardAndAcknowledge(100*time.Millisecond), *waiting)
	h.attachNonces()
	h.forwardAndAcknowledge(3 * time.Second)
	h.attachNonces(nextNonceAtLimit)
	require.Contains(t, h.forwardAndAcknowledge(200*time.Millisecond), *waiting)
	require.Zero(t, h.TakeOmission())
}

func TestProposerIsAccusedOfOmittingAWaitingTransferOnlyAfterAResend(t *testing.T) {
	h := newHolderAtGapLimit(t, 3)
	incumbent := h.Peers.GetID(h.Peers.GetRoles().Proposers[0])
	attachIncumbentBlock := func(transfers ...chain.Transfer) {
		h.AttachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{Proposer: incumbent}, transfers...))
		h.NoteChanges(new(h.Chain.TakeChanges()))
	}
	waiting := newTransfer(1, nextNonceAtLimit+20)
	require.NoError(t, h.Submit(waiting, 0))
	require.Contains(t, h.forwardAndAcknowledge(50*time.Millisecond), *waiting)
	attachIncumbentBlock(*newTransfer(1, 1), *newTransfer(1, 3))
	attachIncumbentBlock()
	resent := h.forwardAndAcknowledge(50 * time.Millisecond)
	require.Zero(t, h.TakeOmission(), "the proposer may have displaced the transfer")
	require.Contains(t, resent, *waiting)

	attachIncumbentBlock()
	h.Step()
	require.Equal(t, incumbent, h.TakeOmission(), "the transfer was usable when it was sent again")
}
