package tabular

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"os"

	"rowena.example/snownet/internal/platform/statefile"
)

// ReplaceFile replaces the file at path with the records that write writes, unless write or a
// write to the file fails.
func ReplaceFile(path string, write func(*csv.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("the output %s is not a regular file", path)
	}
	return statefile.Replace(path, 0o644, func(file *os.File) error {
		records := csv.NewWriter(bufio.NewWriterSize(file, 4*bufferSize))
		if err := write(records); err != nil {
			return err
		}
		records.Flush()
		return records.Error()
	})
}
