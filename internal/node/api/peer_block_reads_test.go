package api_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// silentPeerBackend lacks block 1, and waits for a peer until ctx ends.
type silentPeerBackend struct {
	api.Backend
	ctx          context.Context
	waitingCount atomic.Int64
}

func (b *silentPeerBackend) StoresBlock(height uint64) bool { return height > 1 }

func (b *silentPeerBackend) ReadBlock(ctx context.Context, height uint64) (chain.ExecutedBlock, error) {
	if !b.StoresBlock(height) {
		b.waitingCount.Add(1)
		<-b.ctx.Done()
	}
	return b.Backend.ReadBlock(ctx, height)
}

// checkLocalReadBesidePeerReads asserts that read gets the stored block 2 while slotCount reads of block 1 wait for a silent peer.
func checkLocalReadBesidePeerReads(t *testing.T, slotCount int64, read func(nodeClient *client.Client, height uint64) error) {
	network, node, _ := startNode(t)
	network.AcceptBlock()
	network.AcceptBlock()
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	backend := &silentPeerBackend{Backend: node, ctx: t.Context()}
	server := api.NewServer(api.Config{Genesis: network.Genesis, Backend: backend})
	server.PublishState(api.State{Health: client.HealthServing, ServesReads: true, IsConfirmed: true, AcceptedHeight: 2})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	goroutines.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	nodeClient := client.New("http://" + listener.Addr().String())
	for range slotCount {
		goroutines.Go(func() { _ = read(nodeClient, 1) }) // The end of the test cancels it.
	}
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the reads wait for the peer", func() bool { return backend.waitingCount.Load() == slotCount })
	require.NoError(t, read(nodeClient, 2))
}

func TestBlockReadsAtASilentPeerDoNotDelayALocalOne(t *testing.T) {
	const maxBlockReads = 32
	checkLocalReadBesidePeerReads(t, maxBlockReads, func(nodeClient *client.Client, height uint64) error {
		_, err := nodeClient.GetBlock(t.Context(), height)
		return err
	})
}

func TestBlockStreamsAtASilentPeerDoNotDelayALocalOne(t *testing.T) {
	const maxBlockStreams = 64
	checkLocalReadBesidePeerReads(t, maxBlockStreams, func(nodeClient *client.Client, height uint64) error {
		for _, err := range nodeClient.StreamBlocks(t.Context(), height, height) {
			return err
		}
		return io.ErrUnexpectedEOF
	})
}

// prunedHeaderBackend stores no block, and its read of header 2 waits for a peer until ctx ends.
type prunedHeaderBackend struct {
	api.Backend
	ctx context.Context
}

func (*prunedHeaderBackend) StoresBlock(uint64) bool { return false }

func (b *prunedHeaderBackend) ReadHeader(ctx context.Context, height uint64) (chain.Header, chain.Hash, error) {
	if height == 2 {
		<-b.ctx.Done()
	}
	return b.Backend.ReadHeader(ctx, height)
}

func TestHeaderStreamFlushesBeforeItWaitsForAPeer(t *testing.T) {
	network, node, _ := startNode(t)
	network.AcceptBlock()
	network.AcceptBlock()
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	server := api.NewServer(api.Config{Genesis: network.Genesis, Backend: &prunedHeaderBackend{Backend: node, ctx: t.Context()}})
	server.PublishState(api.State{Health: client.HealthServing, ServesReads: true, IsConfirmed: true, AcceptedHeight: 2})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	goroutines.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	response, err := (&http.Client{Timeout: apitest.WaitTimeout}).Get("http://" + listener.Addr().String() + "/v1/blocks?from=1&to=2&headers_only=true")
	require.NoError(t, err)
	defer func() { assert.NoError(t, response.Body.Close()) }()
	line, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, `"height":1,`)
}
