package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/node"
	"rowena.example/snownet/internal/node/migrate"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

func newMigrateCommand(app *application) *cobra.Command {
	var flags nodeFlags
	var isCheck bool
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Convert the data directory of one stopped validator from an earlier release",
		Long: `Convert the data directory of one stopped validator from an earlier release, which then refuses it.

'snownet node' and 'snownet up --to-release' do that by themselves. The flags are those of 'snownet node'.
The exit status is 1 if this binary lacks a rule version of the chain, and 3 if the directory cannot be used.`,
		Example: "  snownet migrate --config node.json --check",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.buildConfig(command.Flags())
			if err != nil {
				return newUsageError("%w", err)
			}
			ctx, cancel := app.applyTimeout(command, 0)
			defer cancel()
			var report *migrate.Report
			isNeeded, err := store.NeedsMigration(vfs.OS{}, config.DataDirectory)
			text := "holds no data of an earlier release"
			if isNeeded && isCheck {
				text, err = "can be migrated", node.CheckMigration(ctx, vfs.OS{}, config)
			} else if isNeeded {
				text = "is migrated"
				report, err = node.MigrateDataDirectory(ctx, vfs.OS{}, config)
			}
			if _, lacksRules := errors.AsType[*execution.UnknownRulesError](err); lacksRules {
				return err
			} else if err != nil {
				return newUncheckedError("%w", err)
			}
			for _, warning := range report.ListWarnings() {
				app.reportProgress("%s", warning)
			}
			return app.printResult(struct {
				IsNeeded bool     `json:"is_needed"`
				Warnings []string `json:"warnings,omitempty"`
				*migrate.Report
			}{isNeeded, report.ListWarnings(), report}, fmt.Sprintln(config.DataDirectory, text))
		},
	}
	flags.register(command.Flags())
	command.Flags().BoolVar(&isCheck, "check", false, "only replay the data, and write nothing")
	return command
}

// commandsBeforeUpgrade are the commands that may use a network which has not been upgraded yet.
var commandsBeforeUpgrade = []string{"up", "down", "status", "logs", "release", "recover", "attach", "init", "keys"}
