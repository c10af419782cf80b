package engine_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
)

var peerNames = []string{"p1", "p2", "p3", "p4"}

// script is the driver of one engine, with its disk, and the engine's four peers.
type script struct {
	wallClock time.Time

	t        testing.TB
	genesis  *chain.Genesis
	accounts chain.Accounts
	self     chain.Validator
	peers    map[string]chain.Validator

	// builder stays at the genesis, and results holds its speculative states by block name.
	builder    *execution.State
	results    map[string]*execution.Result
	blocks     map[string]*chain.Block
	names      map[chain.Hash]string
	usesRules2 bool
	// acceptedNames has the last block that the engine logged as accepted at each height.
	acceptedNames map[uint64]string

	engine *engine.Engine
	now    time.Duration
	// processes has the nonces of the "current" and the "previous" engine.
	processes map[string]uint64
	// openRounds holds the stamps of the queries that the peers have not answered.
	openRounds                           []uint64
	queriedVoteStateCount, proposalCount int
	lastAnswer                           message.Answer
	synced, unsynced                     []chain.Record
	lastBatch, loggedHeight              uint64
	isDiskFrozen, printsCopies           bool
	transcript                           strings.Builder
}

func newScript(t testing.TB) *script { return newRacingScript(t, 1) }

func newRacingScript(t testing.TB, proposerCount int) *script {
	s := &script{
		t: t, accounts: make(chain.Accounts, chain.AccountSize), peers: map[string]chain.Validator{}, processes: map[string]uint64{},
		blocks: map[string]*chain.Block{}, results: map[string]*execution.Result{}, acceptedNames: map[uint64]string{0: "genesis"},
	}
	var validators []chain.Validator
	for i := range 5 {
		validators = append(validators, chain.Validator{ID: chain.ValidatorID(i + 1), Name: fmt.Sprint("n", i), Site: "site0"})
	}
	parameters := chain.DefaultParameters()
	parameters.Proposers = proposerCount
	var err error
	s.genesis, err = chain.NewGenesis(parameters, s.accounts, validators)
	require.NoError(t, err)
	// The engine under test is the last in rank, so that it proposes only if a script names it or waits.
	members := roster.New(s.genesis.Parameters.Depth, validators, 1)
	for _, validator := range validators {
		if proposer.AssignRoles(s.genesis, members, 1, validator, 0, func(roster.Slot) proposer.Standing { return proposer.Fit }, proposer.Placement{}).Rank == 5-proposerCount {
			s.self = validator
		} else {
			s.peers[peerNames[len(s.peers)]] = validator
		}
	}
	s.names, s.builder = map[chain.Hash]string{s.genesis.Hash: "genesis"}, execution.NewState(s.genesis, s.accounts)
	s.restart("")
	return s
}

// restart builds an engine from the synced log, and lets it hear from every peer so that it votes.
func (s *script) restart(invalidName string) {
	s.now += time.Millisecond
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(uint64(s.now), 0)) }
	s.processes["previous"], s.processes["current"] = s.processes["current"], newRandom().Uint64()>>1|1 // As engine.New draws it.
	s.engine = engine.New(engine.Config{Genesis: s.genesis, Self: s.self, Random: newRandom(), ReadWallClock: func() time.Time { return s.wallClock }}, execution.NewState(s.genesis, s.accounts))
	s.unsynced, s.openRounds = nil, nil
	for _, record := range s.synced {
		_, err := s.engine.Restore(record)
		require.NoError(s.t, err)
	}
	s.engine.Start(s.now)
	s.loggedHeight = s.engine.GetState().Height
	for _, record := range s.synced {
		s.confirmBlock(record.BlockID, s.names[record.BlockID] != invalidName)
	}
	if s.engine.GetStatus(s.now).Health != engine.Diverged {
		s.answerRound("")
		s.settle()
	}
}

// confirmBlock reports the result of a block's signature check.
func (s *script) confirmBlock(id chain.Hash, isValid bool) {
	s.engine.ConfirmJob(s.now, &verdict.Job{Block: &chain.Block{ID: id}, Result: verdict.Result{IsValid: isValid}})
}

// step steps the engine and confirms syncs until it has nothing more to do at this instant.
func (s *script) step() {
	for {
		output := s.engine.Step(s.now)
		s.readOutput(output)
		if len(output.VerifyTransfers) > 0 {
			s.engine.ConfirmJob(s.now, &verdict.Job{Transfers: output.VerifyTransfers})
		} else if len(s.unsynced) > 0 && !s.isDiskFrozen {
			s.synced, s.unsynced = append(s.synced, s.unsynced...), nil
			s.engine.ConfirmSynced(s.now, s.lastBatch)
		} else if output.Deadline > s.now {
			return
		}
	}
}

// settle is step, and also waits for an acceptance that the engine logs late because no client waits for it.
func (s *script) settle() {
	for s.step(); s.engine.GetStatus(s.now).DecidedHeight > s.loggedHeight; s.step() {
		s.now += time.Millisecond
	}
}

func (s *script) readOutput(output *engine.Output) {
	for _, datagram := range output.Datagrams {
		reader := wire.NewReader(datagram.Payload)
		if kind, _ := message.ReadHeader(&reader); kind == message.KindAnswer {
			s.lastAnswer.Read(&reader)
		} else if kind == message.KindQuery && datagram.To == s.peers["p1"].ID {
			var query message.Query
			query.Read(&reader)
			s.openRounds, s.queriedVoteStateCount = append(s.openRounds, query.Round), s.queriedVoteStateCount+len(query.Branch.VoteStates)
		}
	}
	for _, sent := range output.Messages {
		s.readBlock(sent.Block)
	}
	for _, record := range output.Records {
		s.unsynced, s.lastBatch = append(s.unsynced, record), output.Batch
		s.printRecord(record)
	}
	for _, executed := range output.Executed {
		fmt.Fprintln(&s.transcript, "execute", s.names[executed.ID])
	}
}

func (s *script) readBlock(block *chain.Block) {
	switch {
	case block == nil || block.Flags.Has(chain.FlagNotice):
	case s.printsCopies:
		fmt.Fprintln(&s.transcript, "send", s.names[block.ID])
	case s.names[block.ID] == "":
		s.proposalCount++
		name := fmt.Sprint("own", s.proposalCount)
		s.blocks[name], s.names[block.ID] = block, name
		fmt.Fprintf(&s.transcript, "propose %s parent=%s owned=%t\n", name, s.names[block.Parent], block.Flags.Has(chain.FlagOwned))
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
		s.acceptedNames[record.Height], s.loggedHeight = name, record.Height
		fmt.Fprintln(&s.transcript, "accept", name)
	}
}

func (s *script) getRootName() string {
	return s.acceptedNames[s.engine.GetStatus(s.now).DecidedHeight]
}

func (s *script) getID(name string) chain.Hash {
	if name == "genesis" {
		return s.genesis.Hash
	}
	return s.blocks[name].ID
}

// blockSpec describes a block. header has only the fields that belong to consensus.
type blockSpec struct {
	parent                      string
	header                      chain.Header
	changes                     []chain.RosterChange
	hasTransfer, hasWrongDigest bool
}

// defineBlock builds a block without delivering it, unless name is already defined.
func (s *script) defineBlock(name string, spec blockSpec) *chain.Block {
	if s.blocks[name] != nil {
		return s.blocks[name]
	}
	header, transfers := spec.header, []chain.Transfer(nil)
	header.Proposer = chain.ValidatorID(100 + len(s.blocks)) // Not a member: it only makes the ID unique.
	if parent := s.blocks[spec.parent]; parent != nil && header.Flags.Has(chain.FlagOwned) {
		header.Proposer, header.Process, header.TimeMs = parent.Successor, parent.SuccessorProcess, int64(len(s.blocks))
	}
	if spec.hasTransfer {
		transfers = []chain.Transfer{{Payment: chain.Payment{Nonce: uint64(len(s.blocks))}}}
	}
	if s.usesRules2 {
		var block *chain.Block
		block, s.results[name] = s.builder.Build(s.results[spec.parent], header, spec.changes, transfers)
		header = block.Header
	} else {
		header.Rules, header.Height, header.Parent, header.Digest = chain.Rules1, 1, s.getID(spec.parent), s.genesis.Hash
		if parent := s.blocks[spec.parent]; parent != nil {
			header.Height = parent.Height + 1
		}
	}
	if spec.hasWrongDigest {
		header.Digest[0]++
	}
	s.blocks[name] = chain.NewBlock(header, spec.changes, transfers)
	s.names[s.blocks[name].ID] = name
	return s.blocks[name]
}

func (s *script) deliverBlock(block *chain.Block) {
	s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, append(message.BlockPrefix{}.AppendEncoded(nil), block.Bytes()...))
	s.step()
}

// sendPacket delivers a query or an answer, with fresh heartbeats of all five validators.
func (s *script) sendPacket(from string, kind message.Kind, appendBody func([]byte, int) []byte) {
	payload := append(appendBody(message.AppendHeader(nil, kind, 0), message.MaxDatagramSize/2), 0, 0)
	for range 5 {
		payload = binary.BigEndian.AppendUint16(payload, uint16(s.now.Milliseconds()))
	}
	s.engine.ReceiveDatagram(s.now, s.peers[from].ID, payload)
}

// askEngine returns the engine's answer to a query about every height after the genesis or base.
func (s *script) askEngine() message.Answer {
	query := message.Query{Round: 1, FromHeight: 1}
	if s.blocks["base"] != nil {
		query.FromHeight++
	}
	s.sendPacket("p1", message.KindQuery, query.AppendEncoded)
	s.step()
	return s.lastAnswer
}

func (s *script) fetchBlock(id chain.Hash) {
	s.engine.ReceiveDatagram(s.now, s.peers["p1"].ID, message.FetchRequest{BlockID: id}.AppendEncoded(message.AppendHeader(nil, message.KindFetch, 0), 0))
	s.printsCopies = true
	s.step()
	s.printsCopies = false
}

// answerRound waits for a query, unless one is open, and answers all open ones. It does not step the
// engine afterwards. Peers that input does not name answer with no vote state.
func (s *script) answerRound(input string) {
	for s.step(); len(s.openRounds) == 0; s.step() {
		s.now += time.Millisecond
	}
	s.answerOpenRounds(input)
}

func (s *script) answerOpenRounds(input string) {
	branches := s.parseBranches(input)
	for _, round := range s.openRounds {
		for _, name := range peerNames {
			answer := message.Answer{Round: round, Report: message.Report{IsDiskChecked: true}, Branch: branches[name]}
			s.sendPacket(name, message.KindAnswer, answer.AppendEncoded)
		}
	}
	s.openRounds = nil
}

func (s *script) passTime(duration time.Duration, input string) {
	for endAt := s.now + duration; s.now < endAt; s.now += 5 * time.Millisecond {
		s.settle()
		s.answerOpenRounds(input)
	}
}
