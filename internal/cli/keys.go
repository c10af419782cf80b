package cli

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/vfs"
)

func newKeysCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "keys", Short: "Export account keys for other clients, or generate a key"}
	command.AddCommand(&cobra.Command{
		Use:   "export [ACCOUNT...]",
		Short: "Print the secret Ed25519 seeds of the given accounts, or of all that the directory holds, as JSON",
		Example: `  snownet keys export 1 2
  (umask 077; snownet keys export > keys.json)`,
		RunE: func(command *cobra.Command, arguments []string) error { return exportKeys(app, command, arguments) },
	}, &cobra.Command{
		Use:     "generate FILE",
		Short:   "Write a new secret Ed25519 seed to a new file, for --key-file, and print its public key",
		Example: "  snownet keys generate alice.key",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, arguments []string) error { return generateKey(app, arguments[0]) },
	})
	return command
}

func exportKeys(app *application, command *cobra.Command, arguments []string) error {
	network, accounts, err := openAccounts(app, command, arguments)
	if err != nil {
		return err
	}
	ledger, err := app.openLedger(network)
	if err != nil {
		return err
	}
	ctx, cancel := app.applyTimeout(command, accountCommandTimeout)
	defer cancel()
	held, err := ledger.ListHeldAccounts(ctx)
	if err != nil {
		return err
	} else if index := slices.IndexFunc(accounts, func(account uint32) bool { return !held.Contains(account) }); index >= 0 {
		return fmt.Errorf("account %d: %w", accounts[index], ledgerclient.ErrKeyNotHeld)
	} else if len(arguments) == 0 {
		accounts = slices.Collect(held.All())
	}
	seed, err := network.GetAccountSeed()
	if err != nil {
		return err
	}
	type accountKey struct {
		Account uint32 `json:"account"`
		Seed    string `json:"seed"`
	}
	exported := make([]accountKey, len(accounts))
	for position, account := range accounts {
		accountSeed := seed.DeriveAccountSeed(account)
		exported[position] = accountKey{account, hex.EncodeToString(accountSeed[:])}
	}
	app.json = true // Keys have no other format.
	return app.printResult(map[string]any{"keys": exported}, "")
}

// generateKey never replaces a file, which may hold the only copy of another key.
func generateKey(app *application, path string) error {
	_, key, _ := ed25519.GenerateKey(nil) // It fails only for a reader of its own.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%x\n", key.Seed())
	if err := errors.Join(err, file.Sync(), file.Close(), vfs.OS{}.SyncDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	publicKey := client.GetPublicKey(key)
	return app.printResult(map[string]any{"public_key": publicKey}, publicKey.String()+"\n")
}

func readKeyFile(path string) (ed25519.PrivateKey, error) {
	const maxSize = 1024
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(file, maxSize))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return client.ParseKey(strings.TrimSpace(string(text)))
}
