package api

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"path"
	"reflect"
	"sync"
	"time"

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
	small, paged := readBounds{budget: s.smallReadBudget, maxCost: maxSmallReadCost}, readBounds{s.readBudget, checkBurst, s.accountPages}
	registerRead(s, api, small, s.getTransfer, describeGet("/v1/transfers/{id}", "getTransfer",
		"Look up a transfer. 404 means that it is unknown here and safe to submit again."))
	registerRead(s, api, small, s.getAccount, describeGet("/v1/accounts/{index}", "getAccount", "Read one account."))
	registerRead(s, api, paged, s.listAccounts, describeGet("/v1/accounts", "listAccounts", "Read consecutive accounts at one height."))
	registerRead(s, api, paged, s.listAccountChanges, describeGet("/v1/account-changes", "listAccountChanges", "Read the accepted openings and key replacements, oldest first."))
	registerRead(s, api, small, s.getSupply, describeGet("/v1/supply", "getSupply", "Read the sum of all balances at one height."))
	registerRead(s, api, small, s.getBlock, describeGet("/v1/blocks/{height}", "getBlock", "Read an accepted block. 410 means that no node stores it any more, and 503 that it is out of reach now."))
	registerRead(s, api, readBounds{budget: s.networkBudget, maxCost: checkBurst}, s.getNetwork, describeGet("/v1/network", "getNetwork", "Read the genesis hash, the parameters and some live endpoints."))
	huma.Register(api, describeGet("/v1/status", "getStatus", "Read the node's report on itself, in any state of health."), s.getStatus)
	huma.Register(api, describeGet("/v1/traces", "listTraces", "Read when recent blocks passed each stage on this node, in any state of health."), s.listTraces)
	huma.Register(api, describeGet("/readyz", "checkReady", "200 if the node is serving, 503 otherwise."), s.checkReady)
	huma.Register(api, describeGet("/healthz", "checkAlive", "200 while the process is alive."), s.checkAlive)

	s.registerMemberRoutes(api, paged)

	document := api.OpenAPI()
	schemas := document.Components.Schemas
	s.registerHandler(document, describePostTransfers(schemas), s.postTransfers)
	s.registerHandler(document, describeStreamTransfers(schemas), s.streamTransfers)
	s.registerHandler(document, describeStreamBlocks(schemas), s.streamBlocks)
	s.registerHandler(document, describeGetStatement(schemas), s.getStatement)
	if metrics != nil {
		s.registerHandler(document, describeMetrics(), func(writer http.ResponseWriter, request *http.Request) error {
			err := s.metricReads.acquireForRequest(request.Context())
			if err == nil {
				s.readBudget.runWithoutTurn(checkBurst, func() {
					getConnection(request.Context()).setRequestSlotsIdle() // Only the client's reading takes long.
					metrics.ServeHTTP(writer, request)
				})
			}
			return err
		})
	}
	markDecimalStrings(schemas)
	describeAccountChanges(getSchema[client.Transfer](schemas), schemas)
	s.queryParameters = listQueryParameters(document)
	s.registerDocument(document)
	s.router.HandleFunc("/", s.serveUnknownRoute)
	s.router.HandleFunc(streamLookupPattern, s.serveUnknownRoute)
}

// registerDocument serves each form of document, and encodes it once. huma's own handlers do that in every request that
// arrives before the first has ended, and without a lock.
func (s *Server) registerDocument(document *huma.OpenAPI) {
	for name, encode := range map[string]func() ([]byte, error){
		"openapi.json": document.MarshalJSON, "openapi-3.0.json": document.Downgrade, "openapi.yaml": document.YAML, "openapi-3.0.yaml": document.DowngradeYAML,
	} {
		encode = sync.OnceValues(encode)
		s.router.HandleFunc("GET /"+name, func(writer http.ResponseWriter, _ *http.Request) {
			data, err := encode()
			if err != nil {
				s.writeError(writer, err)
				return
			}
			writer.Header().Set("Content-Type", "application/openapi+"+path.Ext(name)[1:])
			_, _ = writer.Write(data) // It fails only if the client has gone.
		})
	}
}

// buildConfig returns a configuration without huma's documentation page, which loads scripts from
// other hosts, and without its "$schema" links.
func (s *Server) buildConfig() huma.Config {
	config := huma.DefaultConfig("snownet node API", "1")
	config.OpenAPIPath, config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", "", nil
	config.Info.Description = apiDescription
	config.Components.Schemas = huma.NewMapRegistry("#/components/schemas/", nameSchema)
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[packedBlock](), reflect.TypeFor[client.Block]())
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer", Description: "Required over https, except by /healthz and /readyz."}}
	if s.access != nil {
		config.Security = []map[string][]string{{"token": {}}}
	}
	config.Formats = map[string]huma.Format{jsonType: jsonFormat, "json": jsonFormat}
	config.Transformers = []huma.Transformer{func(ctx huma.Context, _ string, body any) (any, error) {
		defer getConnection(ctx.Context()).setRequestSlotsIdle() // The rest is the client's reading.
		switch typed := body.(type) {
		case *apiError:
			s.completeError(typed, ctx.SetHeader)
		case packedBlock:
			return bodyWriter(func(writer io.Writer) error {
				return s.writeBlock(typed, func(data []byte) error {
					_, err := writer.Write(data)
					return err
				}, getConnection(ctx.Context()).requestSlots...)
			}), nil
		case client.AccountPage, client.AccountChangePage, client.Roster, client.BlockTraces:
			if data, err := s.encodeLargeRead(context.WithoutCancel(ctx.Context()), body); err == nil {
				return data, nil
			}
		}
		return body, nil
	}}
	return config
}

// bodyWriter is a response body that writes its own JSON.
type bodyWriter func(io.Writer) error

// jsonFormat writes a json.RawMessage as it is, where huma would scan and copy it outside the budget.
var jsonFormat = huma.Format{Unmarshal: json.Unmarshal, Marshal: func(writer io.Writer, value any) (err error) {
	switch typed := value.(type) {
	case bodyWriter:
		err = typed(writer)
	case json.RawMessage:
		_, err = writer.Write(append(typed, '\n'))
	case *apiError: // Thousands of connections may get 429. For a small read, the new stack would cost a fifth of its time.
		runOnNewStack(func() { err = huma.DefaultJSONFormat.Marshal(writer, value) })
	default:
		err = huma.DefaultJSONFormat.Marshal(writer, value)
	}
	return err
}}

type readInput[I any] interface {
	*I
	getReadParameters() *ReadParameters
}

type readOutput[O any] interface {
	*O
	SetChainView(client.ChainView)
}

// readBounds has the arguments of checkBudget.runWithoutTurn for a read. If limit is not nil, the read holds one
// of its slots until the response is written.
type readBounds struct {
	budget  *checkBudget
	maxCost time.Duration
	limit   *concurrencyLimit
}

// registerRead adds a read that runs only once the node has caught up, and has min_height and the position.
func registerRead[I, O any, P readInput[I], Q readOutput[O]](s *Server, api huma.API, bounds readBounds,
	read func(context.Context, State, P) (O, error), operation huma.Operation,
) {
	huma.Register(api, operation, func(ctx context.Context, input *I) (*response[O], error) {
		parameters := P(input).getReadParameters()
		state, err := s.admitRequest(ctx, parameters.MinHeight, parameters.Position)
		if err != nil {
			return nil, err
		}
		if bounds.limit != nil {
			if err := bounds.limit.acquireForRequest(ctx); err != nil {
				return nil, err
			}
		}
		var body O
		bounds.budget.runWithoutTurn(bounds.maxCost, func() { body, err = read(ctx, state, input) })
		latest := s.getState().State // It has every block that the read reflects.
		if err := cmp.Or(checkEpoch(latest, state.Epoch), err); err != nil {
			return nil, s.convertError(err)
		}
		if _, hasOwnPosition := any(&body).(*packedBlock); !hasOwnPosition {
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
