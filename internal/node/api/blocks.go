package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// headersPerFlush is the number of headers, about 300 bytes each, that share one write deadline.
const headersPerFlush = 1024

var changeKindNames = map[chain.ChangeKind]string{
	chain.Join: "join", chain.Leave: "leave", chain.Evict: "evict", chain.Survive: "survive",
	chain.Announce: "announce", chain.Activate: "activate",
	chain.AddArchive: "add_archive", chain.RemoveArchive: "remove_archive", chain.Discard: "discard", chain.RecordSpans: "record_spans",
	chain.DisableArchives: "disable_archives",
}

type blockInput struct {
	ReadParameters
	Height     uint64 `path:"height" minimum:"1"`
	Signatures bool   `query:"signatures" doc:"Include each transfer's signature."`
}

func (s *Server) getBlock(ctx context.Context, state State, input *blockInput) (packedBlock, error) {
	if input.Height > state.AcceptedHeight {
		return packedBlock{}, newError(http.StatusNotFound, client.CodeNotFound,
			"block %d is not accepted here yet; the accepted height is %d", input.Height, state.AcceptedHeight).setHeight(state.AcceptedHeight)
	}
	limit := s.blockReads
	if !s.backend.StoresBlock(input.Height) { // A wait for silent peers must not delay reads of stored blocks.
		limit = s.peerBlockReads
	}
	if err := limit.acquireForRequest(ctx); err != nil {
		return packedBlock{}, err
	}
	return s.readBlock(ctx, input.Height, input.Signatures)
}

func (s *Server) readBlock(ctx context.Context, height uint64, hasSignatures bool) (block packedBlock, err error) {
	s.readBudget.runWithoutTurn(s.getMaxReadCost(height), func() {
		var executed chain.ExecutedBlock
		if executed, err = s.backend.ReadBlock(ctx, height); err != nil {
			err = fmt.Errorf("block %d: %w", height, err)
		} else {
			block = s.describeBlock(executed, hasSignatures)
		}
	})
	return block, err
}

// getMaxReadCost leaves the bound on a block that is not stored here to the byte rate of its source.
func (s *Server) getMaxReadCost(height uint64) time.Duration {
	if s.backend.StoresBlock(height) {
		return checkBurst
	}
	return maxSmallReadCost
}

func (s *Server) describeBlock(executed chain.ExecutedBlock, hasSignatures bool) packedBlock {
	block := packedBlock{client.Block{BlockHeader: s.describeHeader(executed.Header, executed.ID)}, packTransfers(executed, hasSignatures)}
	for _, change := range executed.Changes {
		block.RosterChanges = append(block.RosterChanges, client.RosterChange{
			Kind: changeKindNames[change.Kind], Name: change.Validator.Name, Site: change.Validator.Site, ValidatorID: change.Validator.ID.String(),
			RuleVersion: uint8(change.Rules),
		})
	}
	return block
}

func (s *Server) describeHeader(header chain.Header, id chain.Hash) client.BlockHeader {
	state := s.getState()
	described := client.BlockHeader{
		ID: id.String(), ParentID: header.Parent.String(), Height: header.Height, Epoch: header.Epoch, RuleVersion: uint8(header.Rules),
		ProposerName: s.findProposerName(header.Proposer), TimeUnixMs: header.TimeMs, Format: uint8(header.Format),
		Proposer: header.Proposer.String(), Digest: header.Digest.String(), AcceptedHeight: state.AcceptedHeight,
	}
	described.Position = client.Position{Height: header.Height, BlockID: described.ID, Epoch: header.Epoch}
	described.Unconfirmed = client.NegatedBool(!state.IsConfirmed)
	if !header.SnapshotHash.IsZero() {
		described.SnapshotHash = header.SnapshotHash.String()
	}
	return described
}

// findProposerName returns "" for a validator that is neither in the roster nor in the genesis.
func (s *Server) findProposerName(id chain.ValidatorID) (name string) {
	if s.findValidatorName != nil {
		name = s.findValidatorName(id)
	}
	for index := 0; name == "" && index < len(s.genesis.Validators); index++ {
		if validator := &s.genesis.Validators[index]; validator.ID == id {
			name = validator.Name
		}
	}
	return name
}

// blockRange is the query of GET /v1/blocks. If to is 0, the range has no end.
type blockRange struct {
	from, to, minHeight uint64
	headersOnly         bool
}

func parseBlockRange(query url.Values) (blocks blockRange, err error) {
	for _, parameter := range []struct {
		name  string
		value *uint64
	}{{"from", &blocks.from}, {"to", &blocks.to}, {"min_height", &blocks.minHeight}} {
		if text := query.Get(parameter.name); text != "" {
			if *parameter.value, err = strconv.ParseUint(text, 10, 64); err != nil {
				return blocks, newMalformedError("%s is %.40q; expected a block height", parameter.name, text)
			}
		}
	}
	if text := query.Get("headers_only"); text != "" {
		if blocks.headersOnly, err = strconv.ParseBool(text); err != nil {
			return blocks, newMalformedError("headers_only is %.40q; expected true or false", text)
		}
	}
	if blocks.from = max(blocks.from, 1); blocks.to != 0 && blocks.to < blocks.from {
		return blocks, newMalformedError("to=%d is below from=%d", blocks.to, blocks.from)
	}
	return blocks, nil
}

// streamBlocks serves GET /v1/blocks. An error after the response has begun is its last line.
func (s *Server) streamBlocks(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	blocks, err := parseBlockRange(request.URL.Query())
	if err != nil {
		return err
	}
	admitted, err := s.admitRequest(ctx, blocks.minHeight, request.URL.Query().Get("position"))
	if err != nil {
		return err
	}
	held, err := s.blockStreams.acquireWeighted(ctx, 1, func() {
		getConnection(ctx).slot.evict()
		cancel() // net/http does not notice the closed connection if the client has sent further bytes.
	})
	if err != nil {
		return err
	}
	defer func() { held.release() }() // exchangeStreamSlot may replace held.

	output, hasBegun := newLineWriter(writer), false
	if request.Method == http.MethodHead {
		return nil // Nothing would be written, so nothing would show that the client has gone.
	}
	defer output.finish()
	for height := blocks.from; blocks.to == 0 || height <= blocks.to; height++ {
		// A wait for a peer would count against the write deadline of the buffered headers.
		needsPeer := held.limit == s.peerBlockStreams && !s.backend.StoresBlock(height)
		if hasBegun && (!blocks.headersOnly || needsPeer || height%headersPerFlush == 0) || height > s.getState().AcceptedHeight {
			if hasBegun = true; !output.flush() {
				return nil
			}
		}
		// A wait for a distant height writes nothing, and so may not notice that the client has gone.
		held.setIdle(height > s.getState().AcceptedHeight+1)
		if held, err = s.exchangeStreamSlot(ctx, held, height); err == nil {
			err = s.writeBlockLine(ctx, output, held, height, blocks.headersOnly, admitted.Epoch)
		}
		held.setIdle(true)
		if err != nil && !hasBegun {
			return err
		} else if err != nil {
			failure := s.convertError(err)
			s.completeError(failure, writer.Header().Set)
			output.writeLine(failure)
			break
		}
		hasBegun = true
	}
	return nil
}

// exchangeStreamSlot returns the slot with which a stream reads height. At the first block that needs a peer, the stream
// exchanges held for a slot of peerBlockStreams and keeps that, so that silent peers do not delay streams of stored blocks.
// With an error it returns held, released.
func (s *Server) exchangeStreamSlot(ctx context.Context, held *slot, height uint64) (*slot, error) {
	if held.limit == s.peerBlockStreams || height > s.getState().AcceptedHeight || s.backend.StoresBlock(height) {
		return held, nil
	}
	held.release()
	peerSlot, err := s.peerBlockStreams.acquireWeighted(ctx, 1, held.evict)
	if err != nil {
		return held, err
	}
	return peerSlot, nil
}

// writeBlockLine waits until height is accepted, and writes its block or header. held is the slot of the stream.
func (s *Server) writeBlockLine(ctx context.Context, output *lineWriter, held *slot, height uint64, headersOnly bool, epoch uint32) error {
	_, err := s.waitForHeight(ctx, height)
	if ctx.Err() != nil {
		return ErrUnavailable
	} else if err != nil {
		return err
	}
	var block packedBlock
	if headersOnly {
		s.readBudget.runWithoutTurn(s.getMaxReadCost(height), func() { block.BlockHeader, err = s.readHeader(ctx, height) })
	} else {
		block, err = s.readBlock(ctx, height, false)
	}
	if err := cmp.Or(err, checkEpoch(s.getState().State, epoch)); err != nil {
		return err
	}
	if !headersOnly {
		output.err = s.writeBlock(block, func(data []byte) error {
			output.writeEncoded(data)
			output.flush() // The wait for the next turn must not count against the write deadline.
			return output.err
		}, held)
		return nil
	}
	line, err := s.encodeLargeRead(ctx, block.BlockHeader)
	if err == nil {
		held.setIdle(true)
		output.writeLine(line)
	}
	return err
}

func (s *Server) readHeader(ctx context.Context, height uint64) (client.BlockHeader, error) {
	header, id, err := s.backend.ReadHeader(ctx, height)
	if err != nil {
		return client.BlockHeader{}, fmt.Errorf("block %d: %w", height, err)
	}
	return s.describeHeader(header, id), nil
}
