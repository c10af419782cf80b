package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

// ReplayLogCommandName is the hidden subcommand of 'snownet recover' with which a release runs ServeReplayLog.
const ReplayLogCommandName = "replay-log"

// ReplayLogRequest is the argument of ReplayLogTask. It is also the input of ServeReplayLog, so it passes between releases.
type ReplayLogRequest struct {
	Name    string         `json:"name"`
	Heights interval.Range `json:"heights"`
}

// ListLoggedTask is store.ListLoggedRanges for the named node, which may be running.
var ListLoggedTask = Task[string, []interval.Range]{Name: "list-logged", Run: func(_ context.Context, local *Local, name string) ([]interval.Range, error) {
	disk, err := local.InspectDisk(name)
	if err != nil {
		return nil, err
	}
	return store.ListLoggedRanges(disk.directory)
}}

// ListQuarantinedRequest is the argument of ListQuarantinedTask.
type ListQuarantinedRequest struct {
	Name    string           `json:"name"`
	Heights []interval.Range `json:"heights"`
}

// ListQuarantinedTask is history.ListQuarantinedRanges for the named node.
var ListQuarantinedTask = Task[ListQuarantinedRequest, []interval.Range]{Name: "list-quarantined", Run: func(_ context.Context, local *Local, request ListQuarantinedRequest) ([]interval.Range, error) {
	disk, err := local.InspectDisk(request.Name)
	if err != nil {
		return nil, err
	}
	return history.ListQuarantinedRanges(disk.directory, request.Heights)
}}

// ReplayLogTask runs storedstate.Reader.RestoreLoggedBlocks for a node that will not start again, and so will not
// replay its log. It only reads the disk unless the log has a block within Heights.
var ReplayLogTask = Task[ReplayLogRequest, struct{}]{Name: "replay-log", Run: func(ctx context.Context, local *Local, request ReplayLogRequest) (struct{}, error) {
	logged, err := ListLoggedTask.Run(ctx, local, request.Name)
	if err != nil || len(interval.Intersect(logged, []interval.Range{request.Heights})) == 0 {
		return struct{}{}, err
	}
	return struct{}{}, local.RunWhileStopped(ctx, request.Name, func(disk StoppedDisk) error {
		return local.replayLogWithAnyRelease(ctx, disk, request)
	})
}}

// replayLogWithAnyRelease tries this process and then each release, since only some may have the blocks' rule version.
// A faulty one stores nothing, because each header commits to its outcomes.
func (l *Local) replayLogWithAnyRelease(ctx context.Context, disk StoppedDisk, request ReplayLogRequest) error {
	replayErr := l.replayLog(ctx, disk, request.Heights)
	if replayErr == nil {
		return nil
	}
	releases, err := l.ListReleases()
	for _, release := range releases {
		if release.CheckSupported() == nil && l.CallRelease(ctx, release.Name, []string{"recover", ReplayLogCommandName}, request, new(struct{})) == nil {
			return nil
		}
	}
	return fmt.Errorf("no release can replay the log of %s: %w", request.Name, errors.Join(replayErr, err))
}

// ServeReplayLog reads one ReplayLogRequest and runs it. The calling process keeps that node stopped.
func (l *Local) ServeReplayLog(ctx context.Context, input io.Reader, output io.Writer) error {
	var request ReplayLogRequest
	if err := json.NewDecoder(input).Decode(&request); err != nil {
		return fmt.Errorf("decode the request: %w", err)
	}
	disk, err := l.InspectStoppedDisk(request.Name)
	if err != nil {
		return err
	}
	if err := l.replayLog(ctx, disk, request.Heights); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(struct{}{})
}

func (l *Local) replayLog(ctx context.Context, disk StoppedDisk, heights interval.Range) error {
	genesis, err := l.ReadGenesis()
	if err != nil {
		return err
	}
	return l.UseAccounts(ctx, genesis, func(accounts chain.Accounts) error {
		return disk.UseStore(func(opened *store.Store) error {
			return storedstate.Reader{Genesis: genesis, Accounts: accounts, Store: opened}.RestoreLoggedBlocks(ctx, heights)
		})
	})
}
