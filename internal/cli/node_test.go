package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"rowena.example/snownet/internal/node/nodeconfig"
)

func writeNodeConfig(t *testing.T, extraFields string) string {
	path := filepath.Join(t.TempDir(), "node.json")
	text := `{"name": "n0", "site": "site0", "data_directory": "data", "genesis_directory": "genesis",
		"genesis_hash": "` + strings.Repeat("ab", 32) + `", "credential_file": "missing.pem", "archive": true,
		"peer_address": "127.0.0.1:0", "api_address": "127.0.0.1:0", "bootstrap_addresses": ["127.0.0.1:1"]` + extraFields + `}`
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestNodeHasFlagForEveryField(t *testing.T) {
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	new(nodeFlags).register(flags)
	for field := range reflect.TypeFor[nodeconfig.Config]().Fields() {
		if flags.Lookup(formatNodeFlagName(field)) == nil {
			t.Errorf("nodeconfig.Config.%s has no flag --%s", field.Name, formatNodeFlagName(field))
		}
	}
}

func TestNodeFlagsOverrideConfigFile(t *testing.T) {
	var values nodeFlags
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	values.register(flags)
	if err := flags.Parse([]string{"--name", "n7", "--archive=false", "--config", writeNodeConfig(t, ""), "--emulated-round-trip-ms", "site1=30.5"}); err != nil {
		t.Fatal(err)
	}
	config, err := values.buildConfig(flags)
	if err != nil || config.Name != "n7" || config.Archive || config.EmulatedRoundTripMs["site1"] != 30.5 || config.Site != "site0" || len(config.BootstrapAddresses) != 1 {
		t.Errorf("got %+v (%v), expected the three flags over the file", config, err)
	}
}

func TestNodeNamesInvalidConfiguration(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"data_directory is required":           nil,
		`unknown object member name "arhcive"`: {"--config", writeNodeConfig(t, `, "arhcive": true`)},
		"must be a loopback address":           {"--config", writeNodeConfig(t, ""), "--pprof-address", "0.0.0.0:6060"},
		"advertise_host is required":           {"--config", writeNodeConfig(t, ""), "--peer-address", ":9700"},
		"retention_bytes 5":                    {"--config", writeNodeConfig(t, ""), "--retention-bytes", "5"},
	} {
		var stdout, stderr bytes.Buffer
		status := Execute(t.Context(), append([]string{"node"}, arguments...), nil, &stdout, &stderr)
		if status != exitUsage || !strings.Contains(stderr.String(), expected) {
			t.Errorf("exit status %d with %q, expected %d with %q", status, stderr.String(), exitUsage, expected)
		}
	}
}
