package host

import (
	"context"
	"errors"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/statefile"
)

// These files hold NetworkStop.UnixNs and NetworkStop.DownUnixNs. They are in the root directory, since a host that
// has no genesis or node yet needs them too: an earlier command may be about to create its first node. For the
// same reason they outlast the network's deletion.
const (
	stopFileName = "stopped-at"
	downFileName = "down-at"
)

// ErrNetworkStopped refuses an installation, a new node or a start for a command that began before the network was stopped.
var ErrNetworkStopped = errors.New("canceled, because the network was stopped")

// RecordStopRequest is the request of RecordStopTask.
type RecordStopRequest struct {
	// IsTemporary says that the stop is a step of a command that starts the nodes again.
	IsTemporary bool `json:"is_temporary,omitempty"`
}

// RecordStopTask cancels the commands of every directory that have begun by now.
var RecordStopTask = Task[RecordStopRequest, struct{}]{Name: "record-stop", Run: func(_ context.Context, local *Local, request RecordStopRequest) (struct{}, error) {
	writeTime := func(fileName string) error {
		return statefile.WriteJSON(local.Environment.Files, local.getPath(fileName), time.Now().UnixNano())
	}
	if err := writeTime(stopFileName); err != nil || request.IsTemporary {
		return struct{}{}, err
	}
	return struct{}{}, writeTime(downFileName)
}}

// NetworkStop describes a host's last RecordStopTask, by the host's clock. The zero value means none.
type NetworkStop struct {
	UnixNs int64         `json:"unix_ns"`
	Age    time.Duration `json:"age_ns"`
	// DownUnixNs is the time of the last stop that was not temporary.
	DownUnixNs int64 `json:"down_unix_ns,omitempty"`
}

// CommandStart says when a command began, in terms that do not need the machines' clocks to agree.
type CommandStart struct {
	Age time.Duration `json:"age_ns"`
	// KnownStopUnixNs is the first NetworkStop.UnixNs that the host has reported to the command, if any.
	// Unlike Age, it stays exact however long a request is delayed.
	KnownStopUnixNs *int64 `json:"known_stop_unix_ns,omitempty"`
}

// IsBefore reports whether the command began before stop.
func (c CommandStart) IsBefore(stop NetworkStop) bool {
	if c.KnownStopUnixNs != nil {
		return stop.UnixNs != 0 && stop.UnixNs != *c.KnownStopUnixNs
	}
	return 0 < stop.Age && stop.Age < c.Age
}

func (l *Local) readLastStop() NetworkStop {
	unixNs, err := statefile.ReadJSON[int64](l.getPath(stopFileName))
	if err != nil {
		return NetworkStop{}
	}
	downUnixNs, _ := statefile.ReadJSON[int64](l.getPath(downFileName)) // 0 means none.
	return NetworkStop{unixNs, time.Since(time.Unix(0, unixNs)), downUnixNs}
}

func (l *Local) checkNotCanceled(start CommandStart) error {
	if start.IsBefore(l.readLastStop()) {
		return ErrNetworkStopped
	}
	return nil
}

// startUnlessCanceled is startNode for a command that no stop has canceled. It checks again after the launch,
// because a stop in between may have listed the nodes before this one had ever run.
func (l *Local) startUnlessCanceled(ctx context.Context, current *record, request ActionRequest) error {
	if err := l.checkNotCanceled(request.CommandStart); err != nil {
		return err
	}
	if err := l.startNode(ctx, current, request); err != nil || !request.CommandStart.IsBefore(l.readLastStop()) {
		return err
	}
	return errors.Join(ErrNetworkStopped, current.stopProcess(ctx, syscall.SIGTERM))
}
