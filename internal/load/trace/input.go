package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding"

	"rowena.example/snownet/internal/load/tabular"
)

// errStopScan ends scanTable early.
var errStopScan = errors.New("scan stopped")

var errModified = errors.New("the file was modified after its first read began; keep it unchanged until the command ends")

// unchangedReader fails instead of returning bytes of a file that is no longer as original describes it.
type unchangedReader struct {
	file     *os.File
	original os.FileInfo
}

func (r unchangedReader) Read(buffer []byte) (int, error) {
	count, readErr := r.file.Read(buffer)
	if info, err := r.file.Stat(); err != nil {
		return 0, err
	} else if !os.SameFile(info, r.original) || info.Size() != r.original.Size() || !info.ModTime().Equal(r.original.ModTime()) {
		return 0, errModified
	}
	return count, readErr
}

// inputFile is a CSV file that can be read several times.
type inputFile struct {
	path string
	// encoding is nil for UTF-8, and for UTF-16 with a byte-order mark.
	encoding encoding.Encoding
	// original is nil until the first read.
	original os.FileInfo
}

// openTable calls use with a reader that is positioned at the header.
func (f *inputFile) openTable(columns []tabular.Column, use func(*tabular.Reader) error) error {
	if info, err := os.Stat(f.path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; the input is read more than once, so save it to a file first", f.path)
	}
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if f.original == nil {
		if f.original, err = file.Stat(); err != nil {
			return err
		}
	}
	var text io.Reader = unchangedReader{file, f.original}
	if f.encoding != nil {
		text = f.encoding.NewDecoder().Reader(text)
	}
	table, err := tabular.NewReader(text, columns)
	if err == nil {
		err = use(table)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	return nil
}

// scanTable calls visit with the reader positioned at each record.
func (f *inputFile) scanTable(ctx context.Context, columns []tabular.Column, visit func(*tabular.Reader) error) error {
	return f.openTable(columns, func(table *tabular.Reader) (err error) {
		for err == nil {
			if err = table.Next(); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				err = cmp.Or(visit(table), ctx.Err())
			}
		}
		return err
	})
}
