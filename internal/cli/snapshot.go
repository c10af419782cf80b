package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
)

const snapshotSaveTimeout = 2 * time.Minute

func newSnapshotCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "snapshot", Short: "Save the chain's state to a file"}
	command.AddCommand(&cobra.Command{
		Use:     "save FILE",
		Short:   "Write the newest snapshot that the chain has committed to, for 'add --snapshot'",
		Example: "  snownet snapshot save state.snapshot",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runOnNetwork(command, snapshotSaveTimeout, func(ctx context.Context, network *apply.Executor) error {
				saved, err := network.SaveSnapshot(ctx, arguments[0])
				if err != nil {
					return err
				}
				if saved.Height == 0 {
					app.reportProgress("the chain has not committed to a snapshot yet, so the file holds the genesis state")
				}
				return app.printResult(saved, fmt.Sprintf("saved the state at height %d (%d bytes, hash %s) to %s\n", saved.Height, saved.Bytes, saved.Hash, saved.File))
			})
		},
	})
	return command
}
