package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/generate"
)

const generateProgressInterval = 2 * time.Second

func newGenerateCommand(app *application) *cobra.Command {
	var options generate.Options
	command := &cobra.Command{
		Use:   "generate",
		Short: "Create a network with a long chain of signed, executed transfers",
		Long: `Creates a network as 'up' would, and gives it a chain without running consensus.
Archive nodes hold every block, and the others start from the last snapshot. 'up' then starts it.
A transfer takes 97 bytes of disk. With --hosts, this machine signs the transfers, the host of the
first archive node stores the chain, and archive nodes on other hosts backfill it after 'up'.`,
		Example: `  snownet generate --transfers 50000000 --accounts 1000000 --nodes 12 --sites 3
  snownet up`,
		Args: cobra.NoArgs,
	}
	getUpOptions := addUpFlags(command)
	command.Flags().Int64Var(&options.TransferCount, "transfers", 1_000_000, "the number of transfers")
	command.Flags().IntVar(&options.BlockTransfers, "block-transfers", generate.DefaultBlockTransfers, "the number of transfers in a block")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "the seed of the senders, receivers and amounts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		upOptions, err := getUpOptions()
		if err != nil {
			return err
		}
		if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		network, err := app.newNetwork()
		if err != nil {
			return err
		}
		if err := createWithBalances(command.Context(), command, network, upOptions); err != nil {
			return err
		}
		if options.CustomerAccounts, err = customers.ReadAccounts(network.GetDirectory()); err != nil {
			return err
		}
		start, reportedAt := time.Now(), time.Now()
		options.ReportProgress = func(transferCount int64) {
			if time.Since(reportedAt) >= generateProgressInterval {
				reportedAt = time.Now()
				app.reportProgress("generated %d of %d transfers", transferCount, options.TransferCount)
			}
		}
		ctx, cancel := app.applyTimeout(command, 0)
		defer cancel()
		report, err := generate.CreateNetwork(ctx, network, upOptions, options)
		if err != nil {
			return err
		}
		return app.printResult(report, fmt.Sprintf("generated %d blocks in %s, with a snapshot at height %d; run 'snownet up' to start the network\n",
			report.Height, time.Since(start).Round(100*time.Millisecond), report.SnapshotHeight))
	}
	return command
}
