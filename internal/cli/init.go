package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/spec"
)

func newInitCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Write the credentials for hosts and operators",
		Long: `Writes credential.pem, which every host needs and which controls no host. operator.pem is this
directory's own credential, and with operator.json 'snownet attach' takes over from another machine.
Files that exist are kept. Keep all of them secret.`,
		Example: "  snownet init --dir rehearsal",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			network, err := app.newNetwork()
			if err != nil {
				return err
			}
			if err := network.Init(); err != nil {
				return err
			}
			credentialPath := filepath.Join(network.GetDirectory(), spec.CredentialFileName)
			operatorPath := filepath.Join(network.GetDirectory(), spec.OperatorFileName)
			return app.printResult(map[string]string{"credential_file": credentialPath, "operator_file": operatorPath}, fmt.Sprintf(
				"for hosts:     %s\nfor operators: %s\nOn each host run 'snownet agent --credential FILE --site SITE'. Then run 'snownet up --hosts FILE' here.\n",
				credentialPath, operatorPath))
		},
	}
}
