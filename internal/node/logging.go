package node

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"rowena.example/snownet/internal/node/nodeconfig"
)

const (
	// maxLogMiB is the size at which the log file is rotated. One older file is kept.
	maxLogMiB = 10
	// logWriteTimeout bounds how long a log line delays its caller, and LogFlushTimeout how long output delays the exit.
	logWriteTimeout = 20 * time.Millisecond
	LogFlushTimeout = time.Second
)

// OpenLog returns a logger that writes one JSON object a line to config.LogFile, or else to
// fallback, and a function that closes the file. A blocked destination blocks neither of them.
func OpenLog(config nodeconfig.Config, fallback io.Writer) (logger *slog.Logger, closeLog func() error, err error) {
	writer, closeFile := fallback, func() error { return nil }
	if config.LogFile != "" {
		file := &lumberjack.Logger{Filename: config.LogFile, MaxSize: maxLogMiB, MaxBackups: 1}
		// The file is opened by the first write, whose error slog would discard.
		if _, err := file.Write(nil); err != nil {
			return nil, nil, fmt.Errorf("open log_file %s: %w", config.LogFile, err)
		}
		writer, closeFile = file, file.Close
	}
	queue := NewQueuedWriter(writer, logWriteTimeout)
	closeLog = func() error {
		if !queue.waitUntilIdle(LogFlushTimeout) {
			return nil // Closing the file would wait for the blocked write.
		}
		return closeFile()
	}
	return slog.New(slog.NewJSONHandler(queue, nil)).With("node", config.Name), closeLog, nil
}
