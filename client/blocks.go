package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxDecodedAhead bounds the blocks that are decoded concurrently, ahead of the caller. Past it the
// stream is not read.
const maxDecodedAhead = 8

type decodedBlock struct {
	block Block
	err   error
}

// readBlocks calls visit for each block, until it returns false or the block at height to is read.
func (c *Client) readBlocks(ctx context.Context, from, to uint64, headersOnly bool, visit func(Block) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from = max(from, 1)
	query := url.Values{"from": {fmt.Sprint(from)}, "to": {fmt.Sprint(to)}, "headers_only": {strconv.FormatBool(headersOnly)}}
	request := c.beginRequest(http.MethodGet, query)
	response, err := c.sendRequest(ctx, http.MethodGet, "/v1/blocks", query, nil)
	if err != nil {
		return err
	}
	defer closeBody(response)

	ordered := make(chan chan decodedBlock, maxDecodedAhead)
	go decodeBlockLines(response, from, to, ordered)
	defer func() {
		cancel()
		for range ordered { //nolint:revive // Draining waits for decodeBlockLines.
		}
	}()
	height := from
	for next := range ordered {
		decoded := <-next
		if decoded.err == nil {
			decoded.err = request.checkAnswer(&decoded.block)
		}
		if decoded.err != nil {
			return fmt.Errorf("block stream of %s at height %d: %w", c.baseURL, height, decoded.err)
		}
		if height++; !visit(decoded.block) {
			break
		}
	}
	return nil
}

// decodeBlockLines sends one channel for each line of response to ordered, which gets that line's
// block or error. It closes ordered after the block at height to, or after a read error.
func decodeBlockLines(response *http.Response, from, to uint64, ordered chan<- chan decodedBlock) {
	var decoders sync.WaitGroup
	defer close(ordered)
	defer decoders.Wait()
	reader := bufio.NewReader(response.Body)
	for height := from; to == 0 || height <= to; height++ {
		line, err := reader.ReadBytes('\n')
		result := make(chan decodedBlock, 1)
		ordered <- result
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			result <- decodedBlock{err: err}
			return
		}
		decoders.Go(func() { result <- decodeBlockLine(line, response.StatusCode) })
	}
	// Reading to the end of the body makes the connection reusable. All blocks have arrived.
	_, _ = io.CopyN(io.Discard, reader, maxErrorSize)
}

func decodeBlockLine(data []byte, statusCode int) decodedBlock {
	var line struct {
		Block
		Code    string `json:"code"`
		Message string `json:"message"`
	}
	err := json.Unmarshal(data, &line, jsontext.AllowDuplicateNames(true)) // No node writes any, and the check is slow.
	if err == nil && line.Code != "" {
		err = &Error{StatusCode: statusCode, Code: line.Code, Message: line.Message, AcceptedHeight: line.AcceptedHeight}
	}
	return decodedBlock{line.Block, err}
}
