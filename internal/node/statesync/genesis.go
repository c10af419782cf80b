package statesync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	genesisLockName = "download.lock"
	// genesisRetryInterval is the mean pause between attempts.
	genesisRetryInterval = 200 * time.Millisecond
)

// EnsureGenesis returns once directory holds both genesis files. If one is missing, it downloads
// the genesis with genesisHash from peers, retrying until ctx ends, and calls reportFailure after
// each failed attempt. Of the processes that share directory, one downloads and the others wait.
func (c *Client) EnsureGenesis(ctx context.Context, files vfs.FileSystem, directory string, genesisHash chain.Hash, reportFailure func(error)) error {
	isComplete := func() bool {
		return statefile.Exists(filepath.Join(directory, chain.GenesisFileName)) && statefile.Exists(filepath.Join(directory, chain.AccountsFileName))
	}
	if isComplete() {
		return nil
	}
	if err := files.MakeDirectory(directory); err != nil {
		return err
	}
	// The lock is released between attempts, so that a node without reachable peers blocks no other.
	for !isComplete() {
		err := statefile.RunLocked(ctx, files, filepath.Join(directory, genesisLockName), func() error {
			if isComplete() {
				return nil
			}
			return c.downloadGenesis(ctx, files, directory, genesisHash)
		})
		if err != nil {
			reportFailure(err)
			if clock.Sleep(ctx, genesisRetryInterval/2+rand.N(genesisRetryInterval)); ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return nil
}

// downloadGenesis takes both files from the first peer that has them and admits this node.
func (c *Client) downloadGenesis(ctx context.Context, files vfs.FileSystem, directory string, genesisHash chain.Hash) error {
	var accounts chain.Accounts
	peers := c.drawSample(0)
	genesis, err := askAny(ctx, c, peers, rand.Int(), func(peer chain.ValidatorID) (*chain.Genesis, error) {
		data, err := c.callBytes(ctx, queryTimeout, peer, methodGenesis, struct{}{})
		if err != nil {
			return nil, err
		}
		if hash := chain.ComputeHash(data); hash != genesisHash {
			return nil, fmt.Errorf("got a genesis with hash %s, expected %s", hash, genesisHash)
		}
		genesis, err := chain.DecodeGenesis(data)
		if err == nil {
			accounts, err = c.fetchAccounts(ctx, peer, genesis, excludePeer(peers, peer)...)
		}
		return genesis, err
	})
	if err != nil {
		return err
	}
	if err := statefile.Write(files, filepath.Join(directory, chain.AccountsFileName), accounts); err != nil {
		return err
	}
	return statefile.Write(files, filepath.Join(directory, chain.GenesisFileName), genesis.Bytes())
}

// fetchAccounts asks fallbackPeers only if peer is slow or fails, so that a download usually holds one lease.
func (c *Client) fetchAccounts(ctx context.Context, peer chain.ValidatorID, genesis *chain.Genesis, fallbackPeers ...chain.ValidatorID) (chain.Accounts, error) {
	peers := append([]chain.ValidatorID{peer}, fallbackPeers...)
	accounts := make(chain.Accounts, genesis.AccountCount*chain.AccountSize)
	var hasUsedFallback atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for index, destination := range splitChunks(accounts) {
		group.Go(func() error {
			return downloadFromAny(groupContext, c, peers, 0, func(ctx context.Context, peer chain.ValidatorID) ([]byte, error) {
				return c.fetchAccountsChunk(ctx, peer, index)
			}, func(source chain.ValidatorID, chunk []byte) error {
				if copy(destination, chunk); source != peer {
					hasUsedFallback.Store(true)
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("download %s: %w", chain.AccountsFileName, err)
	}
	err := genesis.VerifyAccounts(accounts)
	if err != nil && hasUsedFallback.Load() { // Chunks have no hashes, so the wrong one may be from any source.
		return c.fetchAccounts(ctx, peer, genesis)
	}
	return accounts, err
}

// fetchAccountsChunk waits while peer is busy. A slow download loses its lease between two requests,
// and would otherwise start again from its first chunk.
func (c *Client) fetchAccountsChunk(ctx context.Context, peer chain.ValidatorID, index int) ([]byte, error) {
	for {
		chunk, err := c.callBulk(ctx, peer, methodAccountsChunk, chunkRequest{Index: index})
		if !isRefusal(err, errBusy) || !clock.Sleep(ctx, genesisRetryInterval) {
			return chunk, err
		}
	}
}

func splitChunks(data []byte) [][]byte {
	return slices.Collect(slices.Chunk(data, chain.SnapshotChunkSize))
}
