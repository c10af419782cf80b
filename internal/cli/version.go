package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/host"
)

func newVersionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  snownet version --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			report := host.GetProgramVersion()
			return app.printResult(report, fmt.Sprintf("snownet %s %s %s\n", report.Version, report.GoVersion, report.Platform))
		},
	}
}
