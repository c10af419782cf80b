package engine

import (
	"testing"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
)

// A rival of a locked child can never be preferred, so the tip would stay, and every change of the
// pool would yield one more block for all validators to relay, verify and store.
func TestNoProposalWhileTheLockedChildIsMissing(t *testing.T) {
	s := newScript(t)
	for nonce, endAt := uint64(0), s.now+2*proposer.IdleInterval+proposer.GetBackupDelay(4); s.now < endAt; nonce++ {
		s.answerRound("p1 p2: prefer=A vote=0:A lock=0:A highest=0:A")
		s.engine.forwarder.PoolTransfers(message.KindPool, []chain.Transfer{{Payment: chain.Payment{Nonce: nonce}}})
		for _, node := range s.engine.chain.ListUndecided() {
			s.engine.ConfirmVerified(s.now, node.ID, true)
		}
	}
	if count := s.engine.step.Counters.ProposedBlocks; count != 0 {
		t.Errorf("the engine proposed %d rivals of a locked block, expected 0", count)
	}
}
