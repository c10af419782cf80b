package replay

import (
	"context"
	"io"
	"time"
)

// interruptedWriteTimeout bounds each write of an interrupted replay to a pipe that nobody reads.
const interruptedWriteTimeout = 10 * time.Second

// resultsOutput is the results file, whose writes have a deadline once ctx has ended.
type resultsOutput struct {
	ctx  context.Context
	file interface {
		io.Writer
		SetWriteDeadline(time.Time) error
	}
}

func (o resultsOutput) Write(data []byte) (int, error) {
	o.extendDeadline()
	return o.file.Write(data)
}

// extendDeadline also applies to a write that is blocked.
func (o resultsOutput) extendDeadline() {
	if o.ctx.Err() != nil {
		_ = o.file.SetWriteDeadline(time.Now().Add(interruptedWriteTimeout)) // A regular file supports no deadline.
	}
}
