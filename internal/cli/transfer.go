package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/spec"
)

const accountCommandTimeout = 30 * time.Second

func newTransferCommand(app *application) *cobra.Command {
	var from, to, receiverKey, amount string
	command := &cobra.Command{
		Use:   "transfer --from A --to B [--to-key HEX] --amount N [--nonce N] [--reference N]",
		Short: "Sign and send one transfer, and wait for its answer",
		Long:  "Sign and send one transfer, and wait for its answer. The exit status is 0 only if it is accepted.",
		Example: `  snownet transfer --from 1 --to 2 --amount 250
  snownet transfer --from 1 --to 3 --amount 250 --nonce 0`,
		Args: cobra.NoArgs,
	}
	// The flags are strings because integer flags would read 010 as octal.
	command.Flags().StringVar(&from, "from", "", "the paying `account`: an index or a customer's name")
	command.Flags().StringVar(&to, "to", "", "the receiving `account`: an index or a customer's name")
	command.Flags().StringVar(&receiverKey, "to-key", "", "the public key with which the receiver was opened, as 64 `hex`adecimal digits; an account that was opened after a recovery or a restore needs it")
	command.Flags().StringVar(&amount, "amount", "", "`integer` number of minor units")
	sender := addSenderFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if from == "" || to == "" || amount == "" {
			return newUsageError("--from, --to and --amount are required")
		}
		var payment chain.Payment
		if payment.Amount, err = parseDecimalArgument("--amount", amount); err != nil {
			return err
		}
		if command.Flags().Changed("to-key") {
			if payment.PublicKey, err = parsePublicKey("--to-key", receiverKey); err != nil {
				return err
			}
		}
		return sender.sendPayment(app, command, payment, from, to)
	}
	return command
}

// senderFlags are those of every command that signs one transaction.
type senderFlags struct{ nonce, reference, keyPath string }

func addSenderFlags(command *cobra.Command) *senderFlags {
	f := &senderFlags{}
	command.Flags().StringVar(&f.nonce, "nonce", "", "single-use `integer` of the paying account (default: an unused one)")
	command.Flags().StringVar(&f.reference, "reference", "", "signed `integer` that distinguishes this payment from equal ones (default: a random one; with --nonce, that of an equal payment, or none)")
	command.Flags().StringVar(&f.keyPath, "key-file", "", "`file` with the paying account's secret seed, as 64 hexadecimal digits (default: the key that the directory derives)")
	return f
}

// sendPayment completes payment with the flags, its sender and, if given, its receiver. It sends it and prints its receipt.
func (f *senderFlags) sendPayment(app *application, command *cobra.Command, payment chain.Payment, accountNames ...string) (err error) {
	hasNonce := command.Flags().Changed("nonce")
	if hasNonce {
		if payment.Nonce, err = parseDecimalArgument("--nonce", f.nonce); err != nil {
			return err
		}
	}
	hasReference := command.Flags().Changed("reference")
	if hasReference {
		if payment.Reference, err = parseDecimalArgument("--reference", f.reference); err != nil {
			return err
		} else if payment.Reference == 0 && !hasNonce {
			return newUsageError("--reference 0 needs --nonce: without a reference, a new payment can merge with another client's equal one")
		}
	}
	network, accounts, err := openAccounts(app, command, accountNames)
	if err != nil {
		return err
	}
	if payment.From = accounts[0]; len(accounts) > 1 {
		payment.To = accounts[1]
	}
	ctx, cancel := app.applyTimeout(command, accountCommandTimeout)
	defer cancel()
	ledger, err := app.openLedger(network)
	if err != nil {
		return err
	} else if err := cmp.Or(checkReceiverKeyFlag(command, payment, ledger.Genesis), f.chooseKey(ledger, payment.From)); err != nil {
		return err
	}
	if err := checkKeylessReceiver(ctx, ledger, payment, hasNonce); err != nil {
		return err
	}
	send := ledger.SendNewPayment
	if hasNonce && hasReference {
		send = ledger.SendPayment
	} else if hasNonce {
		send = ledger.RepeatPayment
	}
	receipt, err := send(ctx, payment)
	if client.HasCode(err, client.CodeKeyReplaced) || client.HasCode(err, client.CodeBadSignature) {
		return fmt.Errorf("%w; pass the key in force with --key-file", err)
	} else if client.HasCode(err, client.CodeUnknownAccount) && payment.PublicKey.IsZero() {
		return fmt.Errorf("%w; pass the --public-key of the intended receiver's `account open` as --to-key", err)
	} else if receipt == nil {
		return err
	} else if err != nil {
		app.reportProgress("warning: %v", err)
	}
	var keyErr error
	if receipt.KeyHeight != 0 {
		keyErr = ledger.WaitForKey(ctx, payment.From, receipt.KeyHeight)
	}
	text := fmt.Sprintf("%s: %s, height %d\nid %s\n", receipt.Status, chain.Payment(receipt.Payment).Describe(), receipt.Height, receipt.ID)
	if err := app.printResult(receipt, text+describeKeyChange(receipt.Result)); err != nil {
		return err
	} else if keyErr != nil {
		return fmt.Errorf("the change is accepted, but its key is not in force before height %d; repeat the command to wait for it: %w", receipt.KeyHeight, keyErr)
	}
	return checkReceipt(ctx, receipt)
}

// checkReceiverKeyFlag fails if --to-key is given for a receiver that has no opening key.
func checkReceiverKeyFlag(command *cobra.Command, payment chain.Payment, genesis *chain.Genesis) error {
	if command.Flags().Changed("to-key") && (int(payment.To) < genesis.AccountCount || payment.To == payment.From) {
		return newUsageError("--to-key does not apply, since account %d is in the genesis or is the sender", payment.To)
	}
	return nil
}

// checkKeylessReceiver fails if payment lacks a key that its receiver needs, unless it only asks for the outcome of a used nonce.
func checkKeylessReceiver(ctx context.Context, ledger *ledgerclient.Client, payment chain.Payment, hasNonce bool) error {
	if !payment.PublicKey.IsZero() || payment.To == payment.From {
		return nil
	}
	isNeeded, err := ledger.NeedsOpeningKey(ctx, payment.To)
	if err == nil && isNeeded && hasNonce {
		err = ledger.LookUpNonces(ctx, slices.Values([]chain.NonceKey{payment.NonceKey()}), func(use ledgerclient.NonceUse) { isNeeded = use.State == ledgerclient.NonceUnused })
	}
	if err == nil && isNeeded {
		return fmt.Errorf("%s: account %d was opened after a recovery or a restore; pass the --public-key of the intended receiver's `account open` as --to-key", client.CodeUnknownAccount, payment.To)
	}
	return err
}

// chooseKey makes ledger sign for account with the key of --key-file, or checks that the directory derives a key for it.
func (f *senderFlags) chooseKey(ledger *ledgerclient.Client, account uint32) error {
	if f.keyPath != "" {
		key, err := readKeyFile(f.keyPath)
		if err != nil {
			return newUsageError("--key-file: %w", err)
		}
		ledger.UseKey(account, key)
		return nil
	}
	derived, err := spec.ListDerivedAccounts(ledger.Genesis)
	if err == nil && !derived.Contains(account) {
		return newUsageError("account %d: %w; pass it with --key-file", account, ledgerclient.ErrKeyNotHeld)
	}
	return err
}

func checkReceipt(ctx context.Context, receipt *ledgerclient.Receipt) error {
	switch {
	case receipt.Status == client.StatusAccepted:
		return nil
	case receipt.Status == client.StatusPending:
		return fmt.Errorf("%w, and the transfer may still be accepted; to wait for it without paying twice, repeat the command with --nonce %d --reference %d",
			cmp.Or(context.Cause(ctx), client.ErrOutcomeUnknown), receipt.Nonce, receipt.Reference)
	case receipt.Status == client.StatusPruned:
		return newUncheckedError("nonce %d is used, and no node still stores by which transfer", receipt.Nonce)
	case receipt.WinnerID != "":
		return fmt.Errorf("rejected with %s: transfer %s used nonce %d", receipt.Reason, receipt.WinnerID, receipt.Nonce)
	}
	return fmt.Errorf("rejected with %s", strings.TrimSuffix(receipt.Reason+": "+receipt.Message, ": "))
}

func newBalanceCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "balance ACCOUNT",
		Short:   "Print an account's balance and next nonce",
		Example: "  snownet balance 2\n  snownet balance \"Müller GmbH\"",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network, accounts, err := openAccounts(app, command, arguments)
			if err != nil {
				return err
			}
			ctx, cancel := app.applyTimeout(command, accountCommandTimeout)
			defer cancel()
			ledger, err := app.openLedger(network)
			if err != nil {
				return err
			}
			account, err := ledger.ReadAccount(ctx, accounts[0])
			if err != nil {
				return err
			}
			mapping, err := customers.Read(network.GetDirectory())
			if err != nil {
				return err
			}
			result := balanceResult{account, mapping.GetName(account.Index), mapping.FormatAmount(account.Balance)}
			return app.printResult(result, result.format())
		},
	}
}

// balanceResult is the document of the balance command.
type balanceResult struct {
	client.Account
	Name string `json:"name,omitempty"`
	// DecimalBalance is in major units, if an import has fixed them.
	DecimalBalance string `json:"decimal_balance,omitempty"`
}

func (r balanceResult) format() string {
	subject, balance := fmt.Sprint("account ", r.Index), fmt.Sprint(r.Balance)
	if r.Name != "" {
		subject += fmt.Sprintf(" (%q)", r.Name)
	}
	if r.DecimalBalance != "" {
		balance += " (" + r.DecimalBalance + ")"
	}
	text := fmt.Sprintf("%s: balance %s, next nonce %d, at height %d", subject, balance, r.NextNonce, r.AcceptedHeight)
	if r.NextPublicKey != "" {
		text += fmt.Sprintf("; key %s is in force from height %d", r.NextPublicKey, r.NextKeyHeight)
	}
	if r.Unconfirmed {
		text += " (unconfirmed: only stalled nodes answer, and a recovery may have replaced their chain)"
	}
	return text + "\n"
}

// openLedger returns a client of network whose progress is reported on standard error.
func (a *application) openLedger(network *apply.Executor) (*ledgerclient.Client, error) {
	ledger, err := ledgerclient.New(network)
	if err == nil {
		ledger.ReportProgress = a.reportProgress
	}
	return ledger, err
}

// openAccounts opens the network and finds its accounts by index or name.
func openAccounts(app *application, command *cobra.Command, arguments []string) (*apply.Executor, []uint32, error) {
	network, err := app.openNetwork()
	if err != nil {
		return nil, nil, err
	}
	ledger, err := app.openLedger(network)
	if err != nil {
		return nil, nil, err
	}
	mapping, err := customers.Read(network.GetDirectory())
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := app.applyTimeout(command, accountCommandTimeout)
	defer cancel()
	var accounts []uint32
	for _, argument := range arguments {
		index, err := findAccount(mapping, argument)
		if err == nil {
			err = ledger.CheckAccountExists(ctx, index)
		}
		if _, isUnknown := errors.AsType[*ledgerclient.UnknownAccountError](err); isUnknown {
			return nil, nil, newUsageError("%w", err)
		} else if err != nil {
			return nil, nil, err
		}
		accounts = append(accounts, uint32(index))
	}
	return network, accounts, nil
}

// findAccount reads argument as an index or a customer's name. The prefixes "index:" and "name:"
// settle a number that is both.
func findAccount(mapping *customers.Mapping, argument string) (uint64, error) {
	if text, isIndex := strings.CutPrefix(argument, "index:"); isIndex {
		return parseDecimalArgument("account", text)
	}
	account, isName := mapping.FindAccount(strings.TrimPrefix(argument, "name:"))
	index, err := parseDecimalArgument("account", argument)
	switch {
	case isName && err == nil && index != uint64(account):
		return 0, newUsageError("%q is an index, and also the name of the customer with account %d; write index:%[1]s or name:%[1]s", argument, account)
	case isName:
		return uint64(account), nil
	case err != nil && len(mapping.Names) > 0:
		return 0, newUsageError("account %q is neither an index nor a customer in %s; names are case-sensitive", argument, mapping.Path)
	}
	return index, err
}

func parseDecimalArgument(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, newUsageError("%s %q must be an integer from 0 to 2^64-1", name, text)
	}
	return value, nil
}
