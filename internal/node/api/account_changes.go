package api

import (
	"context"
	"encoding/hex"
	"fmt"
	"sort"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
)

// describePayment returns an executed payment as blocks and statements show it.
func describePayment(payment chain.Payment, openedAccount uint32) (described client.Payment, kind string) {
	described = client.Payment(payment)
	kind, described.To = described.GetKind(), payment.GetReceiver(openedAccount)
	return described, kind
}

// countAccountsAt returns the number of accounts at an accepted height. The key table may have later blocks.
func (s *Server) countAccountsAt(height uint64) (int, error) {
	keys, err := s.backend.GetKeyTable()
	if err != nil {
		return 0, err
	}
	return s.genesis.AccountCount + sort.Search(keys.GetSummary().OpenedCount, func(index int) bool {
		_, openingHeight := keys.GetOpening(uint32(s.genesis.AccountCount + index))
		return openingHeight > height
	}), nil
}

type accountChangesInput struct {
	ReadParameters
	From      uint32 `query:"from" doc:"The next of the previous page."`
	Limit     int    `query:"limit" default:"10000" minimum:"1" maximum:"10000"`
	Kind      string `query:"kind" enum:"open_account,set_key"`
	PublicKey string `query:"public_key" doc:"List only the changes that set this key."`
}

func (s *Server) listAccountChanges(_ context.Context, state State, input *accountChangesInput) (client.AccountChangePage, error) {
	query := keytable.Query{
		Position: int(input.From), Limit: input.Limit, LastHeight: state.AcceptedHeight,
		SkipsOpenings: input.Kind == client.KindSetKey, SkipsReplacements: input.Kind == client.KindOpenAccount,
	}
	if err := query.PublicKey.UnmarshalText([]byte(input.PublicKey)); err != nil && input.PublicKey != "" {
		return client.AccountChangePage{}, newMalformedError("public_key: %v", err)
	}
	keys, err := s.backend.GetKeyTable()
	if err != nil {
		return client.AccountChangePage{}, err
	}
	uses, next, hasMore := keys.ListChanges(query)
	page := client.AccountChangePage{Changes: []client.AccountChange{}, Next: next, HasMore: hasMore, AcceptedHeight: state.AcceptedHeight}
	for _, use := range uses {
		change := client.AccountChange{ID: use.Payment.FormatID(s.genesis.Hash), Height: use.Height, KeyHeight: use.Height + s.genesis.Parameters.Depth}
		change.Payment, change.Kind = describePayment(use.Payment, use.OpenedAccount)
		page.Changes = append(page.Changes, change)
	}
	return page, nil
}

// explainOutcome returns the limit or the rule by which outcome rejects an account change, or "".
func (s *Server) explainOutcome(outcome chain.Outcome) string {
	switch outcome {
	case chain.AccountLimit:
		return fmt.Sprintf("the network has its limit of %d accounts: %d from the genesis and %d opened ones", s.genesis.GetMaxAccountCount(), s.genesis.AccountCount, s.genesis.Parameters.OpenedAccounts)
	case chain.KeyPending:
		return "the account's previous replacement is not in force yet; wait for its key_height, and sign with that key"
	case chain.KeyReused:
		return "the account has or has had this key, and never returns to an earlier one"
	case chain.KeyLimit:
		return fmt.Sprintf("an account may replace its key %d times, and only %d times once all accounts together have made %d further replacements",
			keytable.MaxAccountReplacements, keytable.GuaranteedReplacements, keytable.MaxBorrowedReplacements)
	default:
		return ""
	}
}

// describeKeys sets the keys of account as of its AcceptedHeight. keys has the newest ones, newest first.
func (s *Server) describeKeys(account *client.Account, keys []keytable.Key) {
	if len(keys) > 1 && keys[0].FirstHeight > account.AcceptedHeight+1 {
		account.NextPublicKey, account.NextKeyHeight, keys = keys[0].PublicKey.String(), keys[0].FirstHeight, keys[1:]
	}
	key := (&chain.Transfer{Payment: chain.Payment{From: account.Index}, SenderKey: keys[0].PublicKey}).GetSenderKey(s.accounts)
	account.PublicKey, account.KeyHeight = hex.EncodeToString(key[:]), keys[0].FirstHeight
}
