package reservation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	formatVersion = 1
	// allocationBytes is the unit in which the file grows. The first holds about 30 commands.
	allocationBytes = 16 << 10
	lockTimeout     = 30 * time.Second
)

// File stores a Table as JSON that is padded with spaces, and is its own lock. It is rewritten in
// place, so that commands work on a full disk. It is never synced: a power loss ends every command,
// so contents that cannot be decoded stand for an empty table.
type File struct {
	Path        string
	Environment process.Environment
}

// Read returns the table. It creates no file.
func (f File) Read() (table *Table, err error) {
	if !statefile.Exists(f.Path) {
		return f.decodeTable(nil)
	}
	err = f.runLocked(func(stored []byte) error {
		table, err = f.decodeTable(stored)
		return err
	})
	return table, err
}

// Update applies change, and stores the result unless change fails. change must not wait for a host
// or a node.
func (f File) Update(change func(*Table) error) error {
	return f.runLocked(func(stored []byte) error {
		table, err := f.decodeTable(stored)
		if err != nil {
			return err
		}
		if err := change(table); err != nil {
			return err
		}
		encoded, err := json.Marshal(table)
		if err != nil {
			return err
		}
		return f.overwrite(encoded, len(stored))
	})
}

func (f File) runLocked(run func(stored []byte) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	return statefile.RunLocked(ctx, f.Environment.Files, f.Path, func() error {
		stored, err := os.ReadFile(f.Path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return run(stored)
	})
}

// overwrite extends the padding first, so that a full disk leaves the previous table intact.
func (f File) overwrite(encoded []byte, storedBytes int) error {
	file, err := f.Environment.Files.Open(f.Path, vfs.ReadWrite)
	if err != nil {
		return err
	}
	padded := bytes.Repeat([]byte{' '}, max(storedBytes, (len(encoded)/allocationBytes+1)*allocationBytes))
	if storedBytes == 0 {
		statefile.DisableCopyOnWrite(f.Path)
	}
	if _, err = file.WriteAt(padded[storedBytes:], int64(storedBytes)); err == nil {
		copy(padded, encoded)
		_, err = file.WriteAt(padded, 0)
	}
	return errors.Join(err, file.Close())
}

// decodeTable leaves out the commands whose process has exited.
func (f File) decodeTable(stored []byte) (*Table, error) {
	table := &Table{}
	if json.Unmarshal(bytes.TrimRight(stored, " "), table) != nil || table.Version == 0 || slices.Contains(table.Commands, nil) {
		table = &Table{Version: formatVersion}
	}
	if table.Version != formatVersion {
		return nil, fmt.Errorf("the reservations have format version %d, expected %d", table.Version, formatVersion)
	}
	if table.ReleasedAt == nil {
		table.ReleasedAt = map[string]uint64{}
	}
	hasExited := map[process.Identity]bool{}
	table.RemoveCommands(func(command *Command) bool {
		if _, isKnown := hasExited[command.Process]; !isKnown {
			hasExited[command.Process] = f.Environment.GetState(command.Process) == process.Exited
		}
		return hasExited[command.Process]
	})
	return table, nil
}
