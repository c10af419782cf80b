package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"rowena.example/snownet/internal/platform/statefile"
)

// A stop that the node's own disk cannot record leaves an empty marker file below each of these. The first
// outlasts a reboot, and the second is writable even if all disks are read-only.
const (
	durableMarkerParent  = "/var/tmp"
	volatileMarkerParent = "/dev/shm"
)

// stopNode is record.stopProcess, and writes stop markers if the node's disk cannot record the stop.
func (r *record) stopNode(ctx context.Context, signal syscall.Signal) error {
	err := r.stopProcess(ctx, signal)
	if err == nil || r.isAlive() {
		return err
	}
	writeMarker := func(path string) error { return statefile.Write(path, nil) }
	volatileErr := r.useStopMarker(volatileMarkerParent, writeMarker)
	if durableErr := r.useStopMarker(durableMarkerParent, writeMarker); durableErr != nil {
		return fmt.Errorf("it has stopped, but no disk of its host can record that, so repeat the command after a reboot: %w", errors.Join(err, durableErr, volatileErr))
	}
	return nil
}

// applyStopMarkers reports whether the node's last process has a stop marker, and tries to record that stop.
func (r *record) applyStopMarkers() bool {
	findMarker := func(path string) error {
		_, err := os.Stat(path)
		return err
	}
	if r.useStopMarker(durableMarkerParent, findMarker) != nil && r.useStopMarker(volatileMarkerParent, findMarker) != nil {
		return false
	}
	if r.recordStop() == nil {
		r.removeStopMarkers()
	}
	return true
}

func (r *record) removeStopMarkers() {
	// A marker that stays names a process which no record will have again.
	_, _ = r.useStopMarker(durableMarkerParent, os.Remove), r.useStopMarker(volatileMarkerParent, os.Remove)
}

// useStopMarker calls use with the path of the marker below parent.
func (r *record) useStopMarker(parent string, use func(path string) error) error {
	directory, err := openPrivateDirectory([]string{parent}, "snownet-stops-"+strconv.Itoa(os.Getuid()))
	if err != nil {
		return err
	}
	return use(filepath.Join(directory, fmt.Sprintf("%s-%s-%d", r.Name, r.Instance, r.Process.PID)))
}
