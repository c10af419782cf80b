package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSecondValueOfAFileOrSelectorFlagIsRefused(t *testing.T) {
	for _, commandLine := range []string{
		"audit --results a.csv --results b.csv", "reconcile --balances=a.csv --balances b.csv", "fault pause --site a --site b",
		"drain --host a --host b", "up --hosts a.txt --hosts b.txt", "up --nodes 0 --client-accounts 0-9 --client-accounts 20-29",
	} {
		assert.Contains(t, runJSONCommand(t, t.TempDir(), commandLine, exitUsage)["error"], "takes one value", commandLine)
	}
	runJSONCommand(t, t.TempDir(), "version --dir other --timeout 1s --timeout=2s", 0)
	runJSONCommand(t, t.TempDir(), "audit --results a.csv --results=a.csv", exitUnchecked)
	runJSONCommand(t, t.TempDir(), "reconcile --results a.csv --results b.csv", exitUnchecked)
}
