package cli

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/dashboard"
)

// minPollInterval is the interval at which a node refreshes its status.
const minPollInterval = 100 * time.Millisecond

func newDashboardCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a live, read-only web page about the network",
		Long: `Prints the page's URL, and serves it until interrupted. The page shows every node's health and
lag, throughput and latency over time, and what became of a transfer. The same server lists the
nodes for Prometheus at /prometheus-targets. It has no authentication.`,
		Example: `  snownet dashboard
  snownet dashboard --listen 127.0.0.1:0 --json
  snownet dashboard --listen 10.0.0.5:8650 --allow-host ops.example.net`,
		Args: cobra.NoArgs,
	}
	var options dashboard.Options
	address := command.Flags().String("listen", "127.0.0.1:8650", "`address` to serve on; port 0 selects a free port")
	command.Flags().DurationVar(&options.PollInterval, "interval", time.Second, "time between two polls of the network")
	command.Flags().StringSliceVar(&options.AllowedHosts, "allow-host", nil, "DNS `name` that browsers may use, besides localhost and IP addresses")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.PollInterval < minPollInterval {
			return newUsageError("--interval %s must be at least %s", options.PollInterval, minPollInterval)
		}
		if host, _, err := net.SplitHostPort(*address); err != nil || host == "" {
			return newUsageError("--listen %q must be HOST:PORT, such as 127.0.0.1:8650", *address)
		}
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
			listener, err := net.Listen("tcp", *address)
			if err != nil {
				return fmt.Errorf("%w; choose another address with --listen", err)
			}
			defer func() { _ = listener.Close() }() // Serve has closed it, unless printing failed.
			if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
				app.reportProgress("warning: anyone who can reach %s can read the dashboard", listener.Addr())
			}
			url := "http://" + listener.Addr().String() + "/"
			if err := app.printResult(map[string]string{"url": url}, "dashboard: "+url+"\n"); err != nil {
				return err
			}
			options.ReadCustomers = (&customerCache{directory: network.GetDirectory()}).readCustomers
			return dashboard.New(network, options).Serve(ctx, listener)
		})
	}
	return command
}
