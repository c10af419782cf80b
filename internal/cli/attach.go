package cli

import (
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

func newAttachCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "attach FILE",
		Short: "Take over a running network from another machine",
		Long: `Rebuilds --dir from the network's agents. FILE is the operator.json of the directory in which
'snownet up --hosts' ran. The one that 'snownet init' wrote earlier needs --hosts as well.`,
		Example: `  snownet attach operator.json
  snownet attach operator.json --hosts hosts.txt`,
		Args: cobra.ExactArgs(1),
	}
	hostsPath := command.Flags().String("hosts", "", "`file` with one agent address on each line, instead of those in FILE")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := app.newNetwork()
		if err != nil {
			return err
		}
		var addresses []string
		if *hostsPath != "" {
			if addresses, err = spec.ReadHostsFile(*hostsPath); err != nil {
				return err
			}
		}
		ctx, cancel := app.applyTimeout(command, 2*time.Minute)
		defer cancel()
		if err := cluster.Attach(ctx, network, arguments[0], addresses); err != nil {
			return err
		}
		if err := exchangeCustomerAccounts(ctx, network, nil); err != nil {
			return err
		}
		report, err := network.GetStatus(ctx, plan.Selector{})
		if err != nil {
			return err
		}
		return app.printResult(report, formatReport(report, false))
	}
	return command
}
