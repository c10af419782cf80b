package host

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCrashStaysInTheLogAfterRestarts(t *testing.T) {
	t.Parallel()
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	path := local.getPath(nodesDirectoryName, "n0", outputFileName)
	require.NoError(t, os.WriteFile(path, []byte("panic: test\n\ngoroutine 7 [running]:\nmain.main()\n"), 0o600))
	for range 2 {
		applyAction(t, local, Start, "n0")
		waitForStatus(t, local, "n0", hasDetail)
		applyAction(t, local, Kill, "n0")
	}
	chunks, err := local.ReadLogs(t.Context(), LogRequest{Names: []string{"n0"}, LineCount: 100})
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(strings.Join(chunks[0].Lines, "\n"), `"error":"panic: test","level":"ERROR"`))
}
