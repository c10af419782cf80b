package host

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
)

// A stop that the node's own disk cannot record leaves an empty marker file below each of these. The first
// outlasts a reboot, and the second is writable even if all disks are read-only.
const (
	durableMarkerParent  = "/var/tmp"
	volatileMarkerParent = "/dev/shm"
)

// stopNode is record.stopProcess, and writes a stopMarker if the node's disk cannot record the stop.
func (r *record) stopNode(ctx context.Context, signal syscall.Signal) error {
	err := r.stopProcess(ctx, signal)
	if err == nil || r.isAlive() {
		return err
	}
	if markerErr := r.getStopMarker().write(); markerErr != nil {
		return errors.Join(markerErr, err)
	}
	return nil
}

// markAbsentInstances writes a stopMarker for each of instances that the named node's record, if any, does not have.
func (l *Local) markAbsentInstances(name string, instances []chain.InstanceID) error {
	directory, err := l.getNodeDirectory(name)
	current, recordErr := l.readRecord(name)
	for _, instance := range instances {
		if err == nil && (recordErr != nil || current.Instance != instance) {
			err = stopMarker{directory, instance, l.Environment}.write()
		}
	}
	return err
}

// applyStopMarker reports whether the node has a stopMarker, and tries to record that stop.
func (r *record) applyStopMarker() bool {
	marker := r.getStopMarker()
	if !marker.exists() {
		return false
	}
	if r.recordStop() == nil {
		marker.remove()
	}
	return true
}

// stopMarker keeps Supervise from starting one instance of a node, until a command starts it.
type stopMarker struct {
	nodeDirectory string
	instance      chain.InstanceID
	environment   process.Environment
}

func (r *record) getStopMarker() stopMarker {
	return stopMarker{r.directory, r.Instance, r.environment}
}

func (m stopMarker) write() error {
	writeFile := func(path string) error { return statefile.Write(m.environment.Files, path, nil) }
	volatileErr := m.usePath(volatileMarkerParent, writeFile)
	if err := m.usePath(durableMarkerParent, writeFile); err != nil {
		return fmt.Errorf("it has stopped, but no disk of its host can record that, so repeat the command after a reboot: %w", errors.Join(err, volatileErr))
	}
	return nil
}

func (m stopMarker) exists() bool {
	findFile := func(path string) error {
		_, err := os.Stat(path)
		return err
	}
	return m.usePath(durableMarkerParent, findFile) == nil || m.usePath(volatileMarkerParent, findFile) == nil
}

// remove ignores failures, after which only a command starts the node.
func (m stopMarker) remove() {
	_ = m.usePath(volatileMarkerParent, m.environment.Files.Remove)
	_ = m.usePath(durableMarkerParent, func(path string) error {
		if err := m.environment.Files.Remove(path); err != nil {
			return err
		}
		return m.environment.Files.SyncDirectory(filepath.Dir(path))
	})
}

// usePath calls use with the path of the marker's file below parent.
func (m stopMarker) usePath(parent string, use func(path string) error) error {
	directory, err := openPrivateDirectory([]string{m.environment.RootPrefix + parent}, "snownet-stops-"+strconv.Itoa(os.Getuid()))
	if err != nil {
		return err
	}
	return use(filepath.Join(directory, fmt.Sprintf("%s-%.8x", m.instance, sha256.Sum256([]byte(m.nodeDirectory)))))
}
