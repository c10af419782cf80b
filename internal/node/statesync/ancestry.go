package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/p2p"
)

const (
	// maxCachedSpans bounds idCache.lists at 2 MiB. A full cache is emptied.
	maxCachedSpans = 64
	// descentStepSize is the number of headers that a descent requests at once.
	descentStepSize = 1024
)

var (
	errNoAccumulator = errors.New("the node has not loaded its state yet")
	errUnproven      = errors.New("no peer proves the ID of block")
)

// idCache holds the proven IDs that came from peers. The others in a list are zero.
type idCache struct {
	mutex sync.Mutex
	lists map[idCacheKey]ancestry.IDList
	// anchors has the ID at firstHeight from which each step of a descent went on, so at most one for every
	// descentStepSize heights below the base.
	anchors map[idCacheKey]chain.Hash
}

type idCacheKey struct {
	generation  uint32
	firstHeight uint64
}

func (c *idCache) findID(key idCacheKey, height uint64) chain.Hash {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ids := c.lists[key]; height-key.firstHeight < uint64(len(ids)) {
		return ids[height-key.firstHeight]
	}
	return chain.Hash{}
}

func (c *idCache) addList(key idCacheKey, ids ancestry.IDList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lists == nil || len(c.lists) >= maxCachedSpans {
		c.lists = map[idCacheKey]ancestry.IDList{}
	}
	c.lists[key] = ids
}

func (c *idCache) addAnchor(key idCacheKey, id chain.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.anchors == nil {
		c.anchors = map[idCacheKey]chain.Hash{}
	}
	c.anchors[key] = id
}

// findAnchor returns the lowest anchor from minHeight on, or anchor if none is below that.
func (c *idCache) findAnchor(generation uint32, minHeight uint64, anchor Head) Head {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, id := range c.anchors {
		if key.generation == generation && minHeight <= key.firstHeight && key.firstHeight < anchor.Height {
			anchor = Head{Height: key.firstHeight, BlockID: id}
		}
	}
	return anchor
}

// CheckAncestry says whether this node's accepted chain has the block blockID at height. It fetches the evidence
// that the node lacks from peers. It returns an error exactly if the Verdict is ancestry.Unknown.
func (c *Client) CheckAncestry(ctx context.Context, height uint64, blockID chain.Hash) (ancestry.Verdict, error) {
	id, err := c.findAncestorID(ctx, height)
	// The list of a base span is one node's word, so it refutes a block only if a header has the listed ID.
	if accumulator := c.history.GetAccumulator(); err == nil && id != blockID && accumulator != nil && height < accumulator.GetBase().Height && !c.history.HoldsHeight(height) {
		_, err = c.fetchHeadersBelow(ctx, c.getLookupPeers(), height, height, id)
	}
	if err != nil {
		return ancestry.Unknown, err
	}
	return ancestry.CompareIDs(id, blockID), nil
}

// requireAncestor fails unless the block that source has sent is a proven ancestor of this node's head.
func (c *Client) requireAncestor(ctx context.Context, source chain.ValidatorID, height uint64, blockID chain.Hash) error {
	id, err := c.findAncestorID(ctx, height, source)
	if err == nil && ancestry.CompareIDs(id, blockID) == ancestry.Fork {
		return fmt.Errorf("peer %s is on another chain: it has block %s at height %d, expected %s", source, blockID, height, id)
	}
	return err
}

// findKnownAncestorID is findAncestorID without any call. It returns the zero Hash if the node lacks the evidence.
func (c *Client) findKnownAncestorID(height uint64) chain.Hash {
	generation, accumulator := c.history.GetGeneration(), c.history.GetAccumulator()
	if id := c.history.FindAncestorID(height); !id.IsZero() || accumulator == nil || height == 0 {
		return id
	}
	return c.ids.findID(idCacheKey{generation, accumulator.GetSpan(height).First}, height)
}

// findAncestorID returns the ID of the accepted block at height. It asks holders, then other peers, for the ID list of
// its span, or for headers if the chain has no ID for it.
func (c *Client) findAncestorID(ctx context.Context, height uint64, holders ...chain.ValidatorID) (chain.Hash, error) {
	generation, accumulator := c.history.GetGeneration(), c.history.GetAccumulator()
	if id := c.history.FindAncestorID(height); !id.IsZero() {
		return id, nil
	} else if accumulator == nil {
		return id, errNoAccumulator
	} else if headHeight := accumulator.GetHead().Height; height == 0 || height > headHeight {
		return id, fmt.Errorf("height %d must be 1 to %d, the height of this node", height, headHeight)
	}
	others := slices.DeleteFunc(c.getLookupPeers(), func(peer chain.ValidatorID) bool { return slices.Contains(holders, peer) })
	search := idSearch{c, accumulator, generation, slices.Concat(holders, others), height + maxHeaders}
	id, err := search.findID(ctx, height)
	if err != nil {
		return id, fmt.Errorf("%w %d: %w", errUnproven, height, err)
	}
	return id, nil
}

// idSearch is one call of findAncestorID.
type idSearch struct {
	*Client
	accumulator *ancestry.Accumulator
	generation  uint32
	peers       []chain.ValidatorID
	// maxHeight bounds the headers that the search downloads.
	maxHeight uint64
}

func (s idSearch) findID(ctx context.Context, height uint64) (id chain.Hash, err error) {
	span := s.accumulator.GetSpan(height)
	key := idCacheKey{s.generation, span.First}
	if id = s.ids.findID(key, height); !id.IsZero() {
		return id, nil
	}
	ids := make(ancestry.IDList, span.Last-span.First+1)
	if !span.Hash.IsZero() {
		listed, err := s.fetchIDList(ctx, s.peers, span)
		if err == nil {
			ids = listed
		} else if span.Last > s.accumulator.GetBase().Height || s.descendFromBase(ctx, span, height, ids) != nil {
			return id, err
		}
	}
	if ids[height-span.First].IsZero() {
		if err := s.followParentLinks(ctx, span, height, ids); err != nil {
			return id, err
		}
	}
	s.ids.addList(key, ids)
	return ids[height-span.First], nil
}

// descendFromBase is followParentLinks for a base span whose list no peer has, since a faulty release may have recorded
// a wrong hash for it and for any number of spans above. A call that times out leaves its anchors to the next.
func (s idSearch) descendFromBase(ctx context.Context, span ancestry.Span, height uint64, ids ancestry.IDList) error {
	anchor := s.accumulator.GetBase()
	for _, proven := range s.history.ListRanges() {
		if id := s.history.FindAncestorID(proven.First); span.Last <= proven.First && proven.First < anchor.Height && !id.IsZero() {
			anchor = Head{Height: proven.First, BlockID: id}
		}
	}
	for anchor = s.ids.findAnchor(s.generation, span.Last, anchor); ; {
		firstHeight := max(height, (anchor.Height-1)/descentStepSize*descentStepSize)
		headers, err := s.fetchHeadersBelow(ctx, s.peers, firstHeight, anchor.Height, anchor.BlockID)
		if err != nil {
			return err
		}
		for _, header := range headers {
			if span.First <= header.Height && header.Height <= span.Last {
				ids[header.Height-span.First] = header.id
			}
		}
		if firstHeight == height {
			return nil
		}
		anchor = Head{Height: firstHeight, BlockID: headers[0].id}
		s.ids.addAnchor(idCacheKey{s.generation, firstHeight}, anchor.BlockID)
	}
}

// followParentLinks sets the elements of ids, the list of span, from height up to the nearest proven block.
func (s idSearch) followParentLinks(ctx context.Context, span ancestry.Span, height uint64, ids ancestry.IDList) (err error) {
	anchorHeight := min(span.Last+1, s.accumulator.GetBase().Height)
	for _, proven := range s.history.ListRanges() {
		if proven.First > height {
			anchorHeight = min(anchorHeight, proven.First-1)
		}
	}
	anchorID := s.history.FindAncestorID(anchorHeight)
	if anchorHeight > s.maxHeight {
		return fmt.Errorf("the chain has no hash yet for the span of heights %d to %d", span.First, span.Last)
	} else if anchorID.IsZero() {
		if anchorID, err = s.findID(ctx, anchorHeight); err != nil {
			return err
		}
	}
	headers, err := s.fetchHeadersBelow(ctx, s.peers, height, anchorHeight, anchorID)
	for index := 0; err == nil && index < len(headers) && headers[index].Height <= span.Last; index++ {
		ids[headers[index].Height-span.First] = headers[index].id
	}
	return err
}

// fetchHeadersBelow returns the headers from height up to the block anchorID at anchorHeight.
func (c *Client) fetchHeadersBelow(ctx context.Context, peers []chain.ValidatorID, height, anchorHeight uint64, anchorID chain.Hash) ([]linkedHeader, error) {
	return askInTurn(ctx, c, peers, 0, func(peer chain.ValidatorID) ([]linkedHeader, error) {
		headers, err := c.fetchHeaders(ctx, peer, height, anchorHeight)
		if err == nil && headers[len(headers)-1].id != anchorID {
			return nil, fmt.Errorf("it is on another chain: it has block %s at height %d, expected %s", headers[len(headers)-1].id, anchorHeight, anchorID)
		}
		return headers, err
	})
}

// fetchIDList asks one of peers after another. A peer that merely lacks the list does not count as failed.
func (c *Client) fetchIDList(ctx context.Context, peers []chain.ValidatorID, span ancestry.Span) (ids ancestry.IDList, err error) {
	err = errNoPeers
	for _, peer := range c.sortIDsFailedLast(peers) {
		var reply []byte
		if reply, err = c.callBytes(p2p.WithIdleTimeout(ctx, bulkIdleTimeout), singleItemTimeout, peer, methodIDList, span); err == nil {
			ids, err = span.DecodeIDList(reply)
		}
		if _, isRemote := errors.AsType[*p2p.RemoteError](err); err != nil && !isRemote && !errors.Is(err, context.Canceled) {
			c.recordFailure(peer)
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return ids, err
}

// ChainRelation is the part of a reply by which the caller compares the sender's chain with its own.
type ChainRelation struct {
	// Head is that of the sender.
	Head Head `json:"head"`
	// Verdict says whether the sender's chain has the head in the request.
	Verdict ancestry.Verdict `json:"verdict"`
}

// getOwnHead returns the head for a request, which is zero until the node has loaded its state.
func (c *Client) getOwnHead() Head {
	if accumulator := c.history.GetAccumulator(); accumulator != nil {
		return accumulator.GetHead()
	}
	return Head{}
}

// compareChain returns ancestry.Ancestor if the lower of the two heads is a proven ancestor of the higher. The
// sender's proven blocks are then this node's too, so only then do its ranges count as copies or as searched.
func (c *Client) compareChain(reply ChainRelation) ancestry.Verdict {
	if reply.Verdict != ancestry.Unknown {
		return reply.Verdict
	}
	return c.history.CheckHead(reply.Head)
}

func (c *Client) requireSameChain(name string, reply ChainRelation) error {
	switch c.compareChain(reply) {
	case ancestry.Ancestor:
		return nil
	case ancestry.Fork:
		return fmt.Errorf("%s is on another chain", name)
	}
	return fmt.Errorf("%s, at height %d, is not proven to be on this node's chain", name, reply.Head.Height)
}
