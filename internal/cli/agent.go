package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/backup"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/generate"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/operator/profiling"
	"rowena.example/snownet/internal/operator/recovery"
	"rowena.example/snownet/internal/operator/spec"
)

// agentTasks lists all the tasks that an agent runs.
var agentTasks = slices.Concat(recovery.ListTasks(), preload.ListTasks(), generate.ListTasks(), backup.ListTasks(),
	[]host.AnyTask{observe.ReadHeadTask, observe.ReadHeaderTask, observe.ReadHistoryHeadTask, observe.SnapshotTask, replay.NewGeneratorTask(), ledgerclient.NewLeaseTask(), ledgerclient.CustomerAccountsTask, ledgerclient.UnfinishedReplaysTask, ledgerclient.PendingOpeningsTask},
	[]host.AnyTask{cluster.ReadGapTask, cluster.FillGapTask, cluster.FindIntactHeightTask, host.ListLoggedTask, host.ListQuarantinedTask, host.ReplayLogTask, observe.VerifyHistoryTask},
	[]host.AnyTask{cluster.ReadEvidenceTask, cluster.FindAnchorTask, cluster.StoreAnchorTask, profiling.Task},
	[]host.AnyTask{host.MigrateTask, host.ConfigureTask, host.MarkStoresTask, host.CopyToKeptStoresTask, host.AnnounceDeletionTask, host.RecordStopTask, host.ListUnwritableTask, host.ListUnrecordedTask},
	[]host.AnyTask{host.ReadRegistryTask, host.MergeRegistryTask, host.ClaimNamesTask})

// viewerTasks are those of agentTasks that change nothing, and that a viewer's commands need.
var viewerTasks = []host.AnyTask{observe.ReadHeadTask, observe.ReadHeaderTask, observe.ReadHistoryHeadTask, host.ListUnrecordedTask, host.ReadRegistryTask}

func newAgentCommand(app *application) *cobra.Command {
	var options host.Options
	command := &cobra.Command{
		Use:   "agent",
		Short: "Supervise this host's validators for remote operators",
		Long: `Serves typed calls about this host's validators over mutual TLS, and starts them again after a
crash or a reboot. It keeps their files in --dir. They keep running when the agent exits. The
agent runs no command that is sent to it, and no program unless --release-key verifies it.`,
		Example: `  snownet agent --dir /var/lib/snownet --credential credential.pem --site frankfurt
  snownet agent --credential credential.pem --site paris --load-only`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	listenAddress := flags.String("listen", "0.0.0.0:"+agent.DefaultPort, "`address` of the agent; the validators listen on the same interface")
	flags.StringVar(&options.CredentialFile, "credential", "", "`file` from 'snownet init' or 'snownet credential issue --role host' (default: "+spec.CredentialFileName+" in --dir)")
	flags.StringVar(&options.Site, "site", "", "name of this host's site (default: assigned by 'snownet up')")
	flags.StringVar(&options.AdvertiseHost, "advertise", "", "`host` name or IP address for peers and clients (default: the one in the hosts file)")
	flags.TextVar(&options.Ports, "ports", host.DefaultAgentPorts, "`range` of the validators' ports, two for each")
	flags.BoolVar(&options.LoadOnly, "load-only", false, "hold no validators, and only send load for 'snownet replay --from-sites'")
	releaseKeyPath := flags.String("release-key", "", "public `file` from 'snownet release keygen', which allows 'snownet release push' (default: no push is accepted)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		bindHost, _, err := net.SplitHostPort(*listenAddress)
		if err != nil {
			return newUsageError("--listen: %w", err)
		}
		options.BindHost, options.RootDirectory = cmp.Or(bindHost, "0.0.0.0"), app.directory
		options.Environment = app.environment
		options.CredentialFile = cmp.Or(options.CredentialFile, filepath.Join(app.directory, spec.CredentialFileName))
		if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if *releaseKeyPath != "" {
			if options.ReleaseKey, err = access.ReadPublicReleaseKey(*releaseKeyPath); err != nil {
				return err
			}
		}
		server, err := agent.NewServer(options, slog.New(slog.NewTextHandler(app.stderr, nil)))
		if err != nil {
			return err
		}
		server.Tasks, server.ViewerTasks = agentTasks, viewerTasks
		listener, err := app.environment.Transport.Listen(*listenAddress)
		if err != nil {
			return err
		}
		address := listener.Addr().String()
		if listener.Addr().(*net.TCPAddr).IP.IsLoopback() && net.ParseIP(bindHost) == nil && bindHost != "localhost" {
			return errors.Join(newUsageError("--listen: this machine maps %s to the loopback address %s, which no other can reach: pass an IP address, or 0.0.0.0", bindHost, address), listener.Close())
		}
		if err := app.printResult(map[string]string{"address": address}, fmt.Sprintf("agent listening on %s\n", address)); err != nil {
			return err
		}
		ctx, cancel := app.applyTimeout(command, 0)
		defer cancel()
		return server.Serve(ctx, listener)
	}
	return command
}
