package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/credential"
)

const credentialTimeout = 5 * time.Minute

// viewerCommands are those that a viewer's directory runs. The agents refuse a viewer's changes in any case,
// and this list only makes the refusal early and clear.
var viewerCommands = []string{"attach", "status", "logs", "dashboard", "balance", "statement", "explain", "reconcile", "ledger export", "rules", "host list", "release list"}

func newCredentialCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "credential",
		Short: "Issue, list, revoke and rotate the credentials of hosts, people and clients",
		Long:  "Only the directory of 'snownet init', or one that has attached its operator.json, can run these commands.",
		Example: `  snownet credential issue --role viewer --name dana
  snownet credential revoke dana
  snownet credential rotate`,
	}
	command.AddCommand(newCredentialIssueCommand(app),
		newCredentialReportCommand(app, &cobra.Command{
			Use: "list", Short: "List the issued credentials, and the hosts that have missed a change", Example: "  snownet credential list --json", Args: cobra.NoArgs,
		}, "", func(ctx context.Context, network *apply.Executor, _ []string, _ bool) (access.Report, error) {
			return access.List(ctx, network)
		}),
		newCredentialReportCommand(app, &cobra.Command{
			Use: "revoke NAME", Short: "Make the network refuse a credential", Example: "  snownet credential revoke dana", Args: cobra.ExactArgs(1),
			Long: `Makes every agent and node refuse a credential, and ends its streams. For a host's credential it also
replaces the secrets that the host knows. An operator keeps the account keys that it has copied.`,
		}, cutoffUsage, func(ctx context.Context, network *apply.Executor, arguments []string, isForced bool) (access.Report, error) {
			return access.Revoke(ctx, network, arguments[0], isForced)
		}),
		newCredentialReportCommand(app, &cobra.Command{
			Use: "rotate", Short: "Replace the certificate authority and every certificate, without a restart", Example: "  snownet credential rotate", Args: cobra.NoArgs,
			Long: `Replaces the certificate authority, the hosts' certificates and their secrets, while the network serves.
Earlier copies of operator.json and credential.pem, and the files of operators and viewers, stop working.
Clients keep their tokens. Run it again to finish an interrupted rotation.`,
		}, cutoffUsage+", and abandon a rotation that another directory has begun", func(ctx context.Context, network *apply.Executor, _ []string, isForced bool) (access.Report, error) {
			report, err := access.Rotate(ctx, network, isForced)
			if report.Version > 0 {
				app.reportProgress("%s has changed: back it up again", network.GetPath(spec.OperatorFileName))
			}
			return report, err
		}),
		newCredentialReportCommand(app, &cobra.Command{
			Use: "sync", Short: "Update the hosts that have missed a change, as 'snownet up' does too", Example: "  snownet credential sync", Args: cobra.NoArgs,
		}, cutoffUsage, func(ctx context.Context, network *apply.Executor, _ []string, isForced bool) (access.Report, error) {
			return access.Sync(ctx, network, isForced)
		}))
	return command
}

const cutoffUsage = "go on even if that cuts off more than a fifth of the nodes"

// newCredentialReportCommand completes command. It has a --force flag unless forceUsage is empty.
func newCredentialReportCommand(app *application, command *cobra.Command, forceUsage string,
	run func(ctx context.Context, network *apply.Executor, arguments []string, isForced bool) (access.Report, error),
) *cobra.Command {
	var isForced bool
	if forceUsage != "" {
		command.Flags().BoolVar(&isForced, "force", false, forceUsage)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return app.runOnDirectory(command, credentialTimeout, func(ctx context.Context, network *apply.Executor) error {
			report, err := run(ctx, network, arguments, isForced)
			if err != nil && report.Version == 0 {
				return err
			}
			return errors.Join(err, app.printResult(report, formatCredentialReport(report)))
		})
	}
	return command
}

func formatCredentialReport(report access.Report) string {
	rows := []string{"NAME\tROLE\tSTATE\tHOSTS"}
	for _, summary := range report.Credentials {
		state := "valid"
		if summary.IsRevoked {
			state = "revoked"
		}
		rows = append(rows, strings.Join([]string{summary.Name, string(summary.Role), state, inventory.FormatNames(summary.Hosts)}, "\t"))
	}
	text := fmt.Sprintf("credential version %d\n%s", report.Version, alignColumns(rows))
	if report.IsRotating {
		text += "a rotation is unfinished: run 'snownet credential sync'\n"
	}
	if len(report.OutdatedHosts) > 0 {
		text += fmt.Sprintf("hosts that may lack this version: %s\n", inventory.FormatNames(slices.Sorted(maps.Keys(report.OutdatedHosts))))
	}
	return text
}

func newCredentialIssueCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "issue",
		Short: "Write a new credential for a viewer, an operator, a host or a client",
		Long: `viewer    a file for 'snownet attach', which reads status, logs and the dashboard
operator  a file for 'snownet attach', which changes the network and signs for every account
host      a file for 'snownet agent --credential', which can be revoked by itself
client    a directory with the files token and ca.pem, for the API of 'snownet up --api-tls'`,
		Example: `  snownet credential issue --role viewer --name dana --output dana.json
  snownet credential issue --role client --name shop`,
		Args: cobra.NoArgs,
	}
	var holder credential.Holder
	command.Flags().StringVar((*string)(&holder.Role), "role", "", "viewer, operator, host or client")
	command.Flags().StringVar(&holder.Name, "name", "", "the name by which it is revoked (default: the role and a number)")
	outputPath := command.Flags().String("output", "", "`path` to write, which must not exist (default: the name, in the current directory)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return app.runOnDirectory(command, credentialTimeout, func(ctx context.Context, network *apply.Executor) error {
			holder, path, err := access.Issue(ctx, network, holder, *outputPath)
			if err != nil {
				return err
			}
			return app.printResult(map[string]any{"name": holder.Name, "role": holder.Role, "path": path}, fmt.Sprintf("wrote the %s credential %s to %s\n", holder.Role, holder.Name, path))
		})
	}
	return command
}
