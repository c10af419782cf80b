package statesync

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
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
	peers, accountsPath := c.drawSample(0), filepath.Join(directory, chain.AccountsFileName)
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
			err = vfs.ReplaceFile(files, accountsPath, accountsPath+vfs.TemporarySuffix, func(file vfs.File) error {
				if err := c.fetchAccounts(ctx, file, peer, genesis, excludePeer(peers, peer)...); err != nil {
					return err
				}
				return vfs.ReplaceTail(file, int64(genesis.AccountCount)*chain.AccountSize)
			})
		}
		return genesis, err
	})
	if err != nil {
		return err
	}
	return statefile.Write(files, filepath.Join(directory, chain.GenesisFileName), genesis.Bytes())
}

// fetchAccounts writes the accounts to file. It asks fallbackPeers only if peer is slow or fails, so that a download usually holds one lease.
func (c *Client) fetchAccounts(ctx context.Context, file vfs.File, peer chain.ValidatorID, genesis *chain.Genesis, fallbackPeers ...chain.ValidatorID) error {
	peers, size := append([]chain.ValidatorID{peer}, fallbackPeers...), int64(genesis.AccountCount)*chain.AccountSize
	var hasUsedFallback atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for offset := int64(0); offset < size && groupContext.Err() == nil; offset += chain.SnapshotChunkSize {
		group.Go(func() error {
			return downloadFromAny(groupContext, c, peers, 0, func(ctx context.Context, peer chain.ValidatorID) ([]byte, error) {
				return c.fetchAccountsChunk(ctx, peer, int(offset/chain.SnapshotChunkSize))
			}, func(source chain.ValidatorID, chunk []byte) error {
				if source != peer {
					hasUsedFallback.Store(true)
				}
				_, err := file.WriteAt(chunk, offset)
				return err
			})
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("download %s: %w", chain.AccountsFileName, err)
	}
	hasher := sha256.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(file, 0, size)); err != nil {
		return err
	}
	err := genesis.VerifyAccountsHash(chain.Hash(hasher.Sum(nil)))
	if err != nil && hasUsedFallback.Load() { // Chunks have no hashes, so the wrong one may be from any source.
		return c.fetchAccounts(ctx, file, peer, genesis)
	}
	return err
}

// fetchAccountsChunk waits while peer is busy. A slow download loses its lease between two requests,
// and would otherwise start again from its first chunk.
func (c *Client) fetchAccountsChunk(ctx context.Context, peer chain.ValidatorID, index int) ([]byte, error) {
	for {
		chunk, err := c.callBulk(ctx, peer, methodAccountsChunk, chunkRequest{Index: index})
		if !errors.Is(err, p2p.ErrBusy) || !clock.Sleep(ctx, genesisRetryInterval) {
			return chunk, err
		}
	}
}

func splitChunks(data []byte) [][]byte {
	return slices.Collect(slices.Chunk(data, chain.SnapshotChunkSize))
}
