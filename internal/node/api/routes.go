package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"rowena.example/snownet/client"
)

// streamLookupPattern would otherwise match the look-up of a transfer with the ID "stream".
const streamLookupPattern = "GET /v1/transfers/stream"

// response is a huma output with a JSON body.
type response[T any] struct{ Body T }

// registerRoutes adds every path. huma serves the typed reads. The submissions and the streams have
// plain handlers, which huma only documents: they need a body of two shapes, or the connection.
func (s *Server) registerRoutes(metrics http.Handler) {
	api := humago.New(s.router, s.buildConfig())
	registerRead(s, api, nil, s.getTransfer, describeGet("/v1/transfers/{id}", "getTransfer",
		"Look up a transfer. 404 means that it is unknown here and safe to submit again."))
	registerRead(s, api, nil, s.getAccount, describeGet("/v1/accounts/{index}", "getAccount", "Read one account."))
	registerRead(s, api, s.accountPages, s.listAccounts, describeGet("/v1/accounts", "listAccounts", "Read consecutive accounts at one height."))
	registerRead(s, api, s.accountPages, s.listAccountChanges, describeGet("/v1/account-changes", "listAccountChanges", "Read the accepted openings and key replacements, oldest first."))
	registerRead(s, api, nil, s.getSupply, describeGet("/v1/supply", "getSupply", "Read the sum of all balances at one height."))
	registerRead(s, api, nil, s.getBlock, describeGet("/v1/blocks/{height}", "getBlock", "Read an accepted block. 410 means that no node stores it any more, and 503 that it is out of reach now."))
	registerRead(s, api, nil, s.getNetwork, describeGet("/v1/network", "getNetwork", "Read the genesis hash, the parameters and some live endpoints."))
	huma.Register(api, describeGet("/v1/status", "getStatus", "Read the node's report on itself, in any state of health."), s.getStatus)
	huma.Register(api, describeGet("/v1/traces", "listTraces", "Read when recent blocks passed each stage on this node, in any state of health."), s.listTraces)
	huma.Register(api, describeGet("/readyz", "checkReady", "200 if the node is serving, 503 otherwise."), s.checkReady)
	huma.Register(api, describeGet("/healthz", "checkAlive", "200 while the process is alive."), s.checkAlive)

	s.registerMemberRoutes(api)

	document := api.OpenAPI()
	schemas := document.Components.Schemas
	s.registerHandler(document, describePostTransfers(schemas), s.postTransfers)
	s.registerHandler(document, describeStreamTransfers(schemas), s.streamTransfers)
	s.registerHandler(document, describeStreamBlocks(schemas), s.streamBlocks)
	s.registerHandler(document, describeGetStatement(schemas), s.getStatement)
	if metrics != nil {
		document.AddOperation(describeMetrics())
		s.router.Handle("GET /metrics", metrics)
	}
	markDecimalStrings(schemas)
	describeAccountChanges(getSchema[client.Transfer](schemas), schemas)
	s.queryParameters = listQueryParameters(document)
	s.router.HandleFunc("/", s.serveUnknownRoute)
	s.router.HandleFunc(streamLookupPattern, s.serveUnknownRoute)
}

// buildConfig returns a configuration without huma's documentation page, which loads scripts from
// other hosts, and without its "$schema" links.
func (s *Server) buildConfig() huma.Config {
	config := huma.DefaultConfig("snownet node API", "1")
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Info.Description = apiDescription
	config.Components.Schemas = huma.NewMapRegistry("#/components/schemas/", nameSchema)
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer", Description: "Required over https, except by /healthz and /readyz."}}
	if s.access != nil {
		config.Security = []map[string][]string{{"token": {}}}
	}
	config.Transformers = []huma.Transformer{func(ctx huma.Context, _ string, body any) (any, error) {
		switch typed := body.(type) {
		case *apiError:
			s.completeError(typed, ctx.SetHeader)
		case client.Block, client.AccountPage, client.AccountChangePage, client.Roster, client.BlockTraces:
			if data, err := s.encodeLargeRead(ctx.Context(), body); err == nil {
				return data, nil
			}
		}
		return body, nil
	}}
	return config
}

type readInput[I any] interface {
	*I
	getReadParameters() *ReadParameters
}

type readOutput[O any] interface {
	*O
	SetChainView(client.ChainView)
}

// registerRead adds a read that runs only once the node has caught up, and has min_height and the position. If
// limit is not nil, the read holds one of its slots until the response is written.
func registerRead[I, O any, P readInput[I], Q readOutput[O]](s *Server, api huma.API, limit *concurrencyLimit,
	read func(context.Context, State, P) (O, error), operation huma.Operation,
) {
	huma.Register(api, operation, func(ctx context.Context, input *I) (*response[O], error) {
		parameters := P(input).getReadParameters()
		state, err := s.admitRequest(ctx, parameters.MinHeight, parameters.Position)
		if err != nil {
			return nil, err
		}
		if limit != nil {
			held, err := limit.acquireForRequest(ctx)
			if err != nil {
				return nil, err
			}
			defer held.setIdle(true) // The rest is the client's reading.
		}
		body, err := read(ctx, state, input)
		latest := s.getState().State // It has every block that the read reflects.
		if err := cmp.Or(checkEpoch(latest, state.Epoch), err); err != nil {
			return nil, s.convertError(err)
		}
		if _, hasOwnPosition := any(&body).(*client.Block); !hasOwnPosition {
			Q(&body).SetChainView(latest.getChainView())
		}
		return &response[O]{body}, nil
	})
}

// registerHandler adds a plain handler, which returns an error only before it has written anything.
func (s *Server) registerHandler(document *huma.OpenAPI, operation *huma.Operation, handle func(http.ResponseWriter, *http.Request) error) {
	document.AddOperation(operation)
	s.router.HandleFunc(operation.Method+" "+operation.Path, func(writer http.ResponseWriter, request *http.Request) {
		if err := handle(writer, request); err != nil {
			s.writeError(writer, err)
		}
	})
}

func (s *Server) serveUnknownRoute(writer http.ResponseWriter, request *http.Request) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		if _, pattern := s.router.Handler(&http.Request{Method: method, Host: request.Host, URL: request.URL}); pattern != "/" && pattern != streamLookupPattern {
			writer.Header().Set("Allow", method)
			s.writeError(writer, newError(http.StatusMethodNotAllowed, client.CodeMethodNotAllowed, "%.100q requires method %s", request.URL.Path, method))
			return
		}
	}
	s.writeError(writer, newError(http.StatusNotFound, client.CodeNotFound, "path %.100q does not exist; /openapi.json lists the paths", request.URL.Path).setHeight(s.getState().AcceptedHeight))
}
