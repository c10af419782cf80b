package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/backup"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/objectstore"
)

const locationHelp = `URL is a directory, file:///PATH or s3://BUCKET/PREFIX. S3 takes its credentials and its
endpoint from the usual AWS_ variables and files.`

func newBackupCommand(app *application) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "backup URL",
		Short: "Save a running network at one height, for 'restore'",
		Long: `Saves the genesis, the account keys, a snapshot and all blocks, while the network keeps running.
The backup covers every answer given before the command began. It holds no validator's key, but
whoever can read it can spend from every account. Another backup to the same URL adds what is new.

` + locationHelp,
		Example: "  snownet backup /srv/backups/testnet\n  snownet backup s3://backups/testnet",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
				if count, err := countUnnamedCustomers(ctx, network); err != nil {
					return err
				} else if count > 0 && !isForced {
					return fmt.Errorf("this directory lacks the names of %d of the network's customers: copy %s from the directory that imported them or, if it is lost, pass --force", count, customers.FileName)
				}
				fileNames := []string{customers.FileName, path.Join(host.GenesisDirectoryName, ledgerclient.CustomerAccountsFileName)}
				return app.runOnBucket(ctx, arguments[0], true, "saved", func(bucket *objectstore.Bucket) (*backup.Report, error) {
					return backup.Save(ctx, network, bucket, fileNames)
				})
			})
		},
	}
	command.Flags().BoolVar(&isForced, "force", false, "save the network although this directory lacks customers' names")
	return command
}

// countUnnamedCustomers updates the directory's set of the customers' accounts, and counts those that its mapping lacks.
func countUnnamedCustomers(ctx context.Context, network *apply.Executor) (int, error) {
	named, namedErr := customers.ReadAccounts(network.GetDirectory())
	ledger, err := ledgerclient.New(network)
	if err := errors.Join(namedErr, err); err != nil {
		return 0, err
	}
	known, err := ledger.ExchangeCustomerAccounts(ctx, nil)
	return known.Union(named).Count() - named.Count(), err
}

func newRestoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore URL",
		Short: "Create a running network from a backup",
		Long: `Checks a backup, and creates a network that continues its chain in a --dir that holds none. It has
the same genesis and account keys, and new validators. A client that got a later answer from the
original network gets chain_replaced. With --hosts, first run 'snownet init' as for a new network.

` + locationHelp,
		Example: "  snownet restore /srv/backups/testnet --dir clone\n  snownet restore s3://backups/testnet --hosts hosts.txt --nodes 60",
		Args:    cobra.ExactArgs(1),
	}
	options := backup.RestoreOptions{MergeByName: map[string]func(existing, saved []byte) ([]byte, error){customers.FileName: customers.MergeFiles}}
	completeOptions := addPlacementFlags(command, &options.Up)
	command.Flags().Uint64Var(&options.Height, "height", 0, "height of the backup, if URL holds several (default: the highest)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := cmp.Or(completeOptions(), refuseZeroFlags(command, "height"), options.Up.Validate()); err != nil {
			return err
		}
		if count := options.Up.ArchiveCount; count != nil && *count == 0 {
			return newUsageError("--archive must be at least 1, since an archive node gets the backup's blocks")
		}
		return app.runOnDirectory(command, untilNoProgress, func(ctx context.Context, network *apply.Executor) error {
			return app.runOnBucket(ctx, arguments[0], false, "restored", func(bucket *objectstore.Bucket) (*backup.Report, error) {
				return backup.Restore(ctx, network, bucket, options)
			})
		})
	}
	return command
}

// runOnBucket opens location, calls run and prints its report, which verb introduces.
func (a *application) runOnBucket(ctx context.Context, location string, mayCreate bool, verb string, run func(*objectstore.Bucket) (*backup.Report, error)) error {
	bucket, err := objectstore.Open(ctx, vfs.OS{}, location, mayCreate)
	if ctx.Err() != nil {
		return fmt.Errorf("open the backup's location: %w", context.Cause(ctx))
	} else if err != nil {
		return newUsageError("open the backup's location: %w", err)
	}
	report, err := run(bucket)
	if err != nil {
		return fmt.Errorf("%s: %w", location, err)
	}
	text := fmt.Sprintf("%s the network at height %d (block %s), with %s of blocks\n", verb, report.Height, report.BlockID, humanize.IBytes(uint64(report.BlockBytes)))
	if report.DiscardedBlocks > 0 {
		text += fmt.Sprintf("the network had discarded %d blocks, which the backup lacks too\n", report.DiscardedBlocks)
	}
	return a.printResult(report, text)
}
