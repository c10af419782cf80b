package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// advanceWithWrongChecks is advance while the nodes in faulty call every transfer invalid.
func (s *script) advanceWithWrongChecks(duration time.Duration, faulty ...*scriptedNode) {
	for end := s.now + duration; s.now < end; {
		s.advance(scriptTick)
		for _, peer := range faulty {
			for _, held := range peer.held {
				s.writeEvent(peer, StreamEvent{Index: held.index, Result: &Result{Status: StatusRefused, Reason: CodeBadSignature}})
			}
			peer.held = nil
		}
	}
}

func TestMinorityCannotFailAValidTransfer(t *testing.T) {
	for name, setFault := range map[string]func(peer *scriptedNode, isActive bool){
		"none":   func(*scriptedNode, bool) {},
		"late":   func(peer *scriptedNode, isActive bool) { peer.isCutOff = isActive },
		"paused": func(peer *scriptedNode, isActive bool) { peer.isPaused = isActive },
		"stalled": func(peer *scriptedNode, isActive bool) {
			peer.isCutOff, peer.reportedHealth = isActive, map[bool]string{true: HealthStalled, false: HealthServing}[isActive]
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 6, 0)
			for _, isActive := range []bool{true, false} {
				for _, correct := range s.peers[2:] {
					setFault(correct, isActive)
				}
				s.rate = 50
				s.advanceWithWrongChecks(2*time.Second, s.peers[:2]...)
			}
			s.rate = 0
			s.advanceWithWrongChecks(5*time.Second, s.peers[:2]...)
			for _, submitted := range s.records {
				require.NoError(t, submitted.answer.Err)
				require.Equal(t, StatusAccepted, submitted.answer.Status)
			}
		})
	}
}

func TestMajorityFailsAnInvalidTransfer(t *testing.T) {
	s := newScript(t, 6, 0)
	submitted := s.submit(nil)
	s.advanceWithWrongChecks(scriptBlockInterval, s.peers...)
	require.True(t, HasCode(submitted.answer.Err, CodeBadSignature))
	require.Equal(t, 4, submitted.answer.Attempts)
}

// The Pool's nodes may be few of the network's, so that the faulty ones are most of them.
func TestTransferThatANodeHoldsIsNeverFailed(t *testing.T) {
	s := newScript(t, 3, 0)
	s.isStalled = true
	submitted := s.submit(nil)
	s.advance(2 * writeInterval)
	var others []*scriptedNode
	for _, peer := range s.peers {
		if len(peer.held) == 0 {
			others = append(others, peer)
		}
	}
	s.advanceWithWrongChecks(10*time.Second, others...)
	s.isStalled = false
	s.advanceWithWrongChecks(time.Second, others...)
	require.Equal(t, StatusAccepted, submitted.answer.Status)
}
