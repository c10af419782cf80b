package audit

import (
	"context"
	"iter"

	"rowena.example/snownet/client"
)

const (
	// A node encodes one stream at about a million transfers a second, so prefetchStreamCount run at once.
	prefetchStreamCount, prefetchBlockCount = 4, 128
	// maxPrefetchedTransfers bounds the memory of one stream at about 30 MB. Past it, the stream waits for its reader.
	maxPrefetchedTransfers = 300_000
)

// prefetchedStream is a stream whose start a goroutine reads until isFilled is closed.
type prefetchedStream struct {
	next     func() (client.Block, error, bool)
	stop     func()
	isFilled chan struct{}
	blocks   []client.Block
	err      error
}

func prefetchStream(stream iter.Seq2[client.Block, error], noteArrival func()) *prefetchedStream {
	s := &prefetchedStream{isFilled: make(chan struct{})}
	s.next, s.stop = iter.Pull2(stream)
	go func() {
		defer close(s.isFilled)
		for transferCount := 0; transferCount < maxPrefetchedTransfers; {
			block, err, hasValue := s.next()
			if s.err = err; err != nil || !hasValue {
				return
			}
			s.blocks, transferCount = append(s.blocks, block), transferCount+len(block.Transfers)
			noteArrival()
		}
	}()
	return s
}

// yieldBlocks reports whether the stream has ended without an error, and yield has taken all of it.
func (s *prefetchedStream) yieldBlocks(yield func(client.Block, error) bool) bool {
	<-s.isFilled
	for _, block := range s.blocks {
		if !yield(block, nil) {
			return false
		}
	}
	if s.err != nil {
		yield(client.Block{}, s.err)
		return false
	}
	for block, err, hasValue := s.next(); hasValue; block, err, hasValue = s.next() {
		if !yield(block, err) || err != nil {
			return false
		}
	}
	return true
}

// streamConcurrently is Client.StreamBlocks with several requests at once. It calls noteArrival, on any goroutine, for each block that it reads ahead.
func streamConcurrently(ctx context.Context, node *client.Client, firstHeight, lastHeight uint64, noteArrival func()) iter.Seq2[client.Block, error] {
	return func(yield func(client.Block, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var streams []*prefetchedStream
		defer func() {
			cancel()
			for _, stream := range streams {
				<-stream.isFilled
				stream.stop()
			}
		}()
		for height := firstHeight; ; streams[0], streams = nil, streams[1:] {
			for ; height <= lastHeight && len(streams) < prefetchStreamCount; height += prefetchBlockCount {
				streams = append(streams, prefetchStream(node.StreamBlocks(ctx, height, min(height+prefetchBlockCount-1, lastHeight)), noteArrival))
			}
			if len(streams) == 0 || !streams[0].yieldBlocks(yield) {
				return
			}
		}
	}
}
