package ancestry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

const testSpanLength = 8

// testChain holds blocks and their Accumulators by height. As Evidence, it knows the heights from firstHeight on.
type testChain struct {
	blocks       []*chain.Block
	accumulators []*Accumulator
	firstHeight  uint64
}

func newTestChain() testChain {
	return testChain{blocks: []*chain.Block{{ID: chain.Hash{1}}}, accumulators: []*Accumulator{New(testSpanLength, Head{BlockID: chain.Hash{1}})}}
}

// extendChain returns c up to parentHeight, followed by blocks like template up to lastHeight.
func (c testChain) extendChain(parentHeight, lastHeight uint64, template chain.Header) testChain {
	c.blocks, c.accumulators = slices.Clone(c.blocks[:parentHeight+1]), slices.Clone(c.accumulators[:parentHeight+1])
	for height := parentHeight; height < lastHeight; height++ {
		template.Rules, template.Height, template.Parent = chain.Rules2, height+1, c.blocks[height].ID
		block := chain.NewBlock(template, nil, nil)
		c.blocks, c.accumulators = append(c.blocks, block), append(c.accumulators, c.accumulators[height].Append(block))
	}
	return c
}

func (c testChain) listIDs(span Span) (ids IDList) {
	for height := max(span.First, c.firstHeight); height <= span.Last && height < uint64(len(c.blocks)); height++ {
		ids = append(ids, c.blocks[height].ID)
	}
	return ids
}

func (c testChain) FindIDList(span Span) IDList {
	if ids := c.listIDs(span); span.Matches(ids) {
		return ids
	}
	return nil
}

func (c testChain) FindParentID(height uint64, blockID chain.Hash) (chain.Hash, bool) {
	if height < c.firstHeight || height >= uint64(len(c.blocks)) {
		return chain.Hash{}, false
	}
	return c.blocks[height].Parent, c.blocks[height].ID == blockID
}

func TestVerdictsAreNeverWrongAndAreCompleteWithEveryBlock(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			baseHeight, epochHeight := random.Uint64N(20), 20+random.Uint64N(20)
			own := newTestChain().extendChain(0, baseHeight, chain.Header{}).extendChain(baseHeight, epochHeight, chain.Header{Format: chain.Format1}).
				extendChain(epochHeight, 50, chain.Header{Format: chain.Format1, Epoch: 7})
			other := own.extendChain(random.Uint64N(epochHeight), 50, chain.Header{Format: chain.Format1, Position: 1, Epoch: 7 * random.Uint32N(3)})
			head, err := Decode(own.accumulators[50].AppendEncoded(nil))
			require.NoError(t, err)
			pruned := own
			pruned.firstHeight = random.Uint64N(50)
			for height, block := range other.blocks {
				expected := CompareIDs(own.blocks[height].ID, block.ID)
				require.Equal(t, expected, head.CheckAncestry(block.Height, block.ID, other, own), "height %d", height)
				require.Contains(t, []Verdict{expected, Unknown}, head.CheckHead(other.accumulators[height].GetHead(), other, pruned), "height %d", height)
			}
		})
	}
}

func TestEqualSpanHashesDoNotProveThePartialSpan(t *testing.T) {
	own := newTestChain().extendChain(0, 30, chain.Header{Format: chain.Format1})
	other, head := own.extendChain(10, 16, chain.Header{Format: chain.Format1, Position: 1}), own.accumulators[30]
	require.Equal(t, Ancestor, head.CheckHead(other.accumulators[8].GetHead(), other))
	require.Equal(t, Unknown, head.CheckHead(other.accumulators[13].GetHead(), other))
	require.Equal(t, Fork, head.CheckHead(other.accumulators[13].GetHead(), own))
	require.Equal(t, Unknown, own.accumulators[20].CheckHead(head.GetHead(), own), "a descendant is no ancestor")
}

func TestBaseSpanIsRecordedOnceAndOnlyForItsBase(t *testing.T) {
	own := newTestChain().extendChain(0, 11, chain.Header{}).extendChain(11, 20, chain.Header{Format: chain.Format1})
	head := own.accumulators[20]
	require.Equal(t, []Span{{First: 1, Last: 8}, {First: 9, Last: 11}}, head.ListUnrecordedSpans())
	record := chain.SpanRecord{BaseID: own.blocks[10].ID, FirstHeight: 1, Hashes: []chain.Hash{own.listIDs(head.GetSpan(1)).ComputeHash()}}
	require.Same(t, head, head.RecordSpans(&record))

	record.BaseID = own.blocks[11].ID
	recorded, oldDisk := head.RecordSpans(&record), own.extendChain(8, 8, chain.Header{})
	require.Equal(t, Unknown, head.CheckAncestry(3, own.blocks[3].ID, oldDisk))
	require.Equal(t, Ancestor, recorded.CheckAncestry(3, own.blocks[3].ID, oldDisk))
	record.Hashes = []chain.Hash{{2}}
	require.Same(t, recorded, recorded.RecordSpans(&record))
}

func FuzzDecode(f *testing.F) {
	f.Add(newTestChain().extendChain(0, 11, chain.Header{}).extendChain(11, 20, chain.Header{Format: chain.Format1, Epoch: 1}).accumulators[20].AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := Decode(data); err == nil {
			require.Equal(t, data, decoded.AppendEncoded(nil))
			decoded.CheckAncestry(1, chain.Hash{})
		}
	})
}
