package message

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/snow"
)

const maxBodySize = MaxDatagramSize - HeaderSize

func drawVoteState(t *rapid.T) (voteState snow.VoteState) {
	voteState.Preferred, voteState.Accepted = chain.Hash{rapid.ByteMax(2).Draw(t, "preferred")}, rapid.Bool().Draw(t, "accepted")
	for _, choice := range []*snow.Choice{&voteState.Vote, &voteState.Lock, &voteState.HighestLock, &voteState.Rejected} {
		if child := rapid.ByteMax(2).Draw(t, "child"); child != 0 {
			*choice = snow.Choice{Ballot: rapid.Uint32().Draw(t, "ballot"), Child: chain.Hash{child}}
		}
	}
	voteState.LockTally = rapid.Make[snow.Tally]().Draw(t, "tally")
	voteState.LockTally.BackerCount = min(voteState.LockTally.BackerCount, voteState.LockTally.Size)
	for _, set := range voteState.ListSets() {
		stride := rapid.IntRange(1, 3000).Draw(t, "stride")
		for slot := stride - 1; slot < 2000; slot += stride {
			set.Add(roster.Slot(slot))
		}
	}
	return voteState
}

// A branch that does not fit loses its highest vote states and some backers, and never gains one.
func TestAnswerKeepsTheLowestHeightsThatFit(t *testing.T) {
	var received Answer // It is reused, as in the engine.
	rapid.Check(t, func(t *rapid.T) {
		sent := Answer{Round: rapid.Uint64().Draw(t, "round"), HeldTime: 1, Sequence: 2, HeardSequence: 3, Report: Report{4, 5, true}}
		sent.Branch = Branch{FromHeight: 6, Parent: chain.Hash{7}, VoteStates: rapid.SliceOfN(rapid.Custom(drawVoteState), 1, 2*MaxBranchHeights).Draw(t, "voteStates")}
		encoded := sent.AppendEncoded(nil, maxBodySize)
		require.LessOrEqual(t, len(encoded), maxBodySize)
		reader := wire.NewReader(encoded)
		received.Read(&reader)
		require.NoError(t, reader.Finish())
		require.NotEmpty(t, received.Branch.VoteStates)
		require.LessOrEqual(t, len(received.Branch.VoteStates), MaxBranchHeights)

		expected := sent
		expected.Branch.VoteStates = sent.Branch.VoteStates[:len(received.Branch.VoteStates)]
		for i := range expected.Branch.VoteStates {
			for kind, set := range expected.Branch.VoteStates[i].ListSets() {
				receivedSet, sentCount := *received.Branch.VoteStates[i].ListSets()[kind], set.Count()
				set.Merge(receivedSet)
				require.Equal(t, sentCount, set.Count(), "a set gained a backer")
				if len(sent.Branch.VoteStates) == 1 {
					require.Equal(t, sentCount, receivedSet.Count(), "the sets of one height fit")
				}
				*set = receivedSet
			}
		}
		require.Equal(t, expected, received)
	})
}

func checkRoundTrip[T any](t *testing.T, sent T, encoded []byte, read func(*wire.Reader) T) {
	t.Helper()
	require.LessOrEqual(t, len(encoded), maxBodySize)
	reader := wire.NewReader(encoded)
	require.Equal(t, sent, read(&reader))
	require.NoError(t, reader.Finish())
	reader = wire.NewReader(encoded[:len(encoded)-1])
	read(&reader)
	require.Error(t, reader.Finish(), "a truncated %T", sent)
}

func readQuery(reader *wire.Reader) (query Query) {
	query.Read(reader)
	return query
}

func TestRoundTrips(t *testing.T) {
	query := Query{Round: 1, Sequence: 2, FromHeight: 3, Awaited: Condition{LockTallyEvent, 4, 5 * time.Millisecond}}
	checkRoundTrip(t, query, query.AppendEncoded(nil, maxBodySize), readQuery)
	checkRoundTrip(t, Ack{1, 2, 3, 4, true, []uint16{3, 500}}, Ack{1, 2, 3, 4, true, []uint16{3, 500}}.AppendEncoded(nil, 0), ReadAck)
	checkRoundTrip(t, Offer{1, 2, 3, 4}, Offer{1, 2, 3, 4}.AppendEncoded(nil, 0), ReadOffer)
	backers := Backers{Hop: Result, Claim: Claim{1, chain.Hash{2}, snow.Locked, snow.Choice{Ballot: 3, Child: chain.Hash{4}}}, Set: snow.Set{5}}
	checkRoundTrip(t, backers, backers.AppendEncoded(nil, 0), ReadBackers)
	prefix := BlockPrefix{Stamp: 4}
	prefix.Assignment.Root, prefix.Assignment.First, prefix.Assignment.End = 1, 2, 3
	require.Len(t, prefix.AppendEncoded(nil), BlockPrefixSize)
	checkRoundTrip(t, prefix, prefix.AppendEncoded(nil), ReadBlockPrefix)
	batch := Transfers{Stamp: 1, OmittedBy: 2, IsBatch: true}
	for i := range TransfersPerDatagram {
		batch.Transfers = append(batch.Transfers, chain.Transfer{Payment: chain.Payment{Nonce: uint64(i)}, Signature: [64]byte{1}})
		batch.Ages = append(batch.Ages, time.Duration(i)*time.Second)
	}
	checkRoundTrip(t, batch, batch.AppendEncoded(nil, 0), ReadTransfers)
}

func TestWindowsOfBackersAddUpToTheSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent, received := Backers{Claim: Claim{Choice: snow.Choice{Child: chain.Hash{1}}}}, snow.Set{}
		stride, end := rapid.IntRange(1, 40).Draw(t, "stride"), rapid.IntRange(1, chain.MaxRosterSize).Draw(t, "end")
		for slot := 0; slot < end; slot += stride {
			sent.Set.Add(roster.Slot(slot))
		}
		for sent.Window = range sent.Set.CountWindows(MaxBackersSetSize) {
			encoded := sent.AppendEncoded(nil, 0)
			require.LessOrEqual(t, len(encoded), maxBodySize)
			received.Merge(ReadBackers(new(wire.NewReader(encoded))).Set)
		}
		require.Equal(t, sent.Set, received)
	})
}

func TestAgeSaturates(t *testing.T) {
	reader := wire.NewReader((&Transfers{Transfers: make([]chain.Transfer, 1), Ages: []time.Duration{time.Hour}}).AppendEncoded(nil, 0))
	require.Equal(t, []time.Duration{65535 * time.Millisecond}, ReadTransfers(&reader).Ages)
}

// FuzzRead checks that the decoders accept any input, and that what they return keeps its limits.
func FuzzRead(f *testing.F) {
	f.Add((&Answer{Branch: Branch{VoteStates: []snow.VoteState{{Lockers: snow.Set{1 << 60}, Voters: snow.Set{1<<64 - 1}}}}}).AppendEncoded(nil, maxBodySize))
	f.Add((&Transfers{Transfers: make([]chain.Transfer, 1), Ages: []time.Duration{0}}).AppendEncoded(nil, 0))
	f.Add((&Backers{Claim: Claim{Choice: snow.Choice{Child: chain.Hash{1}}}, Set: snow.Set{1}}).AppendEncoded(nil, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		var answer Answer
		answerReader, queryReader, transfersReader := wire.NewReader(data), wire.NewReader(data), wire.NewReader(data)
		answer.Read(&answerReader)
		require.LessOrEqual(t, max(len(answer.Branch.VoteStates), len(readQuery(&queryReader).Branch.VoteStates)), MaxBranchHeights)
		if answerReader.ReadRest(); answerReader.Finish() == nil {
			for _, voteState := range answer.Branch.VoteStates {
				require.LessOrEqual(t, voteState.LockTally.BackerCount, voteState.LockTally.Size)
				require.LessOrEqual(t, 64*len(voteState.Lockers), chain.MaxRosterSize+63)
			}
		}
		backersReader := wire.NewReader(data)
		if backers := ReadBackers(&backersReader); backersReader.Finish() == nil {
			require.True(t, backers.IsSet() && backers.Hop <= Split && backers.Kind <= snow.Locked)
		}
		if batch := ReadTransfers(&transfersReader); transfersReader.Finish() == nil {
			require.LessOrEqual(t, len(batch.Transfers), TransfersPerDatagram)
			require.Len(t, batch.Ages, len(batch.Transfers))
		}
	})
}

func TestLargestChangeFitsInADatagram(t *testing.T) {
	name := strings.Repeat("n", chain.MaxNameLength)
	change := chain.RosterChange{
		Kind: chain.RecordSpans, Validator: chain.Validator{ID: 1, Name: name, Site: name}, Spans: &chain.SpanRecord{Hashes: make([]chain.Hash, chain.MaxRecordedSpans)},
	}
	require.LessOrEqual(t, len(change.AppendEncoded(AppendHeader(nil, KindChange, 0))), MaxDatagramSize)
}
