package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/statefile"
)

// A generated load cannot know that a second one will start, so it always leaves the highest
// accounts free, in spareBlockCount blocks. With 1,000,000 accounts, they would send 0.1% of a
// Zipf(1.1) load.
const (
	spareBlockCount   = 4
	spareBlockDivisor = 32
	minSpareBlockSize = 2
	maxSpareBlockSize = 8192
)

// ListAccountBlocks divides those of ListHeldAccounts that belong to no client or customer into one large block and the spare ones.
// named is as in ExchangeCustomerAccounts. A network of fewer than 64 such accounts has no spare blocks.
func (c *Client) ListAccountBlocks(ctx context.Context, named accountset.Set) ([]accountset.Set, error) {
	clientAccounts, clientErr := c.network.GetClientAccounts()
	customerAccounts, customerErr := c.ExchangeCustomerAccounts(ctx, named)
	held, heldErr := c.ListHeldAccounts(ctx)
	if err := errors.Join(clientErr, customerErr, heldErr); err != nil {
		return nil, err
	}
	accounts := held.Subtract(clientAccounts).Subtract(customerAccounts)
	count := accounts.Count()
	size := min(count/spareBlockDivisor, maxSpareBlockSize)
	if size < minSpareBlockSize {
		return []accountset.Set{accounts}, nil
	}
	blocks := []accountset.Set{accounts.Slice(0, count-spareBlockCount*size)}
	for begin := blocks[0].Count(); begin < count; begin += size {
		blocks = append(blocks, accounts.Slice(begin, begin+size))
	}
	return blocks, nil
}

// AcquireSpare is AcquireExclusive for count accounts of blocks that a single generated load leaves free. They may have no funds.
func (c *Client) AcquireSpare(ctx context.Context, blocks []accountset.Set, count int, commandName string) (*Lease, error) {
	var candidates []accountset.Set
	for _, block := range slices.Backward(blocks) {
		if size := block.Count(); size >= count {
			candidates = append(candidates, block.Slice(size-count, size))
		}
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("`snownet %s` needs %d accounts that belong to no client or named customer, and the network has fewer; create it with more --accounts", commandName, count)
	}
	return c.AcquireExclusive(ctx, commandName, candidates...)
}

// The nonce space consists of ranges of 2^32 nonces. Leases use the even ranges. A single transfer
// from an account that a load holds uses an odd one, so it opens at most one gap for each load.
const (
	nonceRangeSize = 1 << 32
	// maxFirstNonce leaves room for two more ranges below 2^64.
	maxFirstNonce = math.MaxUint64 - 2*nonceRangeSize
)

var errNoncesExhausted = errors.New("the account has used a nonce too close to 2^64-1 to leave unused ones above it")

// FindFirstNonce returns the lowest nonce for a load that is at least nextNonce.
func FindFirstNonce(nextNonce uint64) (uint64, error) { return findNonceInRange(nextNonce, 0) }

// FindSeparateNonce returns the lowest nonce that is at least nextNonce, for a transfer whose account's other nonces are not the command's to choose.
func FindSeparateNonce(nextNonce uint64) (uint64, error) { return findNonceInRange(nextNonce, 1) }

func findNonceInRange(nextNonce, parity uint64) (uint64, error) {
	if nextNonce > maxFirstNonce {
		return 0, errNoncesExhausted
	}
	if index := nextNonce / nonceRangeSize; index%2 != parity {
		return (index + 1) * nonceRangeSize, nil
	}
	return nextNonce, nil
}

// GetClientNonceFloor returns the next nonce from which an account belongs to another client. No
// load gets that far by counting, so somebody has chosen a range of their own.
func (c *Client) GetClientNonceFloor() uint64 {
	// Concurrent commands of release 1 raised the nonces of all their senders by multiples of 2^32.
	if statefile.Exists(c.getLeasePath("1.json")) {
		return 1 << 48
	}
	return nonceRangeSize
}
