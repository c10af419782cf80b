package api

import (
	"context"

	"rowena.example/snownet/client"
)

type traceRange struct {
	From uint64 `query:"from" required:"true" doc:"The first height."`
	To   uint64 `query:"to" required:"true" doc:"The last height. One request has at most 512."`
}

func (s *Server) listTraces(ctx context.Context, heights *traceRange) (*response[client.BlockTraces], error) {
	if heights.From > heights.To || heights.To-heights.From >= client.MaxTracedHeights {
		return nil, newMalformedError("from %d and to %d must name 1 to %d heights", heights.From, heights.To, client.MaxTracedHeights)
	}
	if err := s.traceReads.acquireForRequest(ctx); err != nil {
		return nil, err
	}
	traces := client.BlockTraces{Name: s.name, Traces: []client.BlockTrace{}, AcceptedHeight: s.getState().AcceptedHeight}
	if s.listBlockTraces != nil {
		traces.Traces = append(traces.Traces, s.listBlockTraces(heights.From, heights.To)...)
	}
	return &response[client.BlockTraces]{traces}, nil
}
