package host

import (
	"context"
	"encoding/json"
	"errors"
	"runtime"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/storage/store"
)

// lacksRulesExitStatus is that of 'snownet migrate' for a chain with an unknown rule version.
const lacksRulesExitStatus = 1

// recordVersion1 holds the fields that only version 1 of a record has. They stay until the
// migration, since the release that wrote them can still run the node.
type recordVersion1 struct {
	MountPoints         json.RawMessage `json:"mount_points,omitempty"`
	MountPointsUnixNano json.RawMessage `json:"mount_points_unix_nano,omitempty"`
	ArchiveNames        json.RawMessage `json:"archive_names,omitempty"`
}

// MigrationRequest is the argument of MigrateTask.
type MigrationRequest struct {
	Names []string `json:"names"`
	// Release migrates the data. The agent's own binary may lack the chain's rule version.
	Release string `json:"release"`
	// IsCheck selects the check, which writes nothing.
	IsCheck bool `json:"is_check,omitempty"`
}

// MigrationResult is the outcome of MigrateTask for one node.
type MigrationResult struct {
	Name string `json:"name"`
	// Warnings come from the output of 'snownet migrate'.
	Warnings []string `json:"warnings,omitempty"`
	Error    string   `json:"error,omitempty"`
	// LacksRules says that Error is about the release, not about the node's disk.
	LacksRules bool `json:"lacks_rules,omitempty"`
}

// MigrateTask migrates the records and the data directories of stopped nodes.
var MigrateTask = Task[MigrationRequest, []MigrationResult]{Name: "migrate", Run: func(ctx context.Context, local *Local, request MigrationRequest) ([]MigrationResult, error) {
	results := make([]MigrationResult, len(request.Names))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index, name := range request.Names {
		workers.Go(func() error {
			result := MigrationResult{Name: name}
			err := local.runNodeStopped(ctx, name, func(current *record) (err error) {
				if request.IsCheck {
					return local.checkMigration(ctx, current, request.Release)
				}
				if err := local.migrateRecord(ctx, current, request.Release); err != nil {
					return err
				}
				return local.CallRelease(ctx, request.Release, local.formatMigrateCommand(current), nil, &result)
			})
			if err != nil {
				exit, isExit := errors.AsType[process.ExitError](err)
				result.Error, result.LacksRules = err.Error(), isExit && exit.ExitCode() == lacksRulesExitStatus
			}
			results[index] = result
			return nil
		})
	}
	return results, workers.Wait()
}}

// formatMigrateCommand overrides the paths in the configuration, which are the original's in a moved or copied directory.
func (l *Local) formatMigrateCommand(current *record) []string {
	return []string{"migrate", "--json", "--config", current.getPath(configFileName), "--data-directory", current.DataDirectory, "--genesis-directory", l.GetGenesisDirectory()}
}

func (l *Local) checkMigration(ctx context.Context, current *record, release string) error {
	return l.CallRelease(ctx, release, append(l.formatMigrateCommand(current), "--check"), nil, &struct{}{})
}

// migrateRecord gives the record the version that earlier releases refuse, if release can migrate the node's data.
func (l *Local) migrateRecord(ctx context.Context, current *record, release string) error {
	if current.Version == recordVersion {
		return nil
	}
	if err := l.checkMigration(ctx, current, release); err != nil {
		return err
	}
	current.Version, current.recordVersion1 = recordVersion, recordVersion1{}
	return current.write()
}

// listUnmigratedNodes omits a node whose files cannot be read. Its start reports that.
func (l *Local) listUnmigratedNodes() (unmigrated []string) {
	names, _ := l.resolveNames(nil)
	for _, name := range names {
		if current, err := l.readRecord(name); err == nil {
			if isNeeded, _ := store.NeedsMigration(l.Environment.Files, current.DataDirectory); isNeeded || current.Version != recordVersion {
				unmigrated = append(unmigrated, name)
			}
		}
	}
	return unmigrated
}
