package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

const chainReplacedAdvice = "`snownet audit --results FILE` lists the lost answers of a replay, and `snownet acknowledge` continues on the new chain"

func newAcknowledgeCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "acknowledge",
		Short: "Continue on a chain that has lost earlier answers",
		Long: `Commands fail with chain_replaced once the chain lacks a block of which a command in this
directory got an answer, as after a restore or another operator's recovery. This command
accepts that loss. It changes only this directory, and nothing if the chain has every answer.`,
		Example: "  snownet acknowledge",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runOnNetwork(command, accountCommandTimeout, func(ctx context.Context, network *apply.Executor) error {
				result, err := ledgerclient.AcknowledgeCurrentChain(ctx, network)
				if err != nil {
					return err
				}
				text := fmt.Sprintf("this directory got answers up to height %d; commands now continue from height %d\n", result.AnsweredHeight, result.Position.Height)
				switch result.Verdict {
				case ancestry.Ancestor:
					text = "nothing to acknowledge: the chain has every answer that this directory got\n"
				case ancestry.Fork:
					text = "acknowledged that the chain was replaced: " + text
				case ancestry.Unknown:
					text = "acknowledged a chain that may lack earlier answers: " + text
				}
				return app.printResult(result, text)
			})
		},
	}
}
