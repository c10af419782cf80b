package api

import (
	"encoding/json"
	"net/http"
	"time"
)

// lineWriter writes a response of JSON documents, one a line. The first error ends all writing.
type lineWriter struct {
	controller *http.ResponseController
	writer     http.ResponseWriter
	encoder    *json.Encoder
	// isBuffering is true from the first write after a flush until the next flush.
	isBuffering bool
	err         error
}

func newLineWriter(writer http.ResponseWriter) *lineWriter {
	writer.Header().Set("Content-Type", ndjsonType)
	writer.Header().Set("X-Accel-Buffering", "no") // nginx otherwise holds the lines until its buffer is full.
	return &lineWriter{controller: http.NewResponseController(writer), writer: writer, encoder: json.NewEncoder(writer)}
}

// writeLine buffers value. The client must read all lines up to the next flush within writeTimeout.
func (w *lineWriter) writeLine(value any) {
	if data, isEncoded := value.(json.RawMessage); isEncoded {
		w.writeEncoded(append(data, '\n'))
	} else if w.beginWrite() {
		w.err = w.encoder.Encode(value)
	}
}

// writeEncoded is writeLine for whole lines of JSON.
func (w *lineWriter) writeEncoded(lines []byte) {
	if len(lines) > 0 && w.beginWrite() {
		_, w.err = w.writer.Write(lines)
	}
}

func (w *lineWriter) beginWrite() bool {
	if w.err == nil && !w.isBuffering {
		w.isBuffering, w.err = true, w.controller.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	return w.err == nil
}

// finish gives net/http time to write the end of the response, however long ago the last line was.
func (w *lineWriter) finish() {
	if w.err == nil {
		w.err = w.controller.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
}

// flush sends the buffered lines, and reports whether all writes so far have succeeded.
func (w *lineWriter) flush() bool {
	if w.err == nil {
		w.isBuffering, w.err = false, w.controller.Flush()
	}
	return w.err == nil
}
