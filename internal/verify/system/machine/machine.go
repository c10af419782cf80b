// Package machine simulates computers inside one process, under testing/synctest. Each has a process
// table, a disk and an address on a virtual network, which its programs use through a process.Environment.
//
// A disk is a directory of the operating system, so programs may read it directly. Every change goes
// through a Process, which can be killed between any two, and which remembers what a power loss would undo.
package machine

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/transport/virtual"
)

// volatileDirectories are emptied by a reboot.
var volatileDirectories = []string{"tmp", "dev/shm"}

// Program is the main function of every process. SIGINT, SIGTERM and the death of the process end ctx.
type Program func(ctx context.Context, self *Process) (exitStatus int)

// Machine is one computer. It is safe for concurrent use.
type Machine struct {
	Name string
	// Root is the directory that holds the machine's files.
	Root string

	host    *virtual.Host
	program Program
	// reportPower is called, with the mutex held, before a power loss closes the sockets and after a boot.
	reportPower func(isOn bool)
	// reportChange, unless nil, is called with the mutex held before a process changes the file at path.
	reportChange func(path string)

	// mutex guards the fields below, the state of each Process, and every change of a file. Nothing waits while holding it.
	mutex     sync.Mutex
	isOff     bool
	bootClock clock.BootClock
	lastPID   int
	processes []*Process
	unsynced  unsyncedChanges
	faults    map[*DiskFault]string
	random    *rand.Rand
}

// Options describe a Machine.
type Options struct {
	Name, Root string
	Network    *virtual.Network
	IP         netip.Addr
	Program    Program
	// ReportPower must cut or restore the machine's links, and must not call the Machine.
	ReportPower func(isOn bool)
	// ReportChange, unless nil, precedes each change of a file by a process, and must not call the Machine.
	ReportChange func(path string)
	// Seed decides what each power loss undoes.
	Seed uint64
}

// New returns a Machine that is on, and creates its root directory.
func New(options Options) (*Machine, error) {
	m := &Machine{
		Name: options.Name, Root: options.Root, host: options.Network.NewHost(options.IP), program: options.Program, reportPower: options.ReportPower, reportChange: options.ReportChange,
		bootClock: clock.NewVirtualBootClock(), faults: map[*DiskFault]string{}, random: rand.New(rand.NewPCG(options.Seed, 0)),
		unsynced: unsyncedChanges{stashDirectory: filepath.Join(options.Root, "unlinked"), files: map[uint64]*unsyncedFile{}},
	}
	return m, os.MkdirAll(m.unsynced.stashDirectory, 0o700)
}

// GetIP returns the machine's address.
func (m *Machine) GetIP() netip.Addr { return m.host.GetIP() }

// IsOn is false between CutPower and Boot.
func (m *Machine) IsOn() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isOff
}

// ListProcesses returns the processes that have not exited.
func (m *Machine) ListProcesses() []*Process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.processes)
}

// CutPower ends every process, and undoes a random part of the changes that are not durable.
func (m *Machine) CutPower() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cutPower()
}

func (m *Machine) cutPower() {
	if m.isOff {
		return
	}
	m.isOff = true
	m.reportPower(false)
	for len(m.processes) > 0 {
		m.processes[0].terminate(KilledStatus)
	}
	m.unsynced.undo(m.random, []float64{0, 0, 0.5, 0.9}[m.random.IntN(4)])
}

// Boot turns the machine on, unless it is. It starts no process.
func (m *Machine) Boot() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isOff {
		return nil
	}
	m.isOff, m.bootClock = false, clock.NewVirtualBootClock()
	m.reportPower(true)
	for _, directory := range volatileDirectories {
		err = errors.Join(err, os.RemoveAll(filepath.Join(m.Root, directory)))
	}
	return err
}

// ChangeDisk makes every change durable, and calls change while no process changes a file. change must not call the Machine.
func (m *Machine) ChangeDisk(change func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unsynced.writeBack(time.Now())
	return change()
}

// ReadDisk is ChangeDisk for a call that changes nothing, and makes nothing durable.
func (m *Machine) ReadDisk(read func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read()
}
