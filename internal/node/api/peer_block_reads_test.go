package api_test

import (
	"context"
	"net"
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

func (b *silentPeerBackend) ReadBlock(height uint64) (chain.ExecutedBlock, error) {
	if !b.StoresBlock(height) {
		b.waitingCount.Add(1)
		<-b.ctx.Done()
	}
	return b.Backend.ReadBlock(height)
}

func TestBlockReadsAtASilentPeerDoNotDelayALocalOne(t *testing.T) {
	const maxBlockReads = 32
	network, node, _ := startNode(t)
	network.AcceptBlock()
	network.AcceptBlock()
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	backend := &silentPeerBackend{Backend: node, ctx: t.Context()}
	server := api.NewServer(api.Config{Genesis: network.Genesis, Backend: backend})
	server.PublishState(api.State{Health: client.HealthServing, ServesReads: true, AcceptedHeight: 2})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	goroutines.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	nodeClient := client.New("http://" + listener.Addr().String())
	for range maxBlockReads {
		goroutines.Go(func() { _, _ = nodeClient.GetBlock(t.Context(), 1) }) // The end of the test cancels it.
	}
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the reads wait for the peer", func() bool { return backend.waitingCount.Load() == maxBlockReads })
	_, err = nodeClient.GetBlock(t.Context(), 2)
	require.NoError(t, err)
}
