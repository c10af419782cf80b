package host

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

// DiskHeights describes the history files of one node.
type DiskHeights struct {
	Stored inventory.Heights `json:"stored"`
	// Retained lies within the node's retention. Old lies beyond half of it, and so is pruned soon.
	Retained inventory.Heights `json:"retained"`
	Old      inventory.Heights `json:"old"`
	// KnownArchives are the archive nodes for which the node keeps blocks.
	KnownArchives []string `json:"known_archives,omitempty"`
	// Error is set if the files cannot be read.
	Error string `json:"error,omitempty"`
}

// ListOldHeightsTask maps each named node to its DiskHeights. The nodes may be running.
// A RetentionBytes other than 0 replaces that of each node.
var ListOldHeightsTask = Task[RetentionRequest, map[string]DiskHeights]{Name: "list-old-heights", Run: listOldHeights}

func listOldHeights(_ context.Context, local *Local, request RetentionRequest) (map[string]DiskHeights, error) {
	heightsByName := map[string]DiskHeights{}
	for _, name := range request.Names {
		heights, err := local.readDiskHeights(name, request.RetentionBytes)
		if err != nil {
			heights = DiskHeights{Error: err.Error()}
		}
		heightsByName[name] = heights
	}
	return heightsByName, nil
}

func (l *Local) readDiskHeights(name string, retentionBytes int64) (DiskHeights, error) {
	current, err := l.readRecord(name)
	if err != nil {
		return DiskHeights{}, err
	}
	config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
	if err := cmp.Or(err, l.inspectDisk(current).checkUsable()); err != nil {
		return DiskHeights{}, err
	}
	retentionBytes = cmp.Or(retentionBytes, config.RetentionBytes, store.DefaultRetentionBytes)
	_, old, oldErr := history.ListRangesByAge(current.DataDirectory, retentionBytes/2)
	retained, expired, err := history.ListRangesByAge(current.DataDirectory, retentionBytes)
	heights := DiskHeights{Stored: convertRanges(slices.Concat(retained, expired)), Retained: convertRanges(retained), Old: convertRanges(old)}
	heights.KnownArchives = slices.Sorted(maps.Keys(readArchiveFile(current.DataDirectory).SeenAt))
	return heights, cmp.Or(oldErr, err)
}

func convertRanges(ranges []interval.Range) inventory.Heights {
	var converted []client.HeightRange
	for _, heights := range ranges {
		converted = append(converted, client.HeightRange(heights))
	}
	return inventory.NewHeights(converted)
}
