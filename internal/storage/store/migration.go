package store

import (
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/wal"
)

// NeedsMigration reports whether the data directory at path must be migrated before its store can open.
func NeedsMigration(files vfs.FileSystem, path string) (bool, error) {
	stage, err := wal.NewClosedLog(files, path).ReadStage()
	if err != nil || stage != wal.StageUnknown {
		return err == nil && stage != wal.StageCurrent, err
	}
	// Without a key, only the missing label shows an earlier release.
	observed := label.Observe(files, path)
	return observed[0].Label == nil && observed.MayHaveFiles(), nil
}
