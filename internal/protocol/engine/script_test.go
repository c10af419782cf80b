package engine

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/snow"
)

// TestScripts drives one engine, in a roster of five where a quorum is four, against four scripted
// peers p1 to p4. Each command prints the records that the engine logs and the blocks it executes.
//
//	block NAME parent=NAME [position=N] [transfer] [evict=PEER] [wrong-digest]   deliver a block
//	verify NAME           confirm the signatures of a block that has a transfer
//	flood parent=NAME count=N   deliver that many unnamed children
//	round                 answer one round; each input line is "PEERS: STANCE / STANCE ..." from the first undecided height
//	answer                print what the engine would tell a peer
//	disk frozen|working   withhold or confirm syncs
//	restart               replay the synced log into a new engine
//	status                print the health and heights
//
// A stance is "prefer=X vote=B:X lock=B:X highest=B:X" or "accepted=X", with any part left out.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := newScript(t)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.t = t
			s.transcript.Reset()
			s.runCommand(data)
			return s.transcript.String()
		})
	})
}

type script struct {
	t        testing.TB
	genesis  *chain.Genesis
	accounts chain.Accounts
	self     chain.Validator
	peers    map[string]chain.Validator
	blocks   map[string]*chain.Block
	names    map[chain.Hash]string

	engine           *Engine
	now              time.Duration
	lastQuery        message.Query
	synced, unsynced []chain.Record
	lastBatch        uint64
	isDiskFrozen     bool
	transcript       strings.Builder
}

func newScript(t testing.TB) *script {
	s := &script{t: t, accounts: make(chain.Accounts, chain.AccountSize), peers: map[string]chain.Validator{}, blocks: map[string]*chain.Block{}}
	var validators []chain.Validator
	for i := range 5 {
		validators = append(validators, chain.Validator{ID: chain.ValidatorID(i + 1), Name: fmt.Sprint("n", i), Site: "site0"})
	}
	var err error
	if s.genesis, err = chain.NewGenesis(chain.DefaultParameters(), s.accounts, validators); err != nil {
		t.Fatal(err)
	}
	// The engine under test is the last in rank, so that it does not propose during a script.
	members := roster.New(s.genesis.Parameters.Depth, validators, 1)
	for _, validator := range validators {
		if proposer.AssignRoles(s.genesis, members, 1, validator, func(roster.Slot) bool { return true }).Rank == 4 {
			s.self = validator
		} else {
			s.peers[fmt.Sprint("p", len(s.peers)+1)] = validator
		}
	}
	s.names = map[chain.Hash]string{s.genesis.Hash: "genesis"}
	s.restart()
	return s
}

func (s *script) runCommand(data *datadriven.TestData) {
	switch data.Cmd {
	case "block":
		s.deliverBlock(data, data.CmdArgs[0].Key)
	case "flood":
		for i := range scanArgument[int](s.t, data, "count") {
			s.deliverBlock(data, fmt.Sprint("flood", i))
		}
		s.transcript.Reset()
		fmt.Fprintln(&s.transcript, "undecided blocks:", len(s.engine.chain.ListUndecided()))
	case "verify":
		s.engine.ConfirmVerified(s.now, s.blocks[data.CmdArgs[0].Key].ID, true)
	case "round":
		s.answerRound(data.Input)
	case "answer":
		for _, stance := range s.engine.chain.BuildAnswer(1, true, nil).Stances {
			fmt.Fprintln(&s.transcript, s.formatStance(stance))
		}
	case "disk":
		s.isDiskFrozen = data.HasArg("frozen")
	case "restart":
		s.restart()
	case "status":
		status := s.engine.GetStatus(s.now)
		fmt.Fprintf(&s.transcript, "%s decided=%d durable=%d\n", status.Health, status.DecidedHeight, status.DurableHeight)
	default:
		s.t.Fatalf("unknown command %q", data.Cmd)
	}
	s.step()
}

// restart builds an engine from the synced log, and lets it hear from every peer so that it votes.
func (s *script) restart() {
	s.unsynced = nil
	s.engine = New(Config{Genesis: s.genesis, Self: s.self, Random: rand.New(rand.NewPCG(uint64(s.now), 0))}, execution.NewState(s.genesis, s.accounts))
	for _, record := range s.synced {
		if _, err := s.engine.Restore(record); err != nil {
			s.t.Fatal(err)
		}
	}
	s.engine.Start(s.now)
	for _, node := range s.engine.chain.ListUndecided() {
		s.engine.ConfirmVerified(s.now, node.ID, true)
	}
	if !s.engine.gates.IsHalted() {
		s.answerRound("p1 p2 p3 p4:")
	}
}

// step steps the engine and confirms syncs until it has nothing more to do at this instant.
func (s *script) step() {
	for {
		output := s.engine.Step(s.now)
		for _, datagram := range output.Datagrams {
			if reader := wire.NewReader(datagram.Payload[message.HeaderSize:]); message.Kind(datagram.Payload[1]) == message.KindQuery {
				s.lastQuery = message.ReadQuery(&reader)
			}
		}
		for _, record := range output.Records {
			s.unsynced, s.lastBatch = append(s.unsynced, record), output.Batch
			s.printRecord(record)
		}
		for _, executed := range output.Executed {
			fmt.Fprintln(&s.transcript, "execute", s.names[executed.ID])
		}
		if len(s.unsynced) > 0 && !s.isDiskFrozen {
			s.synced, s.unsynced = append(s.synced, s.unsynced...), nil
			s.engine.ConfirmSynced(s.now, s.lastBatch)
		} else if output.Deadline > s.now {
			return
		}
	}
}

func (s *script) printRecord(record chain.Record) {
	name := s.names[record.BlockID]
	switch record.Kind {
	case chain.BlockRecord:
		fmt.Fprintln(&s.transcript, "store", name)
	case chain.VoteRecord:
		fmt.Fprintf(&s.transcript, "vote %d:%s\n", record.Ballot, name)
	case chain.LockRecord:
		fmt.Fprintf(&s.transcript, "lock %d:%s\n", record.Ballot, name)
	case chain.AcceptRecord:
		fmt.Fprintln(&s.transcript, "accept", name)
	}
}

// defineBlock builds a block without delivering it, unless name is already defined.
func (s *script) defineBlock(name string, header chain.Header, changes []chain.RosterChange, transfers []chain.Transfer) *chain.Block {
	if s.blocks[name] == nil {
		header.Proposer = chain.ValidatorID(100 + len(s.blocks)) // Not a member: it only makes the ID unique.
		s.blocks[name] = chain.NewBlock(header, changes, transfers)
		s.names[s.blocks[name].ID] = name
	}
	return s.blocks[name]
}

func (s *script) deliverBlock(data *datadriven.TestData, name string) {
	header := chain.Header{Rules: chain.Rules1, Height: 1, Parent: s.genesis.Hash, Digest: s.genesis.Hash}
	if parent := s.blocks[scanArgument[string](s.t, data, "parent")]; parent != nil {
		header.Height, header.Parent = parent.Height+1, parent.ID
	}
	if data.HasArg("position") {
		header.Position = uint32(scanArgument[int](s.t, data, "position"))
	}
	if data.HasArg("wrong-digest") {
		header.Digest[0]++
	}
	var changes []chain.RosterChange
	if data.HasArg("evict") {
		changes = []chain.RosterChange{{Kind: chain.Evict, Validator: s.peers[scanArgument[string](s.t, data, "evict")]}}
	}
	var transfers []chain.Transfer
	if data.HasArg("transfer") {
		transfers = make([]chain.Transfer, 1)
	}
	block := s.defineBlock(name, header, changes, transfers)
	s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, append([]byte{message.Version, 0, 0, 0, 0, 0}, block.Bytes()...))
	s.step()
}

// answerRound waits for a new round and answers it. Peers that input does not name answer with no stance.
func (s *script) answerRound(input string) {
	s.engine.poller.DropRounds() // Earlier rounds went unanswered.
	for previous := s.lastQuery.Round; s.lastQuery.Round == previous; s.now += time.Millisecond {
		s.step()
	}
	stancesByPeer := map[string][]snow.Stance{}
	for line := range strings.Lines(input) {
		peerNames, stanceTexts, _ := strings.Cut(line, ":")
		for _, name := range strings.Fields(peerNames) {
			for text := range strings.SplitSeq(stanceTexts, "/") {
				stancesByPeer[name] = append(stancesByPeer[name], s.parseStance(text))
			}
		}
	}
	root := s.engine.chain.GetRoot()
	for _, name := range []string{"p1", "p2", "p3", "p4"} {
		a := message.Answer{Round: s.lastQuery.Round, Report: message.Report{DiskChecked: true}, FromHeight: root.Height + 1, Parent: root.ID, Stances: stancesByPeer[name]}
		payload := append(a.AppendEncoded([]byte{message.Version, byte(message.KindAnswer), 0, 0, 0, 0}), 0, 0)
		for range 5 {
			payload = binary.BigEndian.AppendUint16(payload, uint16(s.now.Milliseconds()))
		}
		s.engine.ReceiveDatagram(s.now, s.peers[name].ID, payload)
	}
	s.step()
}

func (s *script) parseStance(text string) (stance snow.Stance) {
	getID := func(name string) chain.Hash {
		return s.defineBlock(name, chain.Header{Rules: chain.Rules1, Height: 1, Parent: s.genesis.Hash, Digest: s.genesis.Hash}, nil, make([]chain.Transfer, 1)).ID
	}
	choices := map[string]*snow.Choice{"vote": &stance.Vote, "lock": &stance.Lock, "highest": &stance.HighestLock}
	for _, field := range strings.Fields(text) {
		key, value, _ := strings.Cut(field, "=")
		if choices[key] == nil {
			stance.Preferred, stance.Accepted = getID(value), key == "accepted"
			continue
		}
		ballotText, name, _ := strings.Cut(value, ":")
		ballot, err := strconv.Atoi(ballotText)
		if err != nil {
			s.t.Fatalf("stance field %q: %v", field, err)
		}
		*choices[key] = snow.Choice{Ballot: uint32(ballot), Child: getID(name)}
	}
	return stance
}

func (s *script) formatStance(stance snow.Stance) string {
	if stance.Accepted {
		return "accepted=" + s.names[stance.Preferred]
	}
	var fields []string
	if !stance.Preferred.IsZero() {
		fields = append(fields, "prefer="+s.names[stance.Preferred])
	}
	for i, choice := range []snow.Choice{stance.Vote, stance.Lock, stance.HighestLock} {
		if choice.IsSet() {
			fields = append(fields, fmt.Sprintf("%s=%d:%s", []string{"vote", "lock", "highest"}[i], choice.Ballot, s.names[choice.Child]))
		}
	}
	return strings.Join(fields, " ")
}

func scanArgument[T any](t testing.TB, data *datadriven.TestData, key string) (value T) {
	data.ScanArgs(t, key, &value)
	return value
}
