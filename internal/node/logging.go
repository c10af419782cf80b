package node

import (
	"fmt"
	"io"
	"log/slog"

	"gopkg.in/natefinch/lumberjack.v2"

	"rowena.example/snownet/internal/node/nodeconfig"
)

// maxLogMiB is the size at which the log file is rotated. One older file is kept.
const maxLogMiB = 10

// OpenLog returns a logger that writes one JSON object a line to config.LogFile, or else to
// fallback, and a function that closes the file.
func OpenLog(config nodeconfig.Config, fallback io.Writer) (logger *slog.Logger, closeLog func() error, err error) {
	writer, closeLog := fallback, func() error { return nil }
	if config.LogFile != "" {
		file := &lumberjack.Logger{Filename: config.LogFile, MaxSize: maxLogMiB, MaxBackups: 1}
		// The file is opened by the first write, whose error slog would discard.
		if _, err := file.Write(nil); err != nil {
			return nil, nil, fmt.Errorf("open log_file %s: %w", config.LogFile, err)
		}
		writer, closeLog = file, file.Close
	}
	return slog.New(slog.NewJSONHandler(writer, nil)).With("node", config.Name), closeLog, nil
}
