package cli

import (
	"bufio"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/statefile"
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
	}
	seed, err := network.GetAccountSeed()
	if err != nil {
		return err
	}
	selected := slices.Values(accounts)
	if len(arguments) == 0 {
		selected = held.All()
	}
	app.printedResult.Store(true)
	return writeKeys(app.stdout, seed, selected)
}

// writeKeys writes the document that printResult would, in constant memory.
func writeKeys(output io.Writer, seed keys.Seed, accounts iter.Seq[uint32]) error {
	writer := bufio.NewWriterSize(output, 1<<16)
	text, separator, suffix := []byte("{\n  \"keys\": ["), "", "]\n}\n"
	for account := range accounts {
		accountSeed := seed.DeriveAccountSeed(account)
		text = strconv.AppendUint(append(append(text, separator...), "\n    {\n      \"account\": "...), uint64(account), 10)
		text = hex.AppendEncode(append(text, ",\n      \"seed\": \""...), accountSeed[:])
		text = append(text, "\"\n    }"...)
		if _, err := writer.Write(text); err != nil {
			return err
		}
		text, separator, suffix = text[:0], ",", "\n  ]\n}\n"
	}
	_, _ = writer.Write(append(text, suffix...)) // Flush reports an error.
	return writer.Flush()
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
	if err := statefile.CheckPrivate(path); err != nil {
		return nil, err
	}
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
