package api

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// ReadParameters are the query parameters of every read. huma requires an exported embedded type.
type ReadParameters struct {
	MinHeight uint64 `query:"min_height" doc:"Wait up to 2 s for this accepted height, then answer 503."`
	Position  string `query:"position" doc:"The position of the latest confirmed answer that the client got. 409 chain_replaced means that the chain no longer has that block, and 503 that this node cannot tell."`
}

func (p *ReadParameters) getReadParameters() *ReadParameters { return p }

type transferInput struct {
	ReadParameters
	ID string `path:"id" doc:"64 hexadecimal digits, or 80 for a transfer with a reference, or 144 for an account change."`
}

func (s *Server) getTransfer(ctx context.Context, state State, input *transferInput) (client.Result, error) {
	payment, sameNetwork, err := chain.ParseID(input.ID, s.genesis.Hash)
	if err != nil {
		return client.Result{}, newMalformedError("%v", err)
	}
	if !sameNetwork || int(max(payment.From, payment.GetReceiver(0))) >= s.genesis.GetMaxAccountCount() {
		return client.Result{}, newError(http.StatusNotFound, client.CodeNotFound, "transfer %s does not belong to this network", input.ID).setHeight(state.AcceptedHeight)
	}
	// The pool is checked before the history, so a transfer that is decided in between is found. state
	// was read before both, so a transfer that they show as undecided is undecided at its height.
	if pending := s.backend.DescribePending([]chain.Payment{payment})[0]; pending != NotPending {
		return s.buildPendingResult(payment, pending, state.AcceptedHeight), nil
	}
	use, err := s.findNonceUse(ctx, payment.NonceKey(), time.Now())
	if errors.Is(err, ErrNonceUnused) {
		return client.Result{}, newError(http.StatusNotFound, client.CodeNotFound, "transfer %s is unknown here; it is safe to submit it again", input.ID).setHeight(state.AcceptedHeight)
	} else if err != nil && !errors.Is(err, ErrPruned) {
		return client.Result{}, err
	}
	result, _ := s.buildResult(&waiter{Submission: Submission{Transfer: chain.Transfer{Payment: payment}}, use: use, err: err})
	return result, nil
}

type accountInput struct {
	ReadParameters
	Index uint64 `path:"index"`
}

func (s *Server) checkAccountIndex(index uint64) error {
	decoder := s.newMemberDecoder()
	count, err := decoder.accountCount, decoder.err
	if err == nil && index >= uint64(count) {
		failure := newError(http.StatusNotFound, client.CodeUnknownAccount, "account %d does not exist; the accounts are 0 to %d", index, count-1)
		return s.deferIfUndecided(failure, uint32(min(index, chain.NewAccount)), 0)
	}
	return err
}

// readAccounts calls read like Backend.ReadLedger, if the account at index exists.
func (s *Server) readAccounts(index uint64, read func(ledger Ledger, height uint64)) error {
	if err := s.checkAccountIndex(index); err != nil {
		return err
	}
	failure := ErrUnavailable // The node may have replaced its state since the check.
	err := s.backend.ReadLedger(func(ledger Ledger, height uint64) {
		if index < uint64(ledger.CountAccounts()) {
			failure = nil
			read(ledger, height)
		}
	})
	return cmp.Or(err, failure)
}

func (s *Server) getAccount(_ context.Context, _ State, input *accountInput) (account client.Account, err error) {
	account.Index = uint32(input.Index)
	var openingKey chain.PublicKey
	var openingHeight uint64
	err = s.readAccounts(input.Index, func(ledger Ledger, height uint64) {
		account.Balance, account.NextNonce, account.AcceptedHeight = ledger.GetBalance(account.Index), ledger.GetNextNonce(account.Index), height
		s.describeKeys(&account, ledger.AppendKeys(nil, account.Index, 2))
		openingKey, openingHeight = ledger.GetOpening(account.Index)
	})
	if account.OpeningKey = openingKey.String(); err == nil && !openingKey.IsZero() {
		account.NeedsOpeningKey, err = s.needsOpeningKey(openingHeight)
	}
	return account, err
}

type accountPageInput struct {
	ReadParameters
	From  uint64 `query:"from" doc:"Index of the first account."`
	Limit uint64 `query:"limit" default:"1000" minimum:"1" maximum:"100000"`
}

func (s *Server) listAccounts(_ context.Context, _ State, input *accountPageInput) (page client.AccountPage, err error) {
	balances, nextNonces := make([]uint64, 0, input.Limit), make([]uint64, 0, input.Limit)
	page.From = uint32(input.From)
	// The values are formatted after ReadLedger returns, because it delays the execution of blocks.
	err = s.readAccounts(input.From, func(ledger Ledger, height uint64) {
		page.AcceptedHeight, page.AccountCount = height, ledger.CountAccounts()
		for i := range uint32(min(input.Limit, uint64(page.AccountCount)-input.From)) {
			balances, nextNonces = append(balances, ledger.GetBalance(page.From+i)), append(nextNonces, ledger.GetNextNonce(page.From+i))
		}
	})
	page.Balances, page.NextNonces = formatDecimals(balances), formatDecimals(nextNonces)
	return page, err
}

func formatDecimals(values []uint64) []string {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = strconv.FormatUint(value, 10)
	}
	return texts
}

func (s *Server) getSupply(_ context.Context, _ State, _ *ReadParameters) (client.Supply, error) {
	supply := client.Supply{GenesisTotal: strconv.FormatUint(s.genesis.Supply, 10)}
	err := s.backend.ReadLedger(func(ledger Ledger, height uint64) {
		supply.Total, supply.AccountCount, supply.AcceptedHeight = ledger.GetSupply().String(), ledger.CountAccounts(), height
	})
	return supply, err
}

func (s *Server) getNetwork(_ context.Context, state State, _ *ReadParameters) (client.Network, error) {
	accountCount, err := s.countAccountsAt(state.AcceptedHeight)
	if err != nil {
		return client.Network{}, err
	}
	parameters := s.genesis.Parameters
	network := client.Network{
		GenesisHash: s.genesis.Hash.String(), Supply: s.genesis.Supply,
		AccountCount: accountCount, GenesisAccountCount: s.genesis.AccountCount, MaxAccountCount: s.genesis.GetMaxAccountCount(),
		Parameters: client.Parameters{
			Consensus: string(parameters.Consensus), Evidence: string(parameters.Evidence), SampleSize: parameters.SampleSize, Theta: parameters.Theta,
			Epsilon: parameters.Epsilon, QueryRate: parameters.QueryRate, Proposers: parameters.Proposers, Depth: parameters.Depth,
			SnapshotInterval: parameters.SnapshotInterval, EvictionTimeoutMs: parameters.EvictionTimeoutMs,
			Verify: string(s.verify.Resolve(parameters.Verify)), SignatureBudget: parameters.SignatureBudget,
		},
		Endpoints: []client.Endpoint{}, AcceptedHeight: state.AcceptedHeight,
	}
	endpoints := s.backend.ListEndpoints()
	for _, index := range rand.Perm(len(endpoints))[:min(len(endpoints), maxEndpoints)] {
		network.Endpoints = append(network.Endpoints, endpoints[index])
	}
	return network, nil
}

func (s *Server) getStatus(ctx context.Context, _ *struct{}) (*response[client.Status], error) {
	var status client.Status
	if err := s.statusBudget.RunLookup(ctx, func() { status = s.backend.GetStatus() }); err != nil {
		return nil, s.convertError(err)
	}
	return &response[client.Status]{status}, nil
}

func (s *Server) checkAlive(context.Context, *struct{}) (*response[client.Readiness], error) {
	return s.describeReadiness(s.getCurrentState().State), nil
}

func (s *Server) checkReady(context.Context, *struct{}) (*response[client.Readiness], error) {
	state := s.getCurrentState().State
	if !client.IsServing(state.Health) || !state.ServesReads {
		return nil, newUnavailableError(state)
	}
	return s.describeReadiness(state), nil
}

func (s *Server) describeReadiness(state State) *response[client.Readiness] {
	return &response[client.Readiness]{client.Readiness{Name: s.name, Health: state.Health, Reason: state.Reason, AcceptedHeight: state.AcceptedHeight}}
}
