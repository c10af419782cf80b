package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// probeCount nodes are asked for their status. After the first that serves, the others get
	// probeGracePeriod, so that a paused node delays nothing for long.
	probeCount       = 32
	probeTimeout     = 2 * time.Second
	probeGracePeriod = 150 * time.Millisecond
	// maxProofAttempts nodes are asked for the earlier answers, so that one faulty node stops no command.
	maxProofAttempts = 3
	// readTimeout bounds the search for a node that serves a read.
	readTimeout = 15 * time.Second
	// attemptTimeout bounds the silence of a node during one read.
	attemptTimeout = 5 * time.Second
	retryInterval  = 200 * time.Millisecond

	accountPageSize        = 50_000
	concurrentAccountPages = 4
)

// Reader reads the ledger at MinHeight or above, with failover between nodes.
type Reader struct {
	MinHeight uint64
	// nodes served reads when they were probed, highest first.
	nodes []probedNode
}

type probedNode struct {
	*client.Client
	status client.Status
	err    error
}

func (n probedNode) isServing() bool { return client.IsServing(n.status.Health) }

// OpenReader waits for a node that has every block of which an earlier command in the network's
// directory got an answer. It fails at once if the network is stopped.
func (c *Client) OpenReader(ctx context.Context) (*Reader, error) { return c.openReader(ctx, false) }

// OpenServingReader is OpenReader for a node that reaches a quorum. Any other may lack the transfers of other clients.
func (c *Client) OpenServingReader(ctx context.Context) (*Reader, error) {
	return c.openReader(ctx, true)
}

func (c *Client) openReader(ctx context.Context, needsServing bool) (*Reader, error) {
	for deadline, isFirst := time.Now().Add(readTimeout), true; ; isFirst = false {
		nodes, err := c.probeNodes(ctx, probeCount)
		if len(nodes) > 0 {
			var reader *Reader
			if reader, err = c.selectReaderNodes(ctx, nodes, needsServing); err == nil || errors.Is(err, client.ErrChainReplaced) {
				return reader, err
			}
		} else if isFirst && c.isStopped(ctx) {
			return nil, ErrNetworkStopped
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
			return nil, fmt.Errorf("no node serves current reads; see `snownet status`, or run `snownet up`: %w", errors.Join(context.Cause(ctx), err))
		}
	}
}

// selectReaderNodes returns a Reader that begins with the first of nodes that has every earlier answer.
func (c *Client) selectReaderNodes(ctx context.Context, nodes []probedNode, needsServing bool) (*Reader, error) {
	if needsServing && !slices.ContainsFunc(nodes, probedNode.isServing) {
		return nil, fmt.Errorf("%s is %s", nodes[0].status.Name, nodes[0].status.Health)
	}
	var cause error
	for index, node := range nodes[:min(len(nodes), maxProofAttempts)] {
		err := c.provePositions(ctx, node)
		if err == nil {
			return &Reader{MinHeight: node.status.AcceptedHeight, nodes: nodes[index:]}, nil
		} else if cause == nil || errors.Is(err, client.ErrChainReplaced) {
			cause = fmt.Errorf("%s is %s: %w", node.status.Name, node.status.Health, err)
		}
	}
	if nodes[0].isServing() && !errors.Is(cause, client.ErrChainReplaced) {
		cause = fmt.Errorf("%w; if the network was restored to an earlier state, `snownet acknowledge` accepts the loss of the later answers", cause)
	}
	return nil, cause
}

// SampleBottleneck asks a few random nodes, and returns the stage that a serving one names if it is
// overloaded, or "".
func (c *Client) SampleBottleneck(ctx context.Context) string {
	const sampleSize = 3
	nodes, _ := c.probeNodes(ctx, sampleSize) // A node that does not answer names no stage.
	for _, node := range nodes {
		if node.isServing() && node.status.Bottleneck != "" {
			return node.status.Bottleneck
		}
	}
	return ""
}

// probeNodes returns the nodes of a random sample that serve reads, and why one other does not.
// It returns stalled nodes only if there are no others.
func (c *Client) probeNodes(ctx context.Context, sampleSize int) (nodes []probedNode, cause error) {
	endpoints, err := c.ListEndpoints(ctx)
	if err != nil {
		return nil, err
	}
	announcedEpoch, err := c.network.GetAnnouncedEpoch()
	if err != nil {
		return nil, err
	}
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sample := rand.Perm(len(endpoints))[:min(len(endpoints), sampleSize)]
	probes := make(chan probedNode, len(sample))
	for _, index := range sample {
		go func() { probes <- c.probeNode(probeCtx, endpoints[index]) }()
	}
	cause = errors.New("the network has no nodes")
	var graceTimer *time.Timer
	filter := inventory.EpochFilter{MinEpoch: max(announcedEpoch, c.GetPosition().Epoch)}
	for range sample {
		node := <-probes
		if node.err != nil {
			cause = node.err
			continue
		}
		nodes = append(nodes, node)
		filter.AddStatus(&node.status)
		if graceTimer == nil && node.isServing() {
			graceTimer = time.AfterFunc(probeGracePeriod, cancel)
			defer graceTimer.Stop()
		}
	}
	slices.SortStableFunc(nodes, func(a, b probedNode) int { return cmp.Compare(b.status.AcceptedHeight, a.status.AcceptedHeight) })
	nodes = slices.DeleteFunc(nodes, func(node probedNode) bool {
		isExcluded := filter.Excludes(&node.status)
		if isExcluded {
			cause = fmt.Errorf("%s is %s in an epoch before epoch %d", node.status.Name, node.status.Health, filter.MinEpoch)
		}
		return isExcluded
	})
	if confirmed := slices.DeleteFunc(slices.Clone(nodes), func(node probedNode) bool { return bool(node.status.Unconfirmed) }); len(confirmed) > 0 {
		nodes = confirmed
	}
	return nodes, cause
}

func (c *Client) probeNode(ctx context.Context, endpoint client.Endpoint) probedNode {
	node := probedNode{Client: c.connectNode(endpoint.URL)}
	switch node.status, node.err = inventory.Probe(ctx, node.Client, endpoint.Name, c.Genesis.Hash); {
	case node.err != nil:
		node.err = fmt.Errorf("%s: %w", endpoint.Name, node.err)
	case node.status.Health == client.HealthCatchingUp || node.status.Health == client.HealthDiverged:
		node.err = fmt.Errorf("%s is %s", endpoint.Name, node.status.Health)
	case node.status.Rules != nil && chain.RuleVersion(max(node.status.Rules.InForce, node.status.Rules.Requested)) > chain.Rules2:
		c.hasSeenOwnRules.Store(true)
	}
	return node
}

// HasSeenOwnRules reports whether a node has told c that a rule version above chain.Rules2 is in force or requested.
func (c *Client) HasSeenOwnRules() bool { return c.hasSeenOwnRules.Load() }

// readWithFailover calls read on one node after another, starting at nodeIndex, until it succeeds.
// An answer that is still arriving gets readTimeout, in case only that node's link is slow, and
// each further one four times as long.
func readWithFailover[T any](ctx context.Context, r *Reader, nodeIndex int, read func(context.Context, *client.Client) (T, error)) (T, error) {
	refutationCount := 0
	for deadline, totalTimeout := time.Now().Add(readTimeout), readTimeout; ; nodeIndex++ {
		totalCtx, cancelTotal := context.WithTimeout(ctx, totalTimeout)
		attemptCtx, _, cancel := withIdleTimeout(totalCtx)
		value, err := read(attemptCtx, r.nodes[nodeIndex%len(r.nodes)].WithMinHeight(r.MinHeight))
		if totalCtx.Err() != nil {
			deadline, totalTimeout = time.Now().Add(readTimeout), 4*totalTimeout
		}
		cancel()
		cancelTotal()
		if err == nil {
			return value, nil
		}
		if errors.Is(err, client.ErrChainReplaced) {
			refutationCount++
		}
		if refutationCount == min(len(r.nodes), maxProofAttempts) || time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
			return value, fmt.Errorf("read at height %d: %w", r.MinHeight, err)
		}
	}
}

// ReadAccount returns the account at index.
func (r *Reader) ReadAccount(ctx context.Context, index uint32) (client.Account, error) {
	return readWithFailover(ctx, r, 0, func(ctx context.Context, node *client.Client) (client.Account, error) {
		return node.GetAccount(ctx, index)
	})
}

// ReadAccount returns the account at index. No later read in this directory is older.
func (c *Client) ReadAccount(ctx context.Context, index uint32) (client.Account, error) {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return client.Account{}, err
	}
	account, err := reader.ReadAccount(ctx, index)
	if err != nil {
		return account, err
	}
	return account, c.SavePosition(ctx)
}

// AccountTable holds balances and next nonces, indexed by account.
type AccountTable struct {
	Balances, NextNonces []uint64
	// pageHeights has the height at which each accountPageSize accounts were read.
	pageHeights []uint64
}

// ReadAccounts returns a table that ends at the highest of accounts, and is filled from the lowest.
func (r *Reader) ReadAccounts(ctx context.Context, accounts accountset.Set) (AccountTable, error) {
	count := accounts.GetEnd()
	table := AccountTable{Balances: make([]uint64, count), NextNonces: make([]uint64, count)}
	if count == 0 {
		return table, nil
	}
	table.pageHeights = make([]uint64, (count+accountPageSize-1)/accountPageSize)
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(concurrentAccountPages)
	slots := semaphore.NewWeighted(concurrentAccountPages)
	for pageIndex := int(accounts[0].First) / accountPageSize; pageIndex*accountPageSize < count; pageIndex++ {
		from, to := max(pageIndex*accountPageSize, int(accounts[0].First)), min((pageIndex+1)*accountPageSize, count)
		pages.Go(func() error {
			readPage := func(weight int64) (client.AccountPage, error) {
				if err := slots.Acquire(ctx, weight); err != nil {
					return client.AccountPage{}, context.Cause(ctx)
				}
				defer slots.Release(weight)
				return readWithFailover(ctx, r, pageIndex%concurrentAccountPages, func(ctx context.Context, node *client.Client) (client.AccountPage, error) {
					return node.ListAccounts(ctx, uint32(from), to-from)
				})
			}
			page, err := readPage(1)
			if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
				page, err = readPage(concurrentAccountPages) // On a slow link, the other pages may have starved it.
			}
			if err != nil {
				return err
			}
			table.pageHeights[pageIndex] = page.AcceptedHeight
			return errors.Join(parseIntegers(table.Balances[from:to], page.Balances), parseIntegers(table.NextNonces[from:to], page.NextNonces))
		})
	}
	return table, pages.Wait()
}

// ListFundedAccounts returns those of accounts that hold money. It needs a node that reaches a quorum.
func (c *Client) ListFundedAccounts(ctx context.Context, accounts accountset.Range) (accountset.Set, error) {
	reader, err := c.OpenServingReader(ctx)
	if err != nil {
		return nil, err
	}
	table, err := reader.ReadAccounts(ctx, accountset.Set{accounts})
	return accountset.Collect(func(yield func(uint32) bool) {
		for account, balance := range table.Balances {
			if balance > 0 && !yield(uint32(account)) {
				return
			}
		}
	}), err
}

// ReadBalancesAt returns the balances of accounts at one height, indexed by account, and that height:
// the given one, or the accepted height if that is 0. It undoes the later blocks, which a node must store,
// and fails if one of them accepts a transfer under a rule version above chain.Rules2.
func (c *Client) ReadBalancesAt(ctx context.Context, accounts accountset.Set, height uint64) ([]uint64, uint64, error) {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return nil, 0, err
	} else if height > reader.MinHeight {
		return nil, 0, fmt.Errorf("height %d is above the accepted height, %d", height, reader.MinHeight)
	}
	table, err := reader.ReadAccounts(ctx, accounts)
	if err != nil {
		return nil, 0, err
	}
	if height == 0 && len(accounts) > 0 {
		height = slices.Min(table.pageHeights[accounts[0].First/accountPageSize:])
	}
	height = cmp.Or(height, reader.MinHeight)
	for block, err := range c.StreamBlocks(ctx, height+1, slices.Max(append(table.pageHeights, height))) {
		if err != nil {
			return nil, 0, err
		}
		addAmount := func(account uint32, amount uint64) {
			if accounts.Contains(account) && block.Height <= table.pageHeights[account/accountPageSize] {
				table.Balances[account] += amount
			}
		}
		for _, transfer := range block.Transfers {
			if transfer.Status == client.StatusAccepted && chain.RuleVersion(block.RuleVersion) > chain.Rules2 {
				return nil, 0, fmt.Errorf("the balances at height %d are unknown, since the transfers of block %d ran under rule version %d, "+
					"which this command cannot undo; repeat it without --height while no load runs", height, block.Height, block.RuleVersion)
			} else if transfer.Status == client.StatusAccepted {
				addAmount(transfer.From, transfer.Amount)
				addAmount(transfer.To, -transfer.Amount) // The sum is exact modulo 2^64, in any order.
			}
		}
	}
	return table.Balances, height, nil
}

func parseIntegers(values []uint64, texts []string) (err error) {
	if len(texts) != len(values) {
		return fmt.Errorf("the page has %d accounts, expected %d", len(texts), len(values))
	}
	for index, text := range texts {
		if values[index], err = strconv.ParseUint(text, 10, 64); err != nil {
			return err
		}
	}
	return nil
}
