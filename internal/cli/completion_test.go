package cli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
)

func TestCompletionOffersTheNetworksNames(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "network")
	expectCandidates := func(commandLine, expected string) {
		t.Helper()
		var stdout strings.Builder
		arguments := append([]string{"__complete", "--dir", directory}, strings.Fields(commandLine)...)
		Execute(t.Context(), append(arguments, ""), nil, &stdout, io.Discard)
		lines := strings.Fields(stdout.String()) // The last one is a directive for the shell.
		if candidates := strings.Join(lines[:len(lines)-1], " "); candidates != expected {
			t.Errorf("%q completes to %q, expected %q", commandLine, candidates, expected)
		}
	}
	expectCandidates("drain", "")
	expectCandidates("up --consensus", "locking")

	t.Cleanup(func() { runJSONCommand(t, directory, "down --delete", 0) })
	runJSONCommand(t, directory, "up --nodes 3 --sites 2 --accounts 10", 0)
	expectCandidates("fault pause", "n0 n1 n2")
	expectCandidates("status --site", "site0 site1")
	expectCandidates("logs --host", "local")
	expectCandidates("restart --to-release", "default")
}
