package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/objectstore"
)

func newUpCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or restart a network, and wait until its nodes serve",
		Long: `Creates the network in --dir, or starts the stopped nodes of the one that is there. Flags that
contradict an existing network are an error. The nodes keep running after the command returns.`,
		Example: `  snownet up
  snownet up --nodes 60 --accounts 1000000 --sites 3 --site-rtt 30ms,50ms,70ms
  snownet up --nodes 2000 --accounts 1000000 --hosts hosts.txt`,
		Args: cobra.NoArgs,
	}
	buildOptions := addUpFlags(command)
	toRelease := command.Flags().String("to-release", "", "start every node of an existing network on this release, which migrates their data")
	adoptedNames := command.Flags().StringSlice("adopt", nil, "`nodes`, such as n3,n7, whose unavailable data directories get new keys, and keep what they hold")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := buildOptions()
		if err := cmp.Or(err, refuseZeroFlags(command, "to-release")); err != nil {
			return err
		}
		options.ToRelease, options.AdoptedNames = *toRelease, *adoptedNames
		return app.runOnDirectory(command, untilNoProgress, func(ctx context.Context, network *apply.Executor) error {
			if err := createWithBalances(ctx, command, network, options); err != nil {
				return err
			}
			report, err := cluster.Up(ctx, network, options)
			if err != nil {
				return err
			}
			return app.printResult(report, formatReport(report, false))
		})
	}
	return command
}

// addUpFlags returns a function that builds the options from the flags that describe a network.
func addUpFlags(command *cobra.Command) func() (cluster.UpOptions, error) {
	var options cluster.UpOptions
	flags := command.Flags()
	completeOptions := addPlacementFlags(command, &options)
	flags.IntVar(&options.AccountCount, "accounts", 0, describeFlag("number of accounts", cluster.DefaultAccountCount))
	balance := flags.Uint64("balance", cluster.DefaultBalance, "opening balance of every account")
	flags.String("balances", "", "CSV `file` with the opening balances: account,balance in minor units, or name,balance in decimals")
	flags.TextVar(&options.ClientAccounts, "client-accounts", options.ClientAccounts, "accounts `FIRST-LAST` that your own clients sign for; generated load never touches them")

	parameters, defaults := &options.Parameters, chain.DefaultParameters()
	flags.StringVar((*string)(&parameters.Consensus), "consensus", "", describeFlag("consensus `rule`", defaults.Consensus))
	flags.StringVar((*string)(&parameters.Evidence), "evidence", "", describeFlag("`kind` of evidence that finalizes a block: sampled or counted", defaults.Evidence))
	flags.StringVar((*string)(&parameters.Verify), "verify", "", describeFlag("`mode` of signature checks: shared among a machine's validators, all, or budgeted, which trusts three machines' verdicts at high rates; also switches a stopped network", defaults.Verify))
	flags.IntVar(&parameters.SignatureBudget, "signature-budget", 0, describeFlag("with --verify budgeted, transfers a second up to which every validator verifies every signature", defaults.SignatureBudget))
	flags.IntVar(&parameters.Proposers, "proposers", 0, describeFlag("validators that race at every height", defaults.Proposers))
	flags.IntVar(&parameters.SampleSize, "sample-size", 0, describeFlag("validators that one round asks", defaults.SampleSize))
	flags.Float64Var(&parameters.Theta, "theta", 0, describeFlag("share of the roster that a quorum must exceed", defaults.Theta))
	flags.Float64Var(&parameters.Epsilon, "epsilon", 0, describeFlag("error probability of one evidence test", defaults.Epsilon))
	flags.IntVar(&parameters.QueryRate, "query-rate", 0, describeFlag("queries a second for each validator", defaults.QueryRate))
	flags.IntVar(&parameters.BlockTransfers, "max-block-transfers", 0, describeFlag("most transfers in one block", defaults.BlockTransfers))
	flags.IntVar(&parameters.OpenedAccounts, "max-opened-accounts", 0, describeFlag("most accounts that transactions may open", fmt.Sprint(chain.MaxOpenedAccounts, ", or what the hosts' memory holds")))
	flags.Uint64Var(&parameters.Depth, "depth", 0, describeFlag("longest undecided chain, and delay of a roster change", defaults.Depth))
	flags.Uint64Var(&parameters.SnapshotInterval, "snapshot-interval", 0, "exact number of blocks between snapshots (default: by the blocks' bytes and the number of accounts)")
	evictionTimeout := flags.Duration("eviction-timeout", 0, describeFlag("silence after which a validator is evicted", defaults.EvictionTimeout()))

	return func() (cluster.UpOptions, error) {
		err := refuseZeroFlags(command, "accounts", "balances", "consensus", "evidence", "verify", "signature-budget",
			"proposers", "sample-size", "theta", "epsilon", "query-rate", "max-block-transfers", "depth", "snapshot-interval", "eviction-timeout")
		if err != nil {
			return options, err
		}
		parameters.EvictionTimeoutMs = int(math.Ceil(float64(*evictionTimeout) / float64(time.Millisecond)))
		if flags.Changed("balance") {
			options.Balance = balance
		}
		err = completeOptions()
		return options, err
	}
}

// addPlacementFlags adds the flags that describe the nodes, but not the genesis. The result sets the remaining fields of options.
func addPlacementFlags(command *cobra.Command, options *cluster.UpOptions) (completeOptions func() error) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.NodeCount, "nodes", 0, describeFlag("number of validators", cluster.DefaultNodeCount))
	flags.IntVar(&options.SiteCount, "sites", 0, describeFlag("number of sites", 1))
	flags.DurationSliceVar(&options.SiteRoundTrips, "site-rtt", nil, "emulated round trips between sites 0-1, 1-2 and 0-2, or one for all pairs")
	archiveCount := flags.Int("archive", 0, describeFlag("number of nodes that keep all history", "one in each site"))
	completeStores := addHistoryStoreFlags(command, &options.HistoryStores)
	retention := flags.String("retention", "", describeFlag("`size` of the history that the other nodes keep", "512MiB"))
	flags.DurationVar(&options.ReceiveInterval, "receive-interval", 0, describeFlag("read datagrams at most this often; less costs CPU and more costs latency", nodeconfig.DefaultReceiveIntervalMs*time.Millisecond))
	flags.StringVar(&options.Release, "release", "", describeFlag("release to run; see 'snownet release'", "this binary"))
	usesAPITLS := flags.Bool("api-tls", false, "make the client API require TLS and a token; also switches a stopped network, and stays with the credentials")
	hostsPath := flags.String("hosts", "", "`file` with one agent address on each line (default: run on this machine)")
	flags.Float64Var(&options.MinReady, "min-ready", 0, describeFlag("share of the nodes that must serve", fmt.Sprint(cluster.DefaultMinReady, ", and none may exit")))
	return func() error {
		if flags.Changed("api-tls") {
			options.UsesAPITLS = usesAPITLS
		}
		err := refuseZeroFlags(command, "nodes", "sites", "retention", "release", "hosts", "min-ready")
		if err != nil {
			return err
		}
		if flags.Changed("archive") {
			options.ArchiveCount = archiveCount
		}
		if err := completeStores(); err != nil {
			return err
		}
		if options.RetentionBytes, err = parseRetention(*retention); err == nil && *hostsPath != "" {
			options.HostAddresses, err = spec.ReadHostsFile(*hostsPath)
		}
		return err
	}
}

// addHistoryStoreFlags returns a function that sets the URLs of stores.
func addHistoryStoreFlags(command *cobra.Command, stores *history.StoreConfig) (completeStores func() error) {
	locations := command.Flags().StringArray("history-store", nil, "directory, file:// or s3:// `URL` to which archive nodes tier their history; repeat it for each store")
	command.Flags().BoolVar(&stores.IsDurable, "durable-store", false, "let one history store alone hold a block, instead of two")
	return func() (err error) {
		if stores.URLs, err = objectstore.NormalizeLocations(*locations); err != nil {
			return newUsageError("--history-store: %w", err)
		}
		return nil
	}
}

func describeFlag(usage string, defaultValue any) string {
	return fmt.Sprintf("%s (default %v)", usage, defaultValue)
}
