package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

const statementRowFormat = "%-10v %-3v %-20v %20v %10v  %v\n"

func newStatementCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "statement ACCOUNT",
		Short: "Print an account's transfers in and out, oldest first",
		Long: `Prints every transfer from or to the account that a block holds, rejected ones included, and then the cursor
with which --after resumes. With --follow it waits for new blocks, and --json prints one page a line.`,
		Example: "  snownet statement 2\n  snownet statement 2 --after 1500-0 --follow",
		Args:    cobra.ExactArgs(1),
	}
	var query ledgerclient.StatementQuery
	command.Flags().StringVar(&query.After, "after", "", "resume at this `cursor`, or begin at a block with HEIGHT-0")
	command.Flags().IntVar(&query.MaxCount, "limit", 0, describeFlag("greatest number of transfers", "all"))
	command.Flags().BoolVar(&query.Follows, "follow", false, "print new transfers until interrupted")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := refuseZeroFlags(command, "after", "limit"); err != nil {
			return err
		} else if query.MaxCount < 0 {
			return newUsageError("--limit %d must be at least 1", query.MaxCount)
		}
		network, accounts, err := openAccounts(app, command, arguments)
		if err != nil {
			return err
		}
		mapping, mappingErr := customers.Read(network.GetDirectory())
		ledger, err := app.openLedger(network)
		if err := cmp.Or(mappingErr, err); err != nil {
			return err
		}
		ctx, cancel := app.applyTimeout(command, 0)
		defer cancel()
		query.Account = accounts[0]
		printer := statementPrinter{app: app, mapping: mapping, follows: query.Follows}
		for page, err := range ledger.ReadStatement(ctx, query) {
			if err == nil {
				err = printer.addPage(page)
			}
			if apiError, ok := errors.AsType[*client.Error](err); ok && apiError.ResumeCursor != "" {
				return fmt.Errorf("%w; resume with --after %s", err, apiError.ResumeCursor)
			} else if client.HasCode(err, client.CodeMalformed) {
				return newUsageError("%w", err)
			} else if err != nil && query.Follows && ctx.Err() != nil {
				break
			} else if err != nil && printer.whole.NextCursor != "" && (query.Follows || !app.json) {
				return fmt.Errorf("%w; resume with --after %s", err, printer.whole.NextCursor)
			} else if err != nil {
				return err
			}
		}
		return printer.finish()
	}
	return command
}

// statementPrinter prints each page as it arrives, unless the result is one JSON document.
type statementPrinter struct {
	app     *application
	mapping *customers.Mapping
	follows bool
	// whole describes all pages so far. It has their transfers only for that document.
	whole client.StatementPage
}

func (p *statementPrinter) addPage(page client.StatementPage) (err error) {
	isFirst, previous := p.whole.NextCursor == "", p.whole
	p.whole = page
	p.whole.FromHeight = cmp.Or(previous.FromHeight, page.FromHeight)
	switch {
	case !p.app.json:
		var text strings.Builder
		if isFirst {
			fmt.Fprintf(&text, statementRowFormat, "HEIGHT", "DIR", "COUNTERPARTY", "AMOUNT", "NONCE", "STATUS")
		}
		for _, transfer := range page.Transfers {
			text.WriteString(p.formatRow(page.Account, transfer))
		}
		_, err = io.WriteString(p.app.stdout, text.String())
	case !p.follows && !isFirst:
		p.whole.Transfers = append(previous.Transfers, page.Transfers...)
	case p.follows && (isFirst || len(page.Transfers) > 0):
		p.app.printedResult.Store(true)
		err = json.NewEncoder(p.app.stdout).Encode(page)
	}
	return err
}

func (p *statementPrinter) formatRow(account uint32, transfer client.StatementTransfer) string {
	direction, other := "out", transfer.To
	if transfer.From != account {
		direction, other = "in", transfer.From
	} else if transfer.To == account {
		direction = "own"
	}
	counterparty, status := fmt.Sprint(other), transfer.Status
	if name := p.mapping.GetName(other); name != "" {
		counterparty += fmt.Sprintf(" %q", name)
	}
	if transfer.Reason != "" {
		status += ": " + transfer.Reason
	}
	if transfer.Kind != "" {
		status += fmt.Sprintf(" (%s, key %s)", transfer.Kind, transfer.PublicKey)
	}
	return fmt.Sprintf(statementRowFormat, transfer.Height, direction, counterparty, cmp.Or(p.mapping.FormatAmount(transfer.Amount), fmt.Sprint(transfer.Amount)), transfer.Nonce, status)
}

func (p *statementPrinter) finish() error {
	if p.whole.NextCursor == "" || p.follows && p.app.json {
		return nil
	}
	return p.app.printResult(p.whole, fmt.Sprintf("complete up to height %d; resume with --after %s\n", p.whole.ThroughHeight, p.whole.NextCursor))
}
