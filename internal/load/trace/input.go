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

// inputFile is a CSV file that can be read several times.
type inputFile struct {
	path string
	// encoding is nil for UTF-8, and for UTF-16 with a byte-order mark.
	encoding encoding.Encoding
}

// openTable calls use with a reader that is positioned at the header.
func (f inputFile) openTable(columns []tabular.Column, use func(*tabular.Reader) error) error {
	if info, err := os.Stat(f.path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; the input is read more than once, so save it to a file first", f.path)
	}
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var text io.Reader = file
	if f.encoding != nil {
		text = f.encoding.NewDecoder().Reader(file)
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
func (f inputFile) scanTable(ctx context.Context, columns []tabular.Column, visit func(*tabular.Reader) error) error {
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
