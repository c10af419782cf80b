package results

import (
	"cmp"
	"io"
	"sync"
)

// batchRowCount rows take about 2 ms to format.
const batchRowCount = 1024

// BackgroundWriter is a Writer that formats one batch of rows on another goroutine while its caller fills the next.
type BackgroundWriter struct {
	writer *Writer
	batch  []*Row
	worker sync.WaitGroup
	// err belongs to the worker while that runs.
	err error
}

// NewBackgroundWriter is NewWriter for a BackgroundWriter.
func NewBackgroundWriter(output io.Writer) *BackgroundWriter {
	return &BackgroundWriter{writer: NewWriter(output)}
}

// Write queues row, which must not change afterwards. An error is that of an earlier row.
func (w *BackgroundWriter) Write(row *Row) error {
	if w.batch = append(w.batch, row); len(w.batch) < batchRowCount {
		return nil
	}
	return w.startBatch()
}

func (w *BackgroundWriter) startBatch() error {
	if w.worker.Wait(); w.err != nil {
		return w.err
	}
	batch := w.batch
	w.batch = make([]*Row, 0, batchRowCount)
	w.worker.Go(func() {
		for _, row := range batch {
			w.err = cmp.Or(w.err, w.writer.Write(*row))
		}
	})
	return nil
}

// Flush writes all queued rows.
func (w *BackgroundWriter) Flush() error {
	if err := w.startBatch(); err != nil {
		return err
	}
	w.worker.Wait()
	return cmp.Or(w.err, w.writer.Flush())
}
