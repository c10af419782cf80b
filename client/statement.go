package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// DefaultStatementLimit and MaxStatementLimit count the transfers of one StatementPage.
const (
	DefaultStatementLimit = 100
	MaxStatementLimit     = 1000
)

// StatementPage is consecutive transfers from or to one account, in the chain's order.
type StatementPage struct {
	Account   uint32              `json:"account"`
	Transfers []StatementTransfer `json:"transfers" doc:"Oldest first, rejected ones included. Empty only if has_more is false."`
	// NextCursor is valid on every node, and names its chain. On another, it gets ErrChainReplaced with an Error.ResumeCursor.
	NextCursor     string `json:"next_cursor" doc:"Pass it as after, on any node, to get the following transfers, also those of future blocks."`
	HasMore        bool   `json:"has_more" doc:"False if the page reaches accepted_height."`
	FromHeight     uint64 `json:"from_height" doc:"The height at which the page begins."`
	ThroughHeight  uint64 `json:"through_height" doc:"With the pages before it, the page has every transfer of the account up to this height."`
	AcceptedHeight uint64 `json:"accepted_height"`
	ChainView
}

// StatementTransfer is one transfer of a StatementPage. It has moved its amount only if its Status is StatusAccepted.
type StatementTransfer struct {
	ID string `json:"id"`
	Payment
	Kind       string `json:"kind,omitempty" enum:"open_account,set_key" doc:"Absent for a transfer. The to of an accepted opening is the new account, and that of any other account change its from."`
	Status     string `json:"status" enum:"accepted,rejected"`
	Reason     string `json:"reason,omitempty" enum:"insufficient_funds,nonce_conflict,nonce_expired,account_limit,key_pending,key_reused,key_limit"`
	Height     uint64 `json:"height"`
	Index      int    `json:"index" doc:"Position among the transfers of its block, from 0."`
	TimeUnixMs int64  `json:"time_unix_ms,omitempty" doc:"That of its block."`
	Cursor     string `json:"cursor" doc:"Pass it as after to resume after this transfer."`
}

func buildStatementRequest(account uint32, after string, limit int) (path string, query url.Values) {
	query = url.Values{}
	if after != "" {
		query.Set("after", after)
	}
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	return fmt.Sprintf("/v1/accounts/%d/transfers", account), query
}

// GetStatement returns up to limit transfers of account, or DefaultStatementLimit for 0. They follow the cursor after, or
// begin with the chain if it is "". A page may be short although it HasMore. A stalled node's page is CodeUnavailable.
func (c *Client) GetStatement(ctx context.Context, account uint32, after string, limit int) (StatementPage, error) {
	path, query := buildStatementRequest(account, after, limit)
	page, err := getJSON[StatementPage](ctx, c, path, query)
	short, err := c.shortenCursor(ctx, after, err)
	if short != nil {
		query.Set("after", short.text)
		if page, err = getJSON[StatementPage](ctx, c, path, query); err == nil {
			err = short.extendCursors(&page)
		}
	}
	return matchFirstPage(page, err, account, after)
}

// matchFirstPage is matchAnswer for the first page that a request for the statement of account gets.
func matchFirstPage(page StatementPage, err error, account uint32, after string) (StatementPage, error) {
	heightText, _, _ := strings.Cut(cmp.Or(after, "1"), "-")
	page, err = matchAnswer(page, err, "from_height", fmt.Sprint(page.FromHeight), strings.TrimLeft(heightText, "0"))
	return matchAnswer(page, err, "account", page.Account, account)
}

// FollowStatement yields one result of GetStatement after another, and waits for new blocks until ctx ends. An idle account
// gets an empty page every few seconds. An error is the last value; to resume, pass the last NextCursor to any node.
func (c *Client) FollowStatement(ctx context.Context, account uint32, after string, limit int) iter.Seq2[StatementPage, error] {
	return func(yield func(StatementPage, error) bool) {
		path, query := buildStatementRequest(account, after, limit)
		query.Set("follow", "true")
		request := c.beginRequest(http.MethodGet, query)
		response, err := c.sendRequest(ctx, http.MethodGet, path, query, nil)
		short, err := c.shortenCursor(ctx, after, err)
		if short != nil {
			query.Set("after", short.text)
			response, err = c.sendRequest(ctx, http.MethodGet, path, query, nil)
		}
		if err != nil {
			yield(StatementPage{}, err)
			return
		}
		defer closeBody(response)
		for decoder, isFirst := json.NewDecoder(response.Body), true; ; isFirst = false {
			var line struct {
				StatementPage
				Code    string `json:"code"`
				Message string `json:"message"`
			}
			switch err = decoder.Decode(&line); {
			case errors.Is(err, io.EOF):
				err = io.ErrUnexpectedEOF
			case err == nil && line.Code != "":
				err = &Error{StatusCode: response.StatusCode, Code: line.Code, Message: line.Message, AcceptedHeight: line.AcceptedHeight}
			case err == nil:
				err = request.checkAnswer(&line.StatementPage)
			}
			if err == nil && short != nil {
				err = short.extendCursors(&line.StatementPage)
			}
			if isFirst {
				_, err = matchFirstPage(line.StatementPage, err, account, after)
			}
			if err != nil {
				yield(StatementPage{}, fmt.Errorf("statement stream of %s: %w", c.baseURL, err))
				return
			} else if !yield(line.StatementPage, nil) {
				return
			}
		}
	}
}
