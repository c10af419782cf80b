package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

const (
	// A page that has a transfer takes no further step after statementPageTime, and any other fails after statementTimeout.
	statementPageTime = time.Second
	statementTimeout  = 10 * time.Second
	// statementKeepAliveInterval is the longest silence of a stream while blocks are accepted.
	statementKeepAliveInterval = 5 * time.Second
	maxStatementReads          = 32
	maxStatementStreams        = 1024
	// A stream holds its page until its client has read it, and a page of 1,000 transfers takes 0.5 MB. So only maxLargePages
	// streams at a time have one of over smallPageSize transfers.
	smallPageSize, maxLargePages = 64, 32
)

// statementQuery is the request of GET /v1/accounts/{index}/transfers.
type statementQuery struct {
	account   uint32
	after     cursor
	limit     int
	minHeight uint64
	follows   bool
}

func parseStatementQuery(query url.Values) (parsed statementQuery, err error) {
	limitText, followText, heightText := cmp.Or(query.Get("limit"), fmt.Sprint(client.DefaultStatementLimit)), cmp.Or(query.Get("follow"), "false"), cmp.Or(query.Get("min_height"), "0")
	if parsed.limit, err = strconv.Atoi(limitText); err != nil || parsed.limit < 1 || parsed.limit > client.MaxStatementLimit {
		return parsed, newMalformedError("limit is %.40q; expected 1 to %d", limitText, client.MaxStatementLimit)
	}
	if parsed.follows, err = strconv.ParseBool(followText); err != nil {
		return parsed, newMalformedError("follow is %.40q; expected true or false", followText)
	}
	if parsed.minHeight, err = strconv.ParseUint(heightText, 10, 64); err != nil {
		return parsed, newMalformedError("min_height is %.40q; expected a block height", heightText)
	}
	parsed.after, err = parseCursor(cmp.Or(query.Get("after"), "1-0"))
	return parsed, err
}

func describeGetStatement(schemas huma.Registry) *huma.Operation {
	operation := describeGet("/v1/accounts/{index}/transfers", "getStatement",
		"Read an account's transfers in and out, oldest first. 409 means that the chain of the cursor is replaced, 410 that the next block is discarded, and 503 that it is out of reach now.")
	operation.Parameters = []*huma.Param{
		{Name: "index", In: "path", Required: true, Schema: &huma.Schema{Type: huma.TypeInteger}},
		describeQuery("after", huma.TypeString, "The next_cursor of a page, the cursor of a transfer, or HEIGHT-0 to begin at a block. The default is the start of the chain."),
		describeQuery("limit", huma.TypeInteger, fmt.Sprintf("Transfers in a page, from 1 to %d. The default is %d.", client.MaxStatementLimit, client.DefaultStatementLimit)),
		describeQuery("follow", huma.TypeBoolean, "Stream one page a line without end, waiting for new blocks. If the node ends the stream, the last line is an error."),
		describeQuery("min_height", huma.TypeInteger, "Wait up to 2 s for this accepted height, then answer 503."),
		describePosition(),
	}
	page := getSchema[client.StatementPage](schemas)
	operation.Responses = describeResponses(schemas, "One page, or with follow one page a line.", "application/json", page)
	operation.Responses["200"].Content[ndjsonType] = &huma.MediaType{Schema: &huma.Schema{OneOf: []*huma.Schema{page, getSchema[apiError](schemas)}}}
	return &operation
}

// getStatement serves GET /v1/accounts/{index}/transfers.
func (s *Server) getStatement(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	query, err := parseStatementQuery(request.URL.Query())
	index, indexErr := strconv.ParseUint(request.PathValue("index"), 10, 64)
	if indexErr != nil {
		return newMalformedError("index is %.40q; expected an account's index", request.PathValue("index"))
	} else if err != nil {
		return err
	}
	// The cursor comes first, since only its error says where to continue.
	proven, err := s.proveCursor(ctx, query.after)
	if err != nil {
		return err
	}
	admitted, err := s.admitRequest(ctx, query.minHeight, request.URL.Query().Get("position"))
	if err == nil {
		err = cmp.Or(checkEpoch(admitted, proven.Epoch), s.checkAccountIndex(index))
	}
	if err != nil {
		return err
	}
	query.account = uint32(index)
	limit := s.statementReads
	if query.follows {
		limit = s.statementStreams
	}
	held, err := limit.acquireWeighted(ctx, 1, func() {
		getConnection(ctx).slot.evict()
		cancel()
	})
	if err != nil {
		return err
	}
	defer held.release()
	pageSize := query.limit
	if query.follows {
		pageSize = min(pageSize, smallPageSize)
	}
	page, err := s.readStatementPage(ctx, &query, admitted, pageSize)
	if held.setIdle(true); err != nil {
		return err
	}
	output := newLineWriter(writer)
	defer output.finish()
	if !query.follows || request.Method == http.MethodHead {
		writer.Header().Set("Content-Type", "application/json")
		output.writeLine(page.encoded)
		return nil
	}
	s.followStatement(ctx, output, held, &query, admitted, page)
	return nil
}

// statementPage is the JSON of a client.StatementPage.
type statementPage struct {
	encoded       json.RawMessage
	transferCount int
}

// followStatement writes page and those after it, until the client has gone or an error is the last line.
func (s *Server) followStatement(ctx context.Context, output *lineWriter, held *slot, query *statementQuery, admitted State, page statementPage) {
	isLarge := false
	releaseLargePage := func() {
		if isLarge {
			s.largePages.Release(1)
		}
		isLarge = false
	}
	defer releaseLargePage()
	for writtenAt := (time.Time{}); ; {
		if page.transferCount > 0 || time.Since(writtenAt) >= statementKeepAliveInterval {
			if output.writeLine(page.encoded); !output.flush() {
				return
			}
			writtenAt = time.Now()
		}
		page.encoded = nil
		releaseLargePage()
		held.setIdle(query.after.next.Height > s.getState().AcceptedHeight+1) // Such a stream may not notice that its client has gone.
		state, err := s.waitForHeight(ctx, query.after.next.Height)
		if err = cmp.Or(ctx.Err(), err); err == nil {
			pageSize := query.limit
			if isLarge = page.transferCount >= smallPageSize && s.largePages.TryAcquire(1); !isLarge {
				pageSize = min(pageSize, smallPageSize)
			}
			state.Epoch = admitted.Epoch
			page, err = s.readStatementPage(ctx, query, state, pageSize)
		}
		if held.setIdle(true); err != nil {
			failure := s.convertError(err)
			s.completeError(failure, output.writer.Header().Set)
			output.writeLine(failure)
			return
		}
	}
}

// readStatementPage reads at most size transfers up to state.AcceptedHeight, and advances query.after. A failure after the first transfer only ends the page.
func (s *Server) readStatementPage(requestCtx context.Context, query *statementQuery, state State, size int) (page statementPage, err error) {
	ctx, cancel := context.WithTimeout(requestCtx, statementTimeout)
	defer cancel()
	statement := chain.Statement{Account: query.account, LastHeight: state.AcceptedHeight, Limit: size, Next: query.after.next}
	for startedAt := time.Now(); err == nil && !statement.IsFinished() && (len(statement.Entries) == 0 || time.Since(startedAt) < statementPageTime); {
		if err = s.backend.ExtendStatement(ctx, &statement); err == nil && !statement.IsFinished() && ctx.Err() != nil {
			err = fmt.Errorf("%w: no archive node has indexed the blocks from height %d on, and their scan takes too long", ErrUnavailable, statement.Next.Height)
		}
	}
	latest := s.getState().State
	if epochErr := checkEpoch(latest, state.Epoch); epochErr != nil || err != nil && len(statement.Entries) == 0 {
		return page, cmp.Or(epochErr, err)
	}
	page.transferCount = len(statement.Entries)
	encodePage := func() { page.encoded, err = json.Marshal(s.describeStatement(query, &statement, state, latest)) }
	if page.transferCount == 0 { // Every stream has such a page for each block.
		encodePage()
		return page, err
	}
	turnErr := s.readBudget.runTurn(requestCtx, encodePage)
	return page, cmp.Or(turnErr, err)
}

// describeStatement returns the page of a statement that was read under state, and advances query.after.
func (s *Server) describeStatement(query *statementQuery, statement *chain.Statement, state, latest State) client.StatementPage {
	next := cursor{next: statement.Next}
	if s.issuesPositions(query.after) {
		next.position = state.getChainView().Position
	}
	page := client.StatementPage{
		Account: query.account, Transfers: make([]client.StatementTransfer, len(statement.Entries)), NextCursor: next.String(),
		HasMore: statement.Next.Height <= state.AcceptedHeight, FromHeight: query.after.next.Height, ThroughHeight: min(statement.Next.Height-1, state.AcceptedHeight),
		AcceptedHeight: state.AcceptedHeight, ChainView: latest.getChainView(),
	}
	positionText := next.position.String()
	for index, entry := range statement.Entries {
		page.Transfers[index] = client.StatementTransfer{
			ID: entry.FormatID(s.genesis.Hash), Height: entry.Height, Index: entry.Index, TimeUnixMs: entry.TimeMs,
			Cursor: formatCursor(chain.Location{Height: entry.Height, Index: entry.Index + 1}, positionText),
		}
		page.Transfers[index].Payment, page.Transfers[index].Kind = describePayment(entry.Payment, entry.OpenedAccount)
		page.Transfers[index].Status, page.Transfers[index].Reason = describeOutcome(entry.Outcome)
	}
	query.after = next
	return page
}
