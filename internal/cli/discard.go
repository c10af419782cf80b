package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
)

func newDiscardCommand(app *application) *cobra.Command {
	var heights inventory.Heights
	command := &cobra.Command{
		Use:   "discard FIRST-LAST...",
		Short: "Give up blocks that are lost, or whose outcomes cannot be proven",
		Long: `Records on the chain that the network no longer keeps the blocks at these heights. Clients then get
"pruned" for them instead of 503. It deletes nothing and cannot be undone. It is refused if a node
serves one of the blocks. 'snownet status' names the heights that no node holds.`,
		Example: "  snownet discard 1-4096 5000",
		Args: func(command *cobra.Command, arguments []string) (err error) {
			if heights, err = parseHeights(arguments); err != nil {
				return err
			}
			return cobra.MinimumNArgs(1)(command, arguments)
		},
	}
	force := command.Flags().Bool("force", false, "discard although a log, a drained node or a node that does not answer may hold the blocks")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return app.runOnNetwork(command, time.Minute, func(ctx context.Context, network *apply.Executor) error {
			if err := cluster.Discard(ctx, network, heights, *force); err != nil {
				return err
			}
			return app.printResult(map[string]any{"discarded": heights}, fmt.Sprintf("discarded heights %s\n", heights))
		})
	}
	return command
}

// parseHeights returns the union of arguments, each a height or FIRST-LAST.
func parseHeights(arguments []string) (inventory.Heights, error) {
	const heightBits = 62
	var ranges []client.HeightRange
	for _, argument := range arguments {
		firstText, lastText, isRange := strings.Cut(argument, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, heightBits)
		last, lastErr := strconv.ParseUint(lastText, 10, heightBits)
		if firstErr != nil || lastErr != nil || first < 1 || first > last {
			return nil, fmt.Errorf("heights %q must be a height or FIRST-LAST, with 1 <= FIRST <= LAST", argument)
		}
		ranges = append(ranges, client.HeightRange{First: first, Last: last})
	}
	return inventory.NewHeights(ranges), nil
}
