package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
)

func TestMalformedInputIsCountedAndDropped(t *testing.T) {
	s := newScript(t)
	unknownAccount := message.Transfers{Transfers: []chain.Transfer{{Payment: chain.Payment{From: 1}}}, Ages: []time.Duration{0}}
	payloads := [][]byte{
		{message.Version}, {message.Version + 1, byte(message.KindFetch)}, message.AppendHeader(nil, 99, 0),
		append(message.AppendHeader(nil, message.KindQuery, 0), 1), unknownAccount.AppendEncoded(message.AppendHeader(nil, message.KindTransfers, 0), 0),
	}
	for _, payload := range payloads {
		s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, payload)
		s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, payload)
	}
	// An empty datagram is malformed, but an empty message only opens a stream.
	s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, nil)
	s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, nil)
	status := s.engine.GetStatus(s.now)
	require.EqualValues(t, 2*len(payloads)+1, status.Counters.MalformedPackets)
	require.Zero(t, status.PooledTransfers)
}

func FuzzReceive(f *testing.F) {
	for kind := message.KindQuery; kind <= message.KindReceiptReply; kind++ {
		f.Add(append([]byte{message.Version, byte(kind)}, make([]byte, 100)...))
	}
	prefix := message.BlockPrefix{Stamp: 1}
	prefix.Assignment.Root, prefix.Assignment.End = 1, 65535
	f.Add(append(prefix.AppendEncoded(nil), chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: 2}, nil, nil).Bytes()...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newScript(t)
		s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, payload)
		s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, payload)
		output := s.engine.Step(s.now)
		for _, datagram := range output.Datagrams {
			require.LessOrEqual(t, len(datagram.Payload), engine.MaxDatagramSize)
		}
		require.Empty(t, output.Executed, "one packet executed a block")
	})
}
