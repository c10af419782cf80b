package host

import (
	"cmp"
	"context"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
)

// ListOldHeightsTask maps each named node to the heights on its disk that lie beyond half of its retention,
// and so are pruned soon. For an archive node it gives all heights. The nodes may be running.
// A RetentionBytes other than 0 replaces that of each node.
var ListOldHeightsTask = Task[RetentionRequest, map[string]inventory.Heights]{Name: "list-old-heights", Run: listOldHeights}

func listOldHeights(_ context.Context, local *Local, request RetentionRequest) (map[string]inventory.Heights, error) {
	heightsByName := map[string]inventory.Heights{}
	for _, name := range request.Names {
		current, err := local.readRecord(name)
		if err != nil {
			return nil, err
		}
		config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
		if err != nil {
			return nil, err
		}
		var skippedBytes int64
		if !current.Archive {
			skippedBytes = cmp.Or(request.RetentionBytes, config.RetentionBytes, store.DefaultRetentionBytes) / 2
		}
		ranges, err := store.ListOlderRanges(current.DataDirectory, skippedBytes)
		if err != nil {
			return nil, err
		}
		heightsByName[name] = convertRanges(ranges)
	}
	return heightsByName, nil
}

func convertRanges(ranges []store.Range) inventory.Heights {
	var converted []client.HeightRange
	for _, heights := range ranges {
		converted = append(converted, client.HeightRange(heights))
	}
	return inventory.NewHeights(converted)
}
