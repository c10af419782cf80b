package lineage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const verdictFileName = "diverged"

// DivergenceError says that the data directory holds an accepted block which the network's chain lacks.
// No restart and no other release can change that.
type DivergenceError struct {
	// Epoch is that of the network's chain. It may be 0 if that is the node's own.
	Epoch uint32
	Cause error
}

func (e *DivergenceError) Error() string { return e.Cause.Error() }

func (e *DivergenceError) Unwrap() error { return e.Cause }

// Verdict is a stored DivergenceError. It holds until an epoch above Epoch keeps the node's chain.
type Verdict struct {
	Epoch  uint32 `json:"epoch"`
	Reason string `json:"reason"`
	// These describe the node's highest accepted block.
	HeadHeight uint64     `json:"head_height"`
	HeadID     chain.Hash `json:"head_id"`
	HeadEpoch  uint32     `json:"head_epoch"`
}

// ReadVerdict returns nil if dataDirectory has no Verdict. An unreadable file counts as one.
func ReadVerdict(dataDirectory string) *Verdict {
	path := filepath.Join(dataDirectory, verdictFileName)
	verdict, err := statefile.ReadJSON[Verdict](path)
	if err != nil { // An open can fail before it looks for the file, as when the process has no free descriptor.
		_, statErr := os.Stat(path)
		err = errors.Join(err, statErr)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return &Verdict{Reason: "the node diverged before this start, and the reason is unreadable: " + err.Error()}
	}
	return &verdict
}

// WriteVerdict durably stores verdict in dataDirectory.
func WriteVerdict(files vfs.FileSystem, dataDirectory string, verdict Verdict) error {
	return statefile.WriteJSON(files, filepath.Join(dataDirectory, verdictFileName), verdict)
}

// RemoveVerdict deletes the Verdict of dataDirectory.
func RemoveVerdict(files vfs.FileSystem, dataDirectory string) error {
	return statefile.RemoveTree(files, filepath.Join(dataDirectory, verdictFileName))
}
