package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/signature"
)

func newAccountCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "account", Short: "Open an account, or replace an account's key"}
	command.AddCommand(newAccountOpenCommand(app), newSetKeyCommand(app))
	return command
}

func newAccountOpenCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "open --from A --public-key HEX [--amount N]",
		Short: "Open and fund an account for a public key, and print its index",
		Long: `Opens an account for a public key, pays it the amount, and returns once it can spend.
If A has opened an account for the key before, the command prints that one, so an interrupted command can be run again.
Keep the key with the index: a transfer to the account names it with --to-key, also after a set-key.`,
		Example: "  snownet account open --from 1 --public-key $(snownet keys generate alice.key) --amount 500",
		Args:    cobra.NoArgs,
	}
	from := command.Flags().String("from", "", "the paying `account`: an index or a customer's name")
	publicKey := command.Flags().String("public-key", "", "the new account's Ed25519 key, as 64 `hex`adecimal digits")
	amount := command.Flags().String("amount", "0", "`integer` number of minor units")
	sender := addSenderFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		opening := chain.Payment{To: chain.NewAccount}
		if *from == "" || *publicKey == "" {
			return newUsageError("--from and --public-key are required")
		} else if opening.Amount, err = parseDecimalArgument("--amount", *amount); err != nil {
			return err
		} else if opening.PublicKey, err = parsePublicKey("--public-key", *publicKey); err != nil {
			return err
		}
		return sender.sendPayment(app, command, opening, *from)
	}
	return command
}

func newSetKeyCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "set-key ACCOUNT --public-key HEX",
		Short: "Replace an account's key",
		Long: `Replaces an account's key, and returns once the new one is in force. The old key then never works again, and
commands sign for the account only with --key-file. If the account has the key already, nothing is sent.`,
		Example: "  snownet account set-key 7 --public-key $(snownet keys generate new.key) --key-file old.key",
		Args:    cobra.ExactArgs(1),
	}
	publicKey := command.Flags().String("public-key", "", "the new Ed25519 key, as 64 `hex`adecimal digits")
	sender := addSenderFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *publicKey == "" {
			return newUsageError("--public-key is required")
		}
		key, err := parsePublicKey("--public-key", *publicKey)
		if err != nil {
			return err
		}
		return sender.sendPayment(app, command, chain.Payment{PublicKey: key}, arguments[0], arguments[0])
	}
	return command
}

func parsePublicKey(flagName, text string) (chain.PublicKey, error) {
	key, err := client.ParsePublicKey(text)
	if err == nil {
		err = signature.CheckPublicKey(key.Bytes())
	}
	if err != nil {
		return key, newUsageError("%s: %w", flagName, err)
	}
	return key, nil
}

// describeKeyChange returns the line that follows the receipt of an accepted account change, or "".
func describeKeyChange(result client.Result) string {
	switch {
	case result.Account != 0:
		return fmt.Sprintf("account %d, which can spend from height %d\n", result.Account, result.KeyHeight)
	case result.KeyHeight != 0:
		return fmt.Sprintf("the key is in force from height %d\n", result.KeyHeight)
	}
	return ""
}
