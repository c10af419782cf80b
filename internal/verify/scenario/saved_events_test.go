package scenario_test

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/cli"
	"rowena.example/snownet/internal/verify/finding"
)

func TestPartitionOfTheSavedNetworkIsNoEvidenceOfP4(t *testing.T) {
	test, saved := newRehearsalTest(t), filepath.Join(t.TempDir(), "saved")
	runCommand := func(line string) {
		var stderr bytes.Buffer
		require.Zero(t, cli.Execute(context.WithoutCancel(t.Context()), append(strings.Fields(line), "--dir", saved), nil, io.Discard, &stderr), "%s", &stderr)
	}
	runCommand("up --nodes 4 --accounts 100")
	t.Cleanup(func() { runCommand("down --delete") })
	runCommand("fault partition n3 --for 1s")
	runCommand("down")
	run := test.runScenario(t.Context(), test.writeFile("network: {from: '"+saved+"'}\nconformance: false\nload: {rate: 10, duration: 1s}"))
	test.expectProblems(run)
	require.Regexp(t, `^at height [1-9]`, run.Setup.SavedState)
	require.Equal(t, finding.Unchecked, run.Audit.Promises[3].Verdict, run.Audit.Promises[3].Detail)
}
