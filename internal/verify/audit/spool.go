package audit

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
)

// spool is an append-only list in an unlinked temporary file. It keeps evidence that grows with
// the audit's duration out of memory. It is safe for concurrent use.
type spool[T any] struct {
	mutex   sync.Mutex
	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder
	err     error // the first failure, which scanValues returns
}

// appendValue creates the file on first use.
func (s *spool[T]) appendValue(value T) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil && s.err == nil {
		if s.file, s.err = os.CreateTemp("", "snownet-audit-"); s.err == nil {
			s.err = os.Remove(s.file.Name())
			s.buffer = bufio.NewWriter(s.file)
			s.encoder = gob.NewEncoder(s.buffer)
		}
	}
	if s.err == nil {
		s.err = s.encoder.Encode(value)
	}
}

// scanValues visits the values in the order of appending. visit must not use the spool.
func (s *spool[T]) scanValues(visit func(T)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil && s.err == nil {
		return nil
	}
	if s.err == nil {
		s.err = s.buffer.Flush()
	}
	decoder := gob.NewDecoder(io.NewSectionReader(s.file, 0, math.MaxInt64))
	values := make(chan T, 16)
	go func() { // Decoding takes about as long as the visits.
		defer close(values)
		for s.err == nil {
			var value T
			if s.err = decoder.Decode(&value); s.err == nil {
				values <- value
			}
		}
	}()
	for value := range values {
		visit(value)
	}
	if errors.Is(s.err, io.EOF) {
		s.err = nil
		return nil
	}
	return fmt.Errorf("temporary file in %s (set TMPDIR to use another directory): %w", os.TempDir(), s.err)
}

func (s *spool[T]) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // The contents are discarded.
	}
}
