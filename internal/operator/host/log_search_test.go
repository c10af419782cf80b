package host

import (
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogSearchReturnsFirstMatchesAndReportsARotation(t *testing.T) {
	t.Parallel()
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	const oldError, firstError = `{"time":"2001-01-01T00:00:00Z","level":"ERROR"}`, `{"level":"ERROR","msg":"first"}`
	recentText := firstError + "\n" + strings.Repeat(`{"level":"INFO"}`+"\n"+`{"level":"ERROR"}`+"\n", 3000)
	for _, test := range []struct {
		fileName, text string
		isRotated      bool
	}{{logFileName, recentText, false}, {"node-1.log", recentText, true}, {"node-1.log", oldError + "\n" + recentText, false}} {
		path := local.getPath(nodesDirectoryName, "n0", test.fileName)
		require.NoError(t, os.WriteFile(path, []byte(test.text), 0o600))
		request := LogRequest{Names: []string{"n0"}, LineCount: math.MaxInt32, SinceMs: time.Hour.Milliseconds(), Substrings: []string{"ERROR", "absent"}}
		chunks, err := local.ReadLogs(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []any{[]string{firstError}, test.isRotated}, []any{chunks[0].Lines, chunks[0].IsRotated})
		require.NoError(t, os.Remove(path))
	}
}
