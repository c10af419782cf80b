package cluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"rowena.example/snownet/internal/operator/agent"
)

const maxHostCount = 10_000

// ReadHostsFile returns the agent addresses in a file that has one on each line. Blank lines and
// text after # are ignored.
func ReadHostsFile(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, OptionError{err}
	}
	defer func() { _ = file.Close() }()
	addresses, err := parseHosts(file)
	if err != nil {
		return nil, newOptionError("hosts file %s: %w", path, err)
	}
	return addresses, nil
}

func parseHosts(input io.Reader) ([]string, error) {
	var addresses []string
	scanner := bufio.NewScanner(input)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		text, _, _ := strings.Cut(strings.TrimPrefix(scanner.Text(), "\uFEFF"), "#")
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		address, err := agent.ParseAddress(text)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		case slices.Contains(addresses, address):
			return nil, fmt.Errorf("line %d repeats the address %s", lineNumber, address)
		case len(addresses) == maxHostCount:
			return nil, fmt.Errorf("line %d: at most %d hosts are supported", lineNumber, maxHostCount)
		}
		addresses = append(addresses, address)
	}
	if scanner.Err() == nil && len(addresses) == 0 {
		return nil, errors.New("no agent address found")
	}
	return addresses, scanner.Err()
}
