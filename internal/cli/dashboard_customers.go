package cli

import (
	"os"
	"path/filepath"
	"strings"
	"sync"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/dashboard"
)

// customerCache reads a directory's customers again only once their file has changed, since it may have millions of names.
type customerCache struct {
	directory string

	mutex  sync.Mutex
	file   os.FileInfo
	shared *sharedCustomers
}

func (c *customerCache) readCustomers() (dashboard.Customers, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, err := os.Stat(filepath.Join(c.directory, customers.FileName))
	if err != nil || !os.SameFile(file, c.file) || !file.ModTime().Equal(c.file.ModTime()) {
		mapping, err := customers.Read(c.directory)
		if err != nil {
			return nil, err
		}
		c.file, c.shared = file, &sharedCustomers{Mapping: mapping}
	}
	return c.shared, nil
}

// sharedCustomers implements dashboard.Customers.
type sharedCustomers struct {
	*customers.Mapping
	// mutex guards the index of names, which the first search builds.
	mutex sync.Mutex
}

func (s *sharedCustomers) FindAccount(text string) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return findAccount(s.Mapping, text)
}

func (s *sharedCustomers) FormatAmount(minorUnits uint64) string {
	if s.Decimals == nil {
		return ""
	}
	return strings.TrimSpace(s.Mapping.FormatAmount(minorUnits) + " " + s.Currency)
}
