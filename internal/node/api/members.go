package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"rowena.example/snownet/client"
)

const maxOperatorRequestBytes = 4 << 10

// ErrForbidden is the error of Backend.BeginDrain and Backend.ChangeArchives for a wrong token.
var ErrForbidden = errors.New("the token is not an operator's signature of this request")

func (s *Server) registerMemberRoutes(api huma.API, paged readBounds) {
	registerRead(s, api, paged, s.getRoster, describeGet("/v1/roster", "getRoster", "List every validator of the roster, with its addresses."))
	drain := describeGet("/v1/drain", "drain", "Make the node leave the roster and exit. Only the operator has the token.")
	drain.Method, drain.MaxBodyBytes = http.MethodPost, maxOperatorRequestBytes
	huma.Register(api, drain, s.postDrain)
	archives := describeGet("/v1/archives", "changeArchives", "Propose a change of the archive set. Only the operator has the token.")
	archives.Method, archives.MaxBodyBytes = http.MethodPost, maxOperatorRequestBytes
	huma.Register(api, archives, s.postArchives)
}

func (s *Server) getRoster(_ context.Context, _ State, _ *ReadParameters) (client.Roster, error) {
	members, height, err := s.backend.ListMembers()
	return client.Roster{GenesisHash: s.genesis.Hash.String(), Members: members, AcceptedHeight: height}, err
}

func (s *Server) postDrain(_ context.Context, input *struct{ Body client.DrainRequest }) (*response[client.Readiness], error) {
	return s.answerOperator(func() error { return s.backend.BeginDrain(input.Body.Token) })
}

func (s *Server) postArchives(_ context.Context, input *struct{ Body client.ArchiveChange }) (*response[client.Readiness], error) {
	return s.answerOperator(func() error { return s.backend.ChangeArchives(input.Body) })
}

// answerOperator converts the result of call, which verifies a token.
func (s *Server) answerOperator(call func() error) (*response[client.Readiness], error) {
	var err error
	s.smallReadBudget.runWithoutTurn(maxSmallReadCost, func() { err = call() })
	if errors.Is(err, ErrForbidden) {
		return nil, newError(http.StatusForbidden, client.CodeForbidden, "%v", err)
	} else if err != nil {
		return nil, s.convertError(err)
	}
	return s.describeReadiness(s.getCurrentState().State), nil
}
