package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/spec"
)

// defaultReleaseKeyPath is outside --dir, which gets copied to other operators and may be an agent's too.
const defaultReleaseKeyPath = "release-key.pem"

func newReleaseKeygenCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen",
		Short: "Write the key that signs pushed releases, and its public half for the agents",
		Long: `Writes an Ed25519 key to --key, unless that file exists, and its public half to the same path with .pub.
Start each agent with --release-key and the public half. Whoever has the private half and an operator's
credential can run any program on the hosts.`,
		Example: "  snownet release keygen --key release-key.pem",
		Args:    cobra.NoArgs,
	}
	keyPath := command.Flags().String("key", defaultReleaseKeyPath, "`file` for the private half")
	command.RunE = func(*cobra.Command, []string) error {
		if err := access.CreateReleaseKey(app.environment.Files, *keyPath); err != nil {
			return err
		}
		publicPath := *keyPath + access.PublicKeySuffix
		return app.printResult(map[string]string{"key_file": *keyPath, "public_key_file": publicPath},
			fmt.Sprintf("for 'snownet release push --key':  %s\nfor 'snownet agent --release-key': %s\n", *keyPath, publicPath))
	}
	return command
}

func newReleasePushCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "push NAME BINARY",
		Short: "Sign a snownet binary, and store it as a release on every host",
		Long: `Signs a binary with --key, and uploads it to two hosts, which pass it on. An agent takes it only if it
was started with that key's public half as --release-key. Run it again for hosts that were down, and
once for each platform.`,
		Example: `  snownet release push v2 ./snownet-v2 --key release-key.pem
  snownet release push v2 ./snownet-v2 --hosts hosts.txt`,
		Args: cobra.ExactArgs(2),
	}
	keyPath := command.Flags().String("key", defaultReleaseKeyPath, "`file` from 'snownet release keygen'")
	hostsPath := command.Flags().String("hosts", "", "`file` with one agent address on each line (default: the network's hosts)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := access.ReadReleaseKey(*keyPath)
		var addresses []string
		if err == nil && *hostsPath != "" {
			addresses, err = spec.ReadHostsFile(*hostsPath)
		}
		if err != nil {
			return err
		}
		return app.runOnDirectory(command, 30*time.Minute, func(ctx context.Context, network *apply.Executor) error {
			result, err := access.PushRelease(ctx, network, addresses, key, arguments[0], arguments[1])
			if result.Release == "" {
				return err
			}
			return errors.Join(err, app.printResult(result, fmt.Sprintf("release %s (SHA-256 %.16s) is on %d of %d hosts\n",
				result.Release, result.SHA256, result.HostCount, result.HostCount+len(result.FailedHosts))))
		})
	}
	return command
}
