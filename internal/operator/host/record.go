package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	recordVersion = 2

	recordFileName    = nodeconfig.HostRecordFileName
	configFileName    = "node.json"
	controlFileName   = "control.json"
	logFileName       = "node.log"
	outputFileName    = "output.log"
	dataDirectoryName = "data"
)

// record is the contents of recordFileName. A node exists once its record does.
type record struct {
	Version int `json:"version"`
	NodeInfo
	recordVersion1
	PeerPort int `json:"peer_port"`
	// ShouldRun is the intended state, which Supervise restores after a crash or a reboot.
	ShouldRun bool `json:"should_run"`
	// HasRunMarker means that ShouldRun holds only while runMarkerFileName exists.
	HasRunMarker bool `json:"has_run_marker,omitempty"`
	// ReleaseStartedAtUnixMs is the time of the first start on Release, or 0 before it.
	ReleaseStartedAtUnixMs int64 `json:"release_started_at_unix_ms,omitempty"`
	// ReleaseSHA256 is the binary of that first start. No later one runs another.
	ReleaseSHA256 chain.Hash `json:"release_sha256,omitzero"`
	// StartFailure says why the last start failed, if it did.
	StartFailure string `json:"start_failure,omitempty"`
	// LastCrash is the reason of the last exit with an error that Supervise has found since a command started the node.
	LastCrash string `json:"last_crash,omitempty"`
	// ReplacedInstances is NodeStatus.ReplacedInstances.
	ReplacedInstances []chain.InstanceID `json:"replaced_instances,omitempty"`
	// NextInstance is set while a Wipe replaces the labels of an available directory, whose parts may then have either instance.
	NextInstance chain.InstanceID `json:"next_instance,omitzero"`
	// ErasedKeys are those that a Wipe has deleted.
	ErasedKeys []chain.ValidatorID `json:"erased_keys,omitempty"`
	// Process is the most recently started process, which may have exited.
	Process process.Identity `json:"process,omitzero"`
	// ProcessDirectory is the node's directory when Process started. A move keeps it, and a copy does
	// not. The first release did not record it.
	ProcessDirectory fileIdentity           `json:"process_directory,omitzero"`
	Cuts             []uint64               `json:"cuts,omitempty"`
	LinkFaults       []nodeconfig.LinkFault `json:"link_faults,omitempty"`
	Draining         bool                   `json:"draining,omitempty"`
	RuleRequest      nodeconfig.RuleRequest `json:"rule_request,omitzero"`

	directory   string
	environment process.Environment
}

func (l *Local) getNodeDirectory(name string) (string, error) {
	return l.getPath(nodesDirectoryName, name), validateNodeName(name)
}

// readRecord returns an error that matches fs.ErrNotExist if the host does not hold the node.
func (l *Local) readRecord(name string) (*record, error) {
	directory, err := l.getNodeDirectory(name)
	if err != nil {
		return nil, err
	}
	current, err := statefile.ReadJSON[record](filepath.Join(directory, recordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(l.checkRecordIsAbsent(name), err)
	}
	if err != nil {
		return nil, fmt.Errorf("read the record of %s: %w", name, err)
	}
	if current.Version < 1 || current.Version > recordVersion {
		return nil, fmt.Errorf("the record of %s has format version %d, expected %d", name, current.Version, recordVersion)
	}
	current.directory, current.environment = directory, l.Environment
	if current.isCopy() {
		// This is a copy of a node's directory, and the process belongs to the original.
		current.Process.StartTime = ""
	}
	current.DataDirectory = current.getPath(dataDirectoryName)
	current.Archive = current.Archive || statefile.Exists(current.getPath(nodeconfig.PromotedFileName))
	current.ShouldRun = current.ShouldRun && (!current.HasRunMarker || statefile.Exists(current.getPath(runMarkerFileName)))
	return &current, nil
}

// fileIdentity tells the files of one machine apart until it reboots. The zero value names none.
type fileIdentity struct {
	Device uint64 `json:"device"`
	Inode  uint64 `json:"inode"`
}

func identifyFile(path string) fileIdentity {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return fileIdentity{}
	}
	return fileIdentity{Device: uint64(status.Dev), Inode: status.Ino} //nolint:unconvert // Dev is an int32 on macOS.
}

// isCopy reports whether the record's process was started for another directory.
func (r *record) isCopy() bool {
	original := cmp.Or(r.ProcessDirectory, identifyFile(filepath.Dir(r.DataDirectory)))
	actual := identifyFile(r.directory)
	return original != fileIdentity{} && actual != fileIdentity{} && original != actual
}

// resolveNames returns names, or the names of all nodes of the host if names is empty.
func (l *Local) resolveNames(names []string) ([]string, error) {
	if len(names) > 0 {
		return names, nil
	}
	entries, err := os.ReadDir(l.getPath(nodesDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// Only the mark directories name the nodes of an unmounted nodes directory.
	marks, _ := os.ReadDir(l.getMarkDirectory(""))
	for _, entry := range slices.Concat(entries, marks) {
		names = append(names, entry.Name())
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return validateNodeName(name) != nil || !l.mayHaveRecord(name) }), nil
}

// mayHaveRecord is also true if the node's directory is unreadable or unmounted.
func (l *Local) mayHaveRecord(name string) bool {
	_, err := os.Stat(l.getPath(nodesDirectoryName, name, recordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return l.checkRecordIsAbsent(name) != nil
	}
	return !errors.Is(err, syscall.ENOTDIR)
}

// isRecordInaccessible reports whether the node's record may exist, but its directory is unreadable or unmounted.
func (l *Local) isRecordInaccessible(name string) bool {
	return validateNodeName(name) == nil && !statefile.Exists(l.getPath(nodesDirectoryName, name, recordFileName)) && l.mayHaveRecord(name)
}

// runNodeLocked calls run with the node's record, while no other action applies to the node.
func (l *Local) runNodeLocked(ctx context.Context, name string, run func(*record) error) error {
	unlocked, err := l.readRecord(name)
	if err != nil {
		return err
	}
	return statefile.RunDirectoryLocked(ctx, l.Environment.Files, unlocked.directory, func() error {
		current, err := l.readRecord(name)
		if err != nil {
			return err
		}
		return run(current)
	})
}

// RunWithoutData is RunWhileStopped for a run that does not use the data directory, which may be unavailable.
func (l *Local) RunWithoutData(ctx context.Context, name string, run func() error) error {
	return l.runNodeStopped(ctx, name, func(*record) error { return run() })
}

func (l *Local) runNodeStopped(ctx context.Context, name string, run func(*record) error) error {
	return l.runNodeLocked(ctx, name, func(current *record) error {
		if state, err := l.Environment.Inspect(current.Process); state != process.Exited {
			return cmp.Or(err, fmt.Errorf("%s is running as process %d: stop it first", name, current.Process.PID))
		}
		return run(current)
	})
}

// SetMinBackfillHeight sets nodeconfig.Config.MinBackfillHeight for the node's next starts.
func (l *Local) SetMinBackfillHeight(ctx context.Context, name string, height uint64) error {
	return l.runNodeLocked(ctx, name, func(current *record) error {
		config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
		if err != nil {
			return err
		}
		config.MinBackfillHeight = height
		return l.writeConfig(current, config)
	})
}

func (r *record) getPath(name string) string { return filepath.Join(r.directory, name) }

// write replaces the record. It fails if that has been deleted or unmounted since it was read, because a
// record without the node's other files could neither start nor be created again.
func (r *record) write() error {
	if _, err := os.Stat(r.getPath(recordFileName)); err != nil {
		return err
	}
	return r.create()
}

func (r *record) create() error {
	return statefile.WriteJSONReserved(r.environment.Files, r.getPath(recordFileName), r)
}

func (r *record) wasStarted() bool { return r.Process.PID != 0 }

// isAlive is also true if the process's state is unknown.
func (r *record) isAlive() bool { return r.environment.GetState(r.Process) != process.Exited }

// hasDrained reports whether the validator has recorded that it left the roster.
func (r *record) hasDrained() bool { return statefile.Exists(r.getPath(nodeconfig.DrainedFileName)) }

// writeControl derives the control file from the record. Cut IDs are random, so two nodes have the
// same sum only if they are in the same cuts.
func (r *record) writeControl() error {
	control := nodeconfig.Control{LinkFaults: r.LinkFaults, Drain: r.Draining, Archive: r.Archive, RuleRequest: r.RuleRequest}
	for _, cut := range r.Cuts {
		control.PartitionSide += cut
	}
	return statefile.WriteJSONReserved(r.environment.Files, r.getPath(controlFileName), control)
}
