package statesync

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/storage/history"
)

const (
	methodStatement = "sync1.statement"
	// statementReplyTime is the time after which an archive node replies with the entries that it has.
	statementReplyTime = queryTimeout / 4
	maxStatementLimit  = 1000
	statementEntrySize = 8 + 4 + 4 + 4 + 3*8 + 8 + 1 + 1
)

// statementMessage is both the request and the reply. Its statement is binary, since a
// field of JSON that another release had renamed would be decoded as 0.
type statementMessage struct {
	Statement []byte `json:"statement"`
	// Head is the caller's, and Relation the archive's answer to it.
	Head     Head          `json:"head"`
	Relation ChainRelation `json:"relation"`
}

func appendLocation(buffer []byte, location chain.Location) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, location.Height), uint32(location.Index))
}

func readLocation(reader *wire.Reader) chain.Location {
	return chain.Location{Height: reader.ReadUint64(), Index: int(reader.ReadUint32())}
}

func encodeStatement(statement chain.Statement) []byte {
	buffer := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, statement.Account), statement.LastHeight)
	buffer = appendLocation(binary.BigEndian.AppendUint32(buffer, uint32(statement.Limit)), statement.Next)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(statement.Entries)))
	for _, entry := range statement.Entries {
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(appendLocation(buffer, entry.Location), entry.From), entry.To)
		for _, field := range []uint64{entry.Amount, entry.Nonce, entry.Reference, uint64(entry.TimeMs)} {
			buffer = binary.BigEndian.AppendUint64(buffer, field)
		}
		key := entry.PublicKey.AppendEncoded(nil)
		if buffer = append(append(buffer, byte(entry.Outcome), byte(len(key))), key...); entry.IsOpening() {
			buffer = binary.BigEndian.AppendUint32(buffer, entry.OpenedAccount)
		}
	}
	return buffer
}

func decodeStatement(data []byte) (chain.Statement, error) {
	reader := wire.NewReader(data)
	statement := chain.Statement{Account: reader.ReadUint32(), LastHeight: reader.ReadUint64(), Limit: int(reader.ReadUint32()), Next: readLocation(&reader)}
	for range reader.ReadCount(statementEntrySize) {
		entry := chain.StatementEntry{
			Location: readLocation(&reader),
			Payment:  chain.Payment{From: reader.ReadUint32(), To: reader.ReadUint32(), Amount: reader.ReadUint64(), Nonce: reader.ReadUint64(), Reference: reader.ReadUint64()},
			TimeMs:   int64(reader.ReadUint64()), Outcome: chain.Outcome(reader.ReadUint8()),
		}
		if reader.ReadUint8() > 0 {
			entry.PublicKey = chain.NewPublicKey(reader.ReadHash())
		}
		if entry.IsOpening() {
			entry.OpenedAccount = reader.ReadUint32()
		}
		statement.Entries = append(statement.Entries, entry)
	}
	if statement.Limit > maxStatementLimit || len(statement.Entries) > statement.Limit {
		reader.Fail("the statement has %d entries and limit %d, expected at most %d", len(statement.Entries), statement.Limit, maxStatementLimit)
	}
	return statement, reader.Finish()
}

// ServeStatements answers peers from the index of stored. runTurn shares out the CPU time. checkNode is that of ServeChain.
func ServeStatements(network Network, stored *history.History, checkNode func() error, runTurn TurnRunner) {
	handleJSON(server{network: network, checkServable: checkNode}, methodStatement, func(_ chain.ValidatorID, request statementMessage) (reply statementMessage, err error) {
		ctx, cancel := context.WithTimeout(context.Background(), statementReplyTime)
		defer cancel()
		generation := stored.GetGeneration()
		statement, err := decodeStatement(request.Statement)
		if err != nil {
			return reply, err
		}
		// The caller finds the cause of an error itself, by the next block.
		_ = stored.ExtendStatement(&statement, func(work func()) error { return runTurn(ctx, work) })
		if reply.Relation, err = relateHead(stored, request.Head); stored.GetGeneration() != generation {
			return reply, errNoAccumulator
		}
		reply.Statement = encodeStatement(statement)
		return reply, err
	})
}

// ExtendStatement extends statement by the index of the first archive node on this node's chain that covers its Next, if any does.
// The archive has checked each entry against its block's header. Like a search for a nonce that finds nothing, an omission cannot be detected.
func (c *Client) ExtendStatement(ctx context.Context, statement *chain.Statement) {
	request := *statement
	request.Limit, request.Entries = statement.Limit-len(statement.Entries), nil
	for _, peer := range c.listArchives() {
		startedAt := time.Now()
		reply, err := c.fetchStatement(ctx, peer, request)
		if err == nil && reply.Next != request.Next {
			statement.Entries, statement.Next = append(statement.Entries, reply.Entries...), reply.Next
			return
		} else if ctx.Err() != nil {
			return
		} else if err != nil || time.Since(startedAt) > statementReplyTime {
			c.recordFailure(peer)
		}
	}
}

// listArchives returns the peers that are archive nodes, those of this node's site first, and those that have failed last.
func (c *Client) listArchives() []chain.ValidatorID {
	var local, distant []chain.ValidatorID
	site := c.network.GetSelf().Site
	for _, peer := range c.network.ListPeers() {
		if peer.Archive && peer.Site == site {
			local = append(local, peer.ID)
		} else if peer.Archive {
			distant = append(distant, peer.ID)
		}
	}
	return c.sortIDsFailedLast(append(local, distant...))
}

func (c *Client) fetchStatement(ctx context.Context, peer chain.ValidatorID, request chain.Statement) (reply chain.Statement, err error) {
	message, err := callJSON[statementMessage](ctx, c, peer, methodStatement, statementMessage{Statement: encodeStatement(request), Head: c.getOwnHead()})
	if err == nil {
		reply, err = decodeStatement(message.Statement)
	}
	if err != nil {
		return reply, err
	}
	return reply, cmp.Or(c.requireSameChain(peer.String(), message.Relation), checkStatementReply(request, reply))
}

// checkStatementReply fails unless reply can be an extension of request.
func checkStatementReply(request, reply chain.Statement) error {
	isValid, next := reply.Account == request.Account && reply.LastHeight == request.LastHeight && reply.Limit == request.Limit, request.Next
	for _, entry := range reply.Entries {
		isValid = isValid && (entry.From == request.Account || entry.GetReceiver(entry.OpenedAccount) == request.Account) && !entry.IsBefore(next) &&
			entry.Outcome.IsFinal()
		next = chain.Location{Height: entry.Height, Index: entry.Index + 1}
	}
	if !isValid || reply.Next.IsBefore(next) || (chain.Location{Height: request.LastHeight + 1}).IsBefore(reply.Next) {
		return fmt.Errorf("the reply does not continue the statement of account %d at height %d", request.Account, request.Next.Height)
	}
	return nil
}
