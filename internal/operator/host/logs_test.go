package host

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSinceCoversRotatedFilesAndStandardError(t *testing.T) {
	current, now := &record{directory: t.TempDir()}, time.Now().Truncate(time.Second)
	formatLine := func(age time.Duration) string { return fmt.Sprintf(`{"time":%q}`, now.Add(-age).Format(time.RFC3339)) }
	for name, contents := range map[string]string{
		"node-2027-01-01T00-00-00.000.log": formatLine(3*time.Hour) + "\n" + formatLine(30*time.Minute) + "\n",
		logFileName:                        formatLine(time.Minute) + "\n", outputFileName: "new panic\n", outputFileName + ".1": "old panic\n",
	} {
		require.NoError(t, os.WriteFile(current.getPath(name), []byte(contents), 0o600))
	}
	require.NoError(t, os.Chtimes(current.getPath(outputFileName), now, now))
	require.NoError(t, os.Chtimes(current.getPath(outputFileName+".1"), now, now.Add(-2*time.Hour)))

	var chunk LogChunk
	request := LogRequest{SinceMs: time.Hour.Milliseconds(), LineCount: 100}
	require.NoError(t, current.readLogFile(&chunk, request, logFileName, rotatedLogPattern, &chunk.Cursor.LogOffset))
	require.NoError(t, current.readLogFile(&chunk, request, outputFileName, outputFileName+".1", &chunk.Cursor.OutputOffset))
	require.Equal(t, []string{formatLine(30 * time.Minute), formatLine(time.Minute), "new panic"}, chunk.Lines)
	require.True(t, chunk.Times[1].Equal(now.Add(-time.Minute)) && chunk.Times[2].Equal(now), chunk.Times)
	require.Equal(t, LogCursor{int64(len(formatLine(0)) + 1), int64(len("new panic\n"))}, chunk.Cursor)
}
