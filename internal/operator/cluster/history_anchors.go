package cluster

import (
	"context"
	"errors"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

// chainEvidence is a node's encoded ancestry.Accumulator, and its ID list of one span if it has that.
type chainEvidence struct {
	Accumulator []byte          `json:"accumulator"`
	IDs         ancestry.IDList `json:"ids"`
}

func (e chainEvidence) FindIDList(span ancestry.Span) ancestry.IDList {
	if span.Matches(e.IDs) {
		return e.IDs
	}
	return nil
}

func (chainEvidence) FindParentID(uint64, chain.Hash) (chain.Hash, bool) { return chain.Hash{}, false }

// anchorRequest asks for the highest block in Heights that is in the chain of Evidence.
type anchorRequest struct {
	Heights  interval.Range `json:"heights"`
	Evidence chainEvidence  `json:"evidence"`
}

// anchor is a proven block of an archive node's chain. Once stored, it proves its ancestors to CopyHistory,
// although the archive node may lack its child. Height is 0 if there is none.
type anchor struct {
	observe.StoredHead
	// IDs, unless nil, is the list of Span, with which the archive node proves the block at each start.
	Span ancestry.Span   `json:"span"`
	IDs  ancestry.IDList `json:"ids"`
	// Encoded is the result of ReadGapTask for the block.
	Encoded []byte `json:"encoded,omitempty"`
}

// The tasks of listAnchors and copyAnchors.
var (
	ReadEvidenceTask = newAncestryTask("read-chain-evidence", func(disk *store.DiskAncestry, height uint64) (chainEvidence, error) {
		return chainEvidence{disk.Accumulator.AppendEncoded(nil), disk.FindIDList(disk.Accumulator.GetSpan(height))}, nil
	})
	FindAnchorTask  = newAncestryTask("find-anchor", findAnchor)
	StoreAnchorTask = newGapTask("store-anchor", storeAnchor)
)

// newAncestryTask returns a task that takes no lock, so its node may be running.
func newAncestryTask[Argument, Response any](name string, run func(*store.DiskAncestry, Argument) (Response, error)) host.Task[gapRequest[Argument], Response] {
	return host.Task[gapRequest[Argument], Response]{Name: name, Run: func(_ context.Context, local *host.Local, request gapRequest[Argument]) (response Response, err error) {
		genesis, genesisErr := local.ReadGenesis()
		disk, diskErr := local.InspectDisk(request.Name)
		if err := errors.Join(genesisErr, diskErr); err != nil {
			return response, err
		}
		stored, err := disk.ReadAncestry(genesis)
		if err != nil {
			return response, err
		}
		return run(stored, request.Argument)
	}}
}

func findAnchor(disk *store.DiskAncestry, request anchorRequest) (found anchor, err error) {
	accumulator, err := ancestry.Decode(request.Evidence.Accumulator)
	if err != nil {
		return anchor{}, err
	}
	for _, proven := range slices.Backward(disk.ListProvenRanges(accumulator, request.Evidence)) {
		height := min(proven.Last, request.Heights.Last)
		if height < max(proven.First, request.Heights.First) {
			continue
		}
		if found.Height, found.ID = accumulator.FindNearestAncestor(height, disk, request.Evidence); found.Height != height {
			continue
		}
		found.Span = accumulator.GetSpan(height)
		if found.IDs = request.Evidence.FindIDList(found.Span); found.IDs == nil {
			found.IDs = disk.FindIDList(found.Span)
		}
		return found, nil
	}
	return anchor{}, nil
}

func storeAnchor(target *history.History, found anchor) (struct{}, error) {
	blocks, err := history.DecodeBlocks(found.Encoded)
	if err == nil && found.IDs != nil {
		err = target.StoreIDList(found.Span, found.IDs)
	}
	if err == nil {
		err = target.BackfillFrom(found.ID, blocks)
	}
	return struct{}{}, err
}

// listAnchors returns, for each range of missing, the highest block of source in it that the chain of archive proves.
func listAnchors(ctx context.Context, network *apply.Executor, source observe.NodeCopy, archive inventory.Node, missing inventory.Heights) (anchors []anchor) {
	for _, gap := range missing {
		if found, err := fetchAnchor(ctx, network, source, archive, interval.Range(gap)); err != nil {
			network.ReportProgress("the blocks of %s up to height %d cannot be compared with the chain of %s: %v", source.Name, gap.Last, archive.Name, err)
		} else if found.Height > 0 {
			anchors = append(anchors, found)
		}
	}
	return anchors
}

func fetchAnchor(ctx context.Context, network *apply.Executor, source observe.NodeCopy, archive inventory.Node, heights interval.Range) (anchor, error) {
	ctx, cancel := context.WithTimeout(ctx, observe.ActionTimeout)
	defer cancel()
	sourceHost, sourceErr := network.ConnectHost(source.Address)
	archiveHost, archiveErr := network.ConnectHost(archive.Host)
	if err := errors.Join(sourceErr, archiveErr); err != nil {
		return anchor{}, err
	}
	head, err := findHighestBlock(ctx, sourceHost, source.Name, heights)
	if err != nil || head.Height == 0 {
		return anchor{}, err
	}
	// source has the lists of the lower spans, which were complete when it stopped.
	evidence, err := ReadEvidenceTask.Call(ctx, archiveHost, gapRequest[uint64]{archive.Name, head.Height})
	if err != nil {
		return anchor{}, err
	}
	heights.Last = head.Height
	found, err := FindAnchorTask.Call(ctx, sourceHost, gapRequest[anchorRequest]{source.Name, anchorRequest{heights, evidence}})
	if err == nil && found.Height < head.Height {
		network.ReportProgress("blocks %d to %d of %s are not copied, because the chain of %s is not proven to contain them; see 'snownet adopt-history --help'", max(found.Height+1, heights.First), head.Height, source.Name, archive.Name)
	}
	return found, err
}

// copyAnchors copies a result of listAnchors between two stopped nodes.
func copyAnchors(ctx context.Context, sourceHost host.Host, sourceName string, targetHost host.Host, targetName string, anchors []anchor) (err error) {
	for _, found := range anchors {
		if found.Encoded, err = ReadGapTask.Call(ctx, sourceHost, gapRequest[interval.Range]{sourceName, interval.Range{First: found.Height, Last: found.Height}}); err != nil {
			return err
		}
		if _, err := StoreAnchorTask.Call(ctx, targetHost, gapRequest[anchor]{targetName, found}); err != nil {
			return err
		}
	}
	return nil
}
