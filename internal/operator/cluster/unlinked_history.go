package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/continuity"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/lineage"
)

// nodeLineage is the result of ReadLineageTask.
type nodeLineage struct {
	Starts      lineage.Starts `json:"starts"`
	HasDiverged bool           `json:"has_diverged"`
}

// The tasks that copy blocks which no stored child proves.
var (
	ReadLineageTask = host.Task[string, nodeLineage]{Name: "read-lineage", Run: func(_ context.Context, local *host.Local, name string) (nodeLineage, error) {
		epochs, lineageErr := local.OpenLineage(name)
		dataDirectory, directoryErr := local.GetDataDirectory(name)
		if err := errors.Join(lineageErr, directoryErr); err != nil {
			return nodeLineage{}, err
		}
		return nodeLineage{epochs.GetRecord().Starts, lineage.ReadVerdict(dataDirectory) != nil}, nil
	}}
	FillUnlinkedTask = newGapTask("fill-unlinked", (*history.History).FillUnlinkedPart)
)

// listUnlinkedHeights returns, for each range of missing, the highest block of source in it that is on the chain of
// archive, if source lacks the parent of the next block in held, the heights of archive. The epochs decide that, unless the states conflict.
func (n *Network) listUnlinkedHeights(ctx context.Context, source nodeCopy, archive Node, held, missing inventory.Heights) (heights []uint64) {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	sourceHost, sourceErr := n.ConnectHost(source.address)
	archiveHost, archiveErr := n.ConnectHost(archive.Host)
	if len(missing) == 0 || sourceErr != nil || archiveErr != nil {
		return nil
	}
	sourceLineage, sourceErr := ReadLineageTask.Call(ctx, sourceHost, source.Name)
	archiveLineage, archiveErr := ReadLineageTask.Call(ctx, archiveHost, archive.Name)
	if sourceErr != nil || archiveErr != nil || sourceLineage.HasDiverged {
		return nil
	}
	for _, gap := range missing {
		index := slices.IndexFunc(held, func(heights client.HeightRange) bool { return heights.First > gap.Last })
		if index < 0 {
			continue
		}
		laterHeight := held[index].First
		readHighest := func(maxHeight uint64) (chain.Header, bool) {
			head, err := readIntactHead(ctx, sourceHost, source.Name, maxHeight)
			if err != nil || head.Height < gap.First {
				return chain.Header{}, false
			}
			header, err := ReadHeaderTask.Call(ctx, sourceHost, headerRequest{source.Name, head.Height})
			return header, err == nil
		}
		top, isFound := readHighest(laterHeight - 1)
		if !isFound {
			continue
		}
		later, err := ReadHeaderTask.Call(ctx, archiveHost, headerRequest{archive.Name, laterHeight})
		if err != nil {
			continue
		}
		// A recovery may have dropped the highest blocks of source. Otherwise later proves or refutes an adjoining one.
		commonHeight := archiveLineage.Starts.Merge(sourceLineage.Starts).FindCommonHeight(later.Epoch, top.Epoch, top.Height)
		if commonHeight == laterHeight-1 {
			continue
		}
		block, isFound := readHighest(min(gap.Last, commonHeight))
		if !isFound || archiveLineage.Starts.ClassifyBlock(later.Epoch, block.Epoch, block.Height) != lineage.Kept {
			continue
		}
		conflict, err := continuity.CompareDisks(ctx, sourceHost, source.Name, min(top.Height, commonHeight), archiveHost, archive.Name)
		if conflict != "" {
			err = fmt.Errorf("they are of another chain, as after a restore from a backup: %s", conflict)
		}
		if err != nil {
			n.ReportProgress("the blocks of %s up to height %d are not copied to %s: %v", source.Name, block.Height, archive.Name, err)
			return nil
		}
		heights = append(heights, block.Height)
	}
	return heights
}

// copyUnlinkedBlocks copies the blocks at heights, a result of listUnlinkedHeights. They then prove their ancestors to CopyHistory.
func copyUnlinkedBlocks(ctx context.Context, sourceHost host.Host, sourceName string, targetHost host.Host, targetName string, heights []uint64) error {
	for _, height := range heights {
		encoded, err := ReadGapTask.Call(ctx, sourceHost, gapRequest[interval.Range]{sourceName, interval.Range{First: height, Last: height}})
		if err == nil {
			_, err = FillUnlinkedTask.Call(ctx, targetHost, gapRequest[[]byte]{targetName, encoded})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
