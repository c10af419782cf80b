package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/objectstore"
)

// maxParallelReads bounds the segments that are checked at once, and so the memory, at about 200 MB.
const maxParallelReads = 8

// loadContents reads the backup whose manifest has key, and checks every object but its Files.
func loadContents(ctx context.Context, bucket *objectstore.Bucket, key string) (*contents, *spec.Origin, error) {
	decoded, err := readManifest(ctx, bucket, key)
	readObject := func(key string) (data []byte) {
		if err == nil {
			data, err = bucket.Read(ctx, key)
		}
		return data
	}
	encodedGenesis, accounts, seed, encodedState := readObject(decoded.Genesis), readObject(decoded.Accounts), readObject(decoded.AccountSeed), readObject(decoded.Snapshot)
	if err != nil {
		return nil, nil, err
	}
	c := &contents{manifest: decoded, bucket: bucket, idLists: idLists{}}
	if c.genesis, err = chain.DecodeGenesis(encodedGenesis); err != nil {
		return nil, nil, err
	}
	origin := &spec.Origin{Backup: key, Genesis: c.genesis, Accounts: accounts, ClientAccounts: c.ClientAccounts}
	copy(origin.AccountSeed[:], seed)
	if err := origin.Validate(); err != nil {
		return nil, nil, err
	}
	if c.state, err = execution.DecodeState(c.genesis, encodedState); err != nil {
		return nil, nil, err
	} else if c.state.Height == 0 { // No block carries its hash.
		c.state = execution.NewState(c.genesis, accounts)
	}
	err = c.applySpanRecords(ctx)
	for firstHeight, key := range c.IDLists {
		span := c.ancestry.GetSpan(firstHeight)
		if encoded := readObject(key); err == nil {
			c.idLists[span.Hash], err = span.DecodeIDList(encoded)
		}
	}
	if err == nil {
		err = c.checkChain(ctx)
	}
	if err == nil {
		err = c.checkSegments(ctx)
	}
	return c, origin, err
}

func (c *contents) checkSegments(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	for _, stored := range c.Segments {
		group.Go(func() (err error) {
			if err = context.Cause(ctx); err == nil {
				_, err = c.readBlocks(ctx, stored)
			}
			return err
		})
	}
	return group.Wait()
}

// chooseBackup returns the one of backups at height, or the highest for height 0.
func chooseBackup(backups []listedBackup, height uint64) (listedBackup, error) {
	if len(backups) == 0 {
		return listedBackup{}, fmt.Errorf("it holds no complete backup: there is no object in %s", manifestPrefix)
	}
	height = cmp.Or(height, backups[len(backups)-1].height)
	switch matches := slices.DeleteFunc(slices.Clone(backups), func(listed listedBackup) bool { return listed.height != height }); len(matches) {
	case 0:
		return listedBackup{}, fmt.Errorf("it has no backup at height %d, only at %s", height, formatHeights(backups))
	case 1:
		return matches[0], nil
	default:
		if last := matches[len(matches)-1]; last.blockID != matches[0].blockID {
			return listedBackup{}, fmt.Errorf("it has backups of two chains at height %d: move %s or %s away", height, matches[0].key, last.key)
		}
		return matches[0], nil
	}
}

// formatHeights lists the heights of backups, the highest first.
func formatHeights(backups []listedBackup) string {
	var heights []string
	for _, listed := range slices.Backward(backups) {
		heights = append(heights, strconv.FormatUint(listed.height, 10))
	}
	return inventory.FormatNames(slices.Compact(heights))
}
