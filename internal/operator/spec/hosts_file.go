package spec

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/plan"
)

const (
	maxHostCount     = 10_000
	maxHostsFileSize = 8 << 20
)

// ReadHostsFile returns the agent addresses in a file that has one on each line. Blank lines and
// text after # are ignored. The file may be UTF-8 or UTF-16, with any line ending.
func ReadHostsFile(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, plan.OptionError{Cause: err}
	}
	defer func() { _ = file.Close() }()
	addresses, err := ParseHosts(file)
	if err != nil {
		return nil, plan.NewOptionError("hosts file %s: %w", path, err)
	}
	return addresses, nil
}

func ParseHosts(input io.Reader) ([]string, error) {
	var addresses []string
	decoded, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxHostsFileSize+1))
	if err != nil {
		return nil, err
	} else if len(decoded) > maxHostsFileSize {
		return nil, fmt.Errorf("the file must have at most %d bytes", maxHostsFileSize)
	} else if bytes.IndexByte(decoded, 0) >= 0 {
		return nil, errors.New("the file has NUL bytes, like UTF-16 without a byte order mark: save it as UTF-8")
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded)), "\n") {
		lineNumber := index + 1
		text, _, _ := strings.Cut(line, "#")
		// A spreadsheet's column has quotes and trailing separators, and joined files have several byte order marks.
		if text = strings.Trim(text, " \t\u00A0\u200B\uFEFF\",;"); text == "" {
			continue
		}
		address, err := agent.ParseAddress(text)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		case slices.ContainsFunc(addresses, func(earlier string) bool { return strings.EqualFold(earlier, address) }):
			return nil, fmt.Errorf("line %d repeats the address %s", lineNumber, address)
		case len(addresses) == maxHostCount:
			return nil, fmt.Errorf("line %d: at most %d hosts are supported", lineNumber, maxHostCount)
		}
		addresses = append(addresses, address)
	}
	if len(addresses) == 0 {
		return nil, errors.New("no agent address found")
	}
	return addresses, nil
}
