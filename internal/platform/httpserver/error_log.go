package httpserver

import (
	"bytes"
	"log"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// NewErrorLog returns the log of the HTTP server's own errors. Anybody can cause a failed handshake, so
// it keeps one line a second after a burst of ten.
func NewErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(limitedLogWriter{logger, rate.NewLimiter(rate.Every(time.Second), 10)}, "", 0)
}

type limitedLogWriter struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

func (w limitedLogWriter) Write(line []byte) (int, error) {
	if w.limiter.Allow() {
		w.logger.Warn(string(bytes.TrimSpace(line)))
	}
	return len(line), nil
}
