package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
)

const laterEpoch = 7

func buildQuery(epoch uint32) []byte {
	return new(message.Query).AppendEncoded(message.AppendHeader(nil, message.KindQuery, epoch), message.MaxDatagramSize)
}

// exchangePacket delivers payload, and returns the packets of expectedKind that the engine then sends to from.
func (s *script) exchangePacket(from chain.ValidatorID, payload []byte, expectedKind message.Kind) (sent [][]byte) {
	s.engine.ReceiveDatagram(s.now, from, payload)
	for _, datagram := range s.engine.Step(s.now).Datagrams {
		if datagram.To == from && message.Kind(datagram.Payload[1]) == expectedKind {
			sent = append(sent, slices.Clone(datagram.Payload))
		}
	}
	return sent
}

// newSurvivor returns an engine that has accepted the first block of laterEpoch, and that block.
func newSurvivor(t *testing.T) (*script, *chain.Block) {
	s := newScript(t)
	block, _ := s.builder.Build(nil, chain.Header{Epoch: laterEpoch}, []chain.RosterChange{{Kind: chain.Survive, Validator: s.self}}, nil)
	require.NoError(t, s.engine.ImportAccepted(s.now, []*chain.Block{block}))
	s.isDiskFrozen = true
	s.step()
	s.engine.ConfirmSynced(s.now, s.lastBatch)
	require.EqualValues(t, laterEpoch, s.engine.GetEpoch())
	return s, block
}

func TestLaterEpochCountsOnlyWithTheHeaderOfABlockOfThatEpoch(t *testing.T) {
	header := chain.Header{Rules: chain.Rules1, Height: 3}
	earlierID := chain.NewBlock(header, nil, nil).ID
	earlier := chain.NewBlock(header, nil, nil).Header
	misencoded := earlier
	misencoded.Epoch = laterEpoch
	later := chain.NewBlock(misencoded, nil, nil)
	for name, test := range map[string]struct {
		proof          []byte
		expectedVoting bool
	}{
		"empty":                     {[]byte{}, true},
		"an invented ID":            {make([]byte, len(chain.Hash{})), true},
		"a block of the same epoch": {message.EncodeEpochProof(earlierID, &earlier), true},
		"a wrongly encoded header":  {message.EncodeEpochProof(earlierID, &misencoded), true},
		"a block of that epoch":     {message.EncodeEpochProof(later.ID, &later.Header), false},
		"absent, as in release 4":   {nil, false},
	} {
		s := newScript(t)
		answer := new(message.Answer).AppendEncoded(message.AppendHeader(nil, message.KindAnswer, laterEpoch), message.MaxDatagramSize)
		if test.proof != nil {
			answer = message.AppendProof(answer, test.proof)
		}
		s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, answer)
		require.Equal(t, test.expectedVoting, s.engine.GetStatus(s.now).Voting, "the proof is %s", name)
	}
}

func TestSurvivorOutsideTheRosterStopsTheNodeThatItQueries(t *testing.T) {
	const outsiderID = 99
	for _, storesHeader := range []bool{true, false} {
		outdated := newScript(t)
		survivor, block := newSurvivor(t)
		if !storesHeader {
			state := execution.NewState(survivor.genesis, survivor.accounts)
			_, result := state.Build(nil, block.Header, block.Changes, nil)
			state.Commit(result)
			survivor.engine = engine.New(engine.Config{Genesis: survivor.genesis, Self: survivor.self, Random: rand.New(rand.NewPCG(1, 0)), ReadWallClock: func() time.Time { return time.Time{} }}, state)
			survivor.engine.Start(survivor.now)
		}
		outdated.passTime(time.Second, "")
		firstQuery := message.AppendProof(buildQuery(laterEpoch), nil)
		queries := outdated.exchangePacket(outsiderID, firstQuery, message.KindQuery)
		require.Len(t, queries, 1)
		require.Empty(t, outdated.exchangePacket(outsiderID, firstQuery, message.KindQuery), "a second request at the same time")
		require.True(t, outdated.engine.GetStatus(outdated.now).Voting)

		answers := survivor.exchangePacket(outsiderID, queries[0], message.KindAnswer)
		require.Len(t, answers, 1)
		outdated.engine.ReceiveDatagram(outdated.now, outsiderID, answers[0])
		require.False(t, outdated.engine.GetStatus(outdated.now).Voting, "storesHeader=%t", storesHeader)
	}
}

func TestAnswerHasAProofOnlyIfItsQueryHasOne(t *testing.T) {
	for _, usesProofs := range []bool{false, true} {
		s, query := newScript(t), buildQuery(0)
		expectedReceipt, expectedProof := message.NewReceipt(query), []byte(nil)
		if usesProofs {
			query, expectedProof = message.AppendProof(query, nil), expectedReceipt[:]
		}
		reader := wire.NewReader(s.exchangePacket(s.peers["p1"].ID, query, message.KindAnswer)[0][message.HeaderSize:])
		new(message.Answer).Read(&reader)
		_, proof, hasProof := message.SplitProof(reader.ReadRest())
		require.Equal(t, usesProofs, hasProof)
		require.Equal(t, expectedProof, proof)
	}
}
