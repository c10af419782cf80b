package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSecondValueOfASingleValuedFlagIsRefused(t *testing.T) {
	for _, commandLine := range []string{
		"audit --results a.csv --results b.csv", "reconcile --balances=a.csv --balances b.csv", "fault pause --site a --site b",
		"--timeout 1s version --timeout 2s", "version --dir other",
	} {
		assert.Contains(t, runJSONCommand(t, t.TempDir(), commandLine, exitUsage)["error"], "takes one value", commandLine)
	}
	runJSONCommand(t, t.TempDir(), "version --json --timeout 1s --timeout=1s", 0)
	runJSONCommand(t, t.TempDir(), "reconcile --results a.csv --results b.csv", exitUnchecked)
}
