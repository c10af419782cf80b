package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestReplyThatCannotContinueAStatementIsRefused(t *testing.T) {
	request := chain.Statement{Account: 7, LastHeight: 20, Limit: 2, Next: chain.Location{Height: 5, Index: 3}}
	valid := request
	valid.Next, valid.Entries = chain.Location{Height: 21}, []chain.StatementEntry{
		{Location: request.Next, Payment: chain.Payment{From: 7, To: 1, Amount: 2, Nonce: 3, Reference: 4}, Outcome: chain.Accepted, TimeMs: 5},
		{Location: chain.Location{Height: 20}, Payment: chain.Payment{From: 1, To: 7}, Outcome: chain.NonceUsed},
	}
	decoded, err := decodeStatement(encodeStatement(valid))
	require.NoError(t, err)
	require.Equal(t, valid, decoded)
	require.NoError(t, checkStatementReply(request, decoded))
	for name, change := range map[string]func(*chain.Statement){
		"another account's transfer":  func(reply *chain.Statement) { reply.Entries[1].To = 8 },
		"a transfer before the start": func(reply *chain.Statement) { reply.Entries[0].Index = 2 },
		"a repeated transfer":         func(reply *chain.Statement) { reply.Entries[1] = reply.Entries[0] },
		"no outcome":                  func(reply *chain.Statement) { reply.Entries[0].Outcome = 0 },
		"a cursor before a transfer":  func(reply *chain.Statement) { reply.Next = chain.Location{Height: 20} },
		"a cursor beyond the head":    func(reply *chain.Statement) { reply.Next.Height++ },
		"another request":             func(reply *chain.Statement) { reply.LastHeight++ },
	} {
		reply := valid
		reply.Entries = slices.Clone(valid.Entries)
		change(&reply)
		require.Error(t, checkStatementReply(request, reply), name)
	}
	valid.Limit = 1
	_, err = decodeStatement(encodeStatement(valid))
	require.ErrorContains(t, err, "2 entries")
}
