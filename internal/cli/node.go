package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	strictjson "github.com/go-json-experiment/json"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/storage/store"
)

func newNodeCommand(app *application) *cobra.Command {
	var flags nodeFlags
	var shouldAdopt bool
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one validator in the foreground, without a launcher",
		Long: `Run one validator in the foreground, without a launcher.

A new node needs the genesis hash, the network's credential and the peer address of one live node.
It downloads the genesis and a snapshot, serves clients once it has caught up, and then joins the roster.

Each flag overrides the --config file's field of the same name (with _ for -). SIGTERM and SIGINT
stop the node gracefully, and SIGHUP makes it read its control file again.`,
		Example: `  snownet node --config node.json
  snownet node --name extra0 --site site0 --data-directory data --genesis-directory genesis \
    --genesis-hash HASH --credential-file credential.pem \
    --peer-address 10.0.0.7:9700 --api-address 10.0.0.7:9701 --bootstrap-addresses 10.0.0.1:9700`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// SIGHUP ends a process without a handler, so this comes before all slow work.
			hangups := make(chan os.Signal, 1)
			defer app.environment.NotifySignal(hangups, syscall.SIGHUP)()
			config, err := flags.buildConfig(command.Flags())
			if err != nil {
				return newUsageError("%w", err)
			}
			if shouldAdopt {
				instance, err := node.AdoptDataDirectory(app.environment.Files, config)
				if err != nil {
					return err
				}
				return app.printResult(map[string]string{"name": config.Name, "instance": instance.String()},
					fmt.Sprintf("%s is instance %s of %s. Start the node without --adopt.\n", config.DataDirectory, instance, config.Name))
			}
			if err := runNode(app, command, config, hangups); err != nil {
				app.stderr = node.NewQueuedWriter(app.stderr, node.LogFlushTimeout) // A blocked output must not prevent the exit.
				return err
			}
			return app.printResult(map[string]string{"name": config.Name, "health": "stopped"}, "")
		},
	}
	flags.register(command.Flags())
	command.Flags().BoolVar(&shouldAdopt, "adopt", false, "label an unavailable data directory as a new instance with a new key, keep its blocks, and exit")
	return command
}

func runNode(app *application, command *cobra.Command, config nodeconfig.Config, hangups <-chan os.Signal) (err error) {
	logger, closeLog, err := node.OpenLog(config, app.stderr)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeLog()) }()
	results := make(chan error, 1)
	memory.SetBacking(&memory.Backing{Directory: config.DataDirectory, CacheBytes: arrayCacheBytes, Logger: logger, Fail: func(err error) {
		logger.Error("the disk has damaged the key table, which the next start rebuilds", "error", err)
		results <- err
	}})
	validator, err := node.New(config, node.NewEnvironment(app.environment), logger)
	if err != nil {
		return err
	}
	var reloader sync.WaitGroup
	defer reloader.Wait()
	stopped := make(chan struct{})
	defer close(stopped)
	reloader.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-hangups:
				if err := validator.ReloadControl(); err != nil {
					logger.Error("keeping the previous control", "error", err)
				}
			}
		}
	})
	ctx, cancel := app.applyTimeout(command, 0)
	defer cancel()
	defer cleanup.Begin(ctx)() // runWithExitTimeout names the likely cause.
	go func() { results <- runWithExitTimeout(ctx, validator.Run) }()
	return <-results
}

// arrayCacheBytes applies to each of the key table's arrays. journal/key-table-in-files.md has its effect on speed.
const arrayCacheBytes = 4 << 20

// nodeExitTimeout is far above the 3 s that a graceful shutdown may take.
const nodeExitTimeout = 10 * time.Second

// runWithExitTimeout returns the result of run, or abandons it nodeExitTimeout after ctx has ended. A
// call on a hung disk cannot be canceled, and exiting is as safe as a crash.
func runWithExitTimeout(ctx context.Context, run func(context.Context) error) error {
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(nodeExitTimeout):
		return fmt.Errorf("the node has not stopped after %s; check whether the disk of its data directory hangs", nodeExitTimeout)
	}
}

// nodeFlags holds a flag for each field of nodeconfig.Config, named after the field's JSON key.
type nodeFlags struct {
	configFile   string
	config       nodeconfig.Config
	roundTripsMs map[string]string
}

func (f *nodeFlags) register(flags *pflag.FlagSet) {
	config := &f.config
	flags.StringVar(&f.configFile, "config", "", "JSON `file` with the fields below")
	flags.StringVar(&config.Name, "name", "", "the node's name, unique in the network")
	flags.StringVar(&config.Site, "site", "", "the node's site")
	flags.StringVar(&config.Machine, "machine", "", "any `text` that is equal for the validators of one machine (default: unknown, so the node gives no verdicts on signatures)")
	flags.StringVar(&config.Release, "release", "", "label of this binary in status reports")
	flags.StringVar(&config.DataDirectory, "data-directory", "", "`directory` for the key, log, snapshots and history")
	flags.StringVar(&config.GenesisDirectory, "genesis-directory", "", "`directory` of the genesis files, which are downloaded if missing")
	flags.Func("genesis-hash", "the network's genesis `hash`", func(text string) error { return config.GenesisHash.UnmarshalText([]byte(text)) })
	flags.StringVar(&config.CredentialFile, "credential-file", "", "`file` with a host credential, which the node reads again when it changes")
	flags.StringVar(&config.CredentialUpdateFile, "credential-update-file", "", "`file` in which an agent stores rotations and revocations")
	flags.StringVar(&config.MarkDirectory, "mark-directory", "", "`directory` outside the data directory, whose marks expose a restored disk (default: marks/NAME in the genesis directory)")
	flags.StringVar(&config.ControlFile, "control-file", "", "JSON `file` with drain, archive and partition_side, read again on SIGHUP")
	flags.StringVar(&config.SnapshotFile, "snapshot-file", "", "`file` from 'snownet snapshot save', for a new node to start from")
	flags.StringVar(&config.LogFile, "log-file", "", "`file` for the rotated log (default: standard error)")
	flags.StringVar(&config.PeerAddress, "peer-address", "", "`host:port` for peers, UDP and TCP")
	flags.StringVar(&config.APIAddress, "api-address", "", "`host:port` for the HTTP API")
	flags.StringVar(&config.AdvertiseHost, "advertise-host", "", "`host` that peers and clients are told (default: that of the addresses)")
	flags.StringSliceVar(&config.BootstrapAddresses, "bootstrap-addresses", nil, "peer `addresses` of other nodes; one live node is enough")
	flags.StringVar((*string)(&config.Verify), "verify", "", "`mode` of signature checks: shared, all, or budgeted, which needs --machine (default: shared, unless the network was created with all)")
	flags.BoolVar(&config.Archive, "archive", false, "keep and backfill all history")
	flags.StringArrayVar(&config.HistoryStores, "history-stores", nil, "file:// or s3:// `URL` to which an archive node tiers its history; repeat it for each store")
	flags.BoolVar(&config.DurableStore, "durable-store", false, "let one history store alone hold a block, instead of two")
	flags.Int64Var(&config.RetentionBytes, "retention-bytes", store.DefaultRetentionBytes, "size limit of the history")
	flags.Float64Var(&config.BackfillMiBPerSecond, "backfill-mib-per-second", nodeconfig.DefaultBackfillMiBPerSecond, "rate limit for an archive node's download of older history; other nodes use an eighth")
	flags.Uint64Var(&config.MinBackfillHeight, "min-backfill-height", 0, "download no history below this `height`, unless the node is an archive")
	flags.BoolVar(&config.DisableBackfill, "disable-backfill", false, "download no older history")
	flags.StringVar(&config.PprofAddress, "pprof-address", "", "loopback `ip:port` for Go profiles (default: none)")
	flags.Float64Var(&config.ReceiveIntervalMs, "receive-interval-ms", nodeconfig.DefaultReceiveIntervalMs, "read datagrams at most this often; less costs CPU and more costs latency")
	flags.StringToStringVar(&f.roundTripsMs, "emulated-round-trip-ms", nil, "round trips to emulate, as `site=ms,...`")
}

// buildConfig returns the file's configuration, overridden by the flags that were given.
func (f *nodeFlags) buildConfig(flags *pflag.FlagSet) (config nodeconfig.Config, err error) {
	if f.configFile != "" {
		data, err := os.ReadFile(f.configFile)
		if err != nil {
			return config, err
		}
		// Unlike encoding/json, this also refuses a repeated key and text after the object.
		if err := strictjson.Unmarshal(data, &config, strictjson.RejectUnknownMembers(true)); err != nil {
			return config, fmt.Errorf("--config %s: %w", f.configFile, err)
		}
	}
	f.config.EmulatedRoundTripMs = map[string]float64{}
	for site, text := range f.roundTripsMs {
		if f.config.EmulatedRoundTripMs[site], err = strconv.ParseFloat(text, 64); err != nil {
			return config, fmt.Errorf("--emulated-round-trip-ms for site %q: %w", site, err)
		}
	}
	target := reflect.ValueOf(&config).Elem()
	for field, value := range reflect.ValueOf(f.config).Fields() {
		if flags.Changed(formatNodeFlagName(field)) {
			target.FieldByIndex(field.Index).Set(value)
		}
	}
	if flags.Changed("verify") && config.Verify == chain.VerifyBudgeted && config.Machine == "" {
		return config, errors.New("--verify budgeted has no effect without --machine, since verdicts count by machine")
	}
	return config, config.Validate()
}

func formatNodeFlagName(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return strings.ReplaceAll(key, "_", "-")
}
