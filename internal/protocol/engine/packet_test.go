package engine

import (
	"slices"
	"testing"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
)

func TestAnswerKeepsTheLowestHeightsThatFit(t *testing.T) {
	var sent message.Answer
	for i := range 64 {
		choice := snow.Choice{Ballot: uint32(i), Child: chain.Hash{1, byte(i)}}
		sent.Stances = append(sent.Stances, snow.Stance{Preferred: chain.Hash{2, byte(i)}, Vote: choice, Lock: choice, HighestLock: choice})
	}
	encoded := sent.AppendEncoded(nil)
	reader := wire.NewReader(encoded)
	received := message.ReadAnswer(&reader, nil)
	if err := reader.Finish(); err != nil {
		t.Fatal(err)
	}
	if count := len(received.Stances); count == 0 || message.HeaderSize+len(encoded) > MaxDatagramSize || !slices.Equal(received.Stances, sent.Stances[:count]) {
		t.Errorf("%d bytes hold %d stances, expected a nonempty prefix of those sent, within one datagram", len(encoded), count)
	}
}

func TestMalformedInputIsCountedAndDropped(t *testing.T) {
	s := newScript(t)
	unknownAccount := chain.AppendTransfers([]byte{message.Version, byte(message.KindPool), 0, 0, 0, 0}, []chain.Transfer{{Payment: chain.Payment{From: 1}}})
	payloads := [][]byte{{message.Version}, {message.Version + 1, byte(message.KindFetch)}, {message.Version, 99, 0, 0, 0, 0}, {message.Version, byte(message.KindQuery), 0, 0, 0, 0, 1}, unknownAccount}
	for _, payload := range payloads {
		s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, payload)
		s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, payload)
	}
	// An empty datagram is malformed, but an empty message only opens a stream.
	s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, nil)
	s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, nil)
	expectedCount := 2*len(payloads) + 1
	if status := s.engine.GetStatus(s.now); int(status.Counters.MalformedPackets) != expectedCount || status.PooledTransfers != 0 {
		t.Errorf("counted %d malformed inputs and pooled %d transfers, expected %d and 0", status.Counters.MalformedPackets, status.PooledTransfers, expectedCount)
	}
}

func FuzzReceive(f *testing.F) {
	for kind := message.KindQuery; kind <= message.KindChange; kind++ {
		f.Add(append([]byte{message.Version, byte(kind)}, make([]byte, 100)...))
	}
	f.Add(append([]byte{message.Version, 1, 0, 0, 255, 255}, chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: 2}, nil, nil).Bytes()...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newScript(t)
		s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, payload)
		s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, payload)
		output := s.engine.Step(s.now)
		for _, datagram := range output.Datagrams {
			if len(datagram.Payload) > MaxDatagramSize {
				t.Errorf("sent a datagram of %d bytes", len(datagram.Payload))
			}
		}
		if len(output.Executed) > 0 {
			t.Error("one packet executed a block")
		}
	})
}

func TestAnswerHoldsNoMoreHeightsThanTheErrorBoundAssumes(t *testing.T) {
	shortest := message.Answer{Stances: make([]snow.Stance, 2*snow.MaxAnswerHeights)}
	reader := wire.NewReader(shortest.AppendEncoded(nil))
	if count := len(message.ReadAnswer(&reader, nil).Stances); count > snow.MaxAnswerHeights {
		t.Errorf("an answer holds %d heights, expected at most %d", count, snow.MaxAnswerHeights)
	}
}
