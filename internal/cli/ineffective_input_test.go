package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFlagWithoutEffectIsRefused(t *testing.T) {
	for _, commandLine := range []string{"down --force", "fault wipe --all --seed 3", "trace import a.csv --repeated-time later"} {
		assert.Contains(t, runJSONCommand(t, t.TempDir(), commandLine, exitUsage)["error"], "has no effect without", commandLine)
	}
}

func TestNodeConfigurationIsReadWhole(t *testing.T) {
	for contents, expected := range map[string]string{
		`{"archive": true, "archive": false}`: "duplicate", `{"name": "a"} {"archive": true}`: "after top-level value", `{"archiv": true}`: "unknown",
	} {
		path := filepath.Join(t.TempDir(), "node.json")
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		assert.Contains(t, runJSONCommand(t, t.TempDir(), "node --config "+path, exitUsage)["error"], expected)
	}
}
