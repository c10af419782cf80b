package node

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestBlockedLogBlocksNoCallerAndReportsDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, closeLog, err := OpenLog(nodeconfig.Config{}, writer)
		require.NoError(t, err)
		const lineCount = 2 * maxQueuedLogBytes / 1000
		for range lineCount {
			logger.Info(strings.Repeat("x", 1000))
		}
		require.NoError(t, closeLog())

		scanner, writtenCount := bufio.NewScanner(reader), 0
		for scanner.Scan() && !strings.Contains(scanner.Text(), "dropped log lines") {
			writtenCount++
		}
		require.Contains(t, scanner.Text(), fmt.Sprintf(`"line_count":%d}`, lineCount-writtenCount))
	})
}
