// Package hosttest turns a test binary into a mock validator, for testing the launcher with real
// processes, signals and ports but without consensus.
//
// The mock reads the configuration and control files, binds both ports, answers /v1/status, and
// handles SIGHUP, SIGTERM and a drain. Its roster is the undrained nodes beside its own directory.
package hosttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	// DivergingRelease names a release whose mocks report that they have diverged.
	DivergingRelease = "diverging"
	// NextProtocolRelease is the file name under which the mock reports the next peer protocol version.
	NextProtocolRelease = "next-protocol"
	// NoBackfillFileName, in a mock's data directory, keeps it from gaining the archived history.
	NoBackfillFileName = "no-backfill"
	// StartingFileName, in a mock's data directory, makes it answer like a node that has not opened that directory yet.
	StartingFileName = "starting"
	// LaggingFileName, in a mock's data directory, makes it accept blocks without catching up.
	LaggingFileName = "lagging"
	// DemotionsFileName, in a mock's data directory, holds the demotions that it reports.
	DemotionsFileName = "demotions.json"
	// InvalidProposalsFileName is DemotionsFileName for the invalid proposals.
	InvalidProposalsFileName = "invalid-proposals.json"
	// IsolatedFileName, in a mock's data directory, holds the ID of a process that reports hearing no peer.
	IsolatedFileName = "isolated.json"
	// HaltFileName, beside the mocks' directories, holds a Halt.
	HaltFileName = "halt.json"
	// RulesFileName, beside the mocks' directories, holds the client.RuleStatus that they report.
	RulesFileName = "rules.json"

	// WaitTimeout bounds a test's wait for a process.
	WaitTimeout = time.Minute

	prunedHistoryHeight = 50
	// maxLifetime ends a mock whose test binary was killed before its cleanup.
	maxLifetime = 10 * time.Minute
)

var startedAt = time.Now()

// Halt stops the mocks' chain at Height for as long as they have several releases.
type Halt struct {
	Height uint64
	// IsReported makes the mocks report the disagreement, which a real node does only after some seconds.
	IsReported bool
}

func hasSeveralReleases(nodesDirectory string) bool {
	paths, _ := filepath.Glob(filepath.Join(nodesDirectory, "*", "node.json"))
	releases := map[string]bool{}
	for _, path := range paths {
		if config, err := statefile.ReadJSON[nodeconfig.Config](path); err == nil {
			releases[config.Release] = true
		}
	}
	return len(releases) > 1
}

// RunTestsOrMock is the body of a TestMain. It runs the mock if the launcher started this binary.
func RunTestsOrMock(m *testing.M) {
	switch {
	case len(os.Args) == 4 && os.Args[1] == "node":
		if err := runMock(os.Args[3]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	case len(os.Args) == 3 && os.Args[1] == "version":
		peerProtocol := p2p.ProtocolVersion
		if filepath.Base(os.Args[0]) == NextProtocolRelease {
			peerProtocol++
		}
		fmt.Printf(`{"program": "snownet", "peer_protocol": %d}`, peerProtocol)
	case len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-"):
		os.Exit(2) // Running the tests in answer to a command would recurse.
	default:
		os.Exit(m.Run())
	}
	// Unlike a return, this does not wait for the race detector's exit delay.
	syscall.Exit(0)
}

func runMock(configPath string) error {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGTERM)
	config, err := statefile.ReadJSON[nodeconfig.Config](configPath)
	if err != nil {
		return err
	}
	socket, err := net.ListenPacket("udp", config.PeerAddress)
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	listener, err := net.Listen("tcp", config.APIAddress)
	if err != nil {
		return err
	}
	earlierLines, _ := os.ReadFile(config.LogFile) // The file is missing at the first start.
	if err := os.WriteFile(config.LogFile, append(earlierLines, "starting\nstarted "+config.Name+"\n"...), 0o600); err != nil {
		return err
	}
	var control atomic.Pointer[nodeconfig.Control]
	control.Store(&nodeconfig.Control{})
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/archives" {
			serveArchiveChange(config, writer, request)
			return
		}
		if block, err := os.ReadFile(filepath.Join(config.DataDirectory, BlockFileName)); err == nil && strings.HasPrefix(request.URL.Path, "/v1/blocks/") {
			_, _ = writer.Write(block)
			return
		}
		_ = json.NewEncoder(writer).Encode(buildStatus(config, *control.Load()))
	})}
	go func() { _ = server.Serve(listener) }()
	for {
		latest, err := statefile.ReadJSON[nodeconfig.Control](config.ControlFile)
		if err != nil {
			return err
		}
		if control.Store(&latest); latest.Drain {
			return statefile.Write(vfs.OS{}, filepath.Join(filepath.Dir(config.ControlFile), nodeconfig.DrainedFileName), nil)
		}
		select {
		case received := <-signals:
			if received == syscall.SIGTERM {
				return nil
			}
		case <-time.After(maxLifetime):
			return nil
		}
	}
}

const (
	// FullHistoryFileName, in the data directory, makes a mock report every block, whatever its role.
	FullHistoryFileName = "full-history"
	// StatusFileName, in the data directory, holds JSON fields that replace those of the mock's Status.
	StatusFileName = "status.json"
	// BlockFileName, in the data directory, holds the JSON that the mock returns for every block.
	BlockFileName = "block.json"
)

func buildStatus(config nodeconfig.Config, control nodeconfig.Control) client.Status {
	countFiles := func(name string) int {
		paths, _ := filepath.Glob(filepath.Join(filepath.Dir(config.ControlFile), "..", "*", name))
		return len(paths)
	}
	status := client.Status{
		PID: os.Getpid(), GenesisHash: config.GenesisHash.String(), Name: config.Name, Site: config.Site, Release: config.Release, Health: client.HealthServing,
		Member: true, Voting: true, Archive: control.Archive, HistoryFromHeight: prunedHistoryHeight,
		AcceptedHeight: uint64(time.Now().UnixMilli()), RosterSize: countFiles(filepath.Base(config.LogFile)) - countFiles(nodeconfig.DrainedFileName),
		Rules:    &client.RuleStatus{InForce: 2, Highest: 3},
		Counters: map[string]uint64{"partition_side": control.PartitionSide, "proposed_blocks": 1},
	}
	if statefile.Exists(filepath.Join(config.DataDirectory, StartingFileName)) {
		return client.Status{PID: status.PID, GenesisHash: status.GenesisHash, Name: status.Name, Health: client.HealthCatchingUp, Archive: status.Archive, HistoryFromHeight: 1}
	}
	if control.Archive && !statefile.Exists(filepath.Join(config.DataDirectory, NoBackfillFileName)) || statefile.Exists(filepath.Join(config.DataDirectory, FullHistoryFileName)) {
		status.HistoryFromHeight = 1
	}
	status.ArchiveSet = readArchiveSet(config, status.AcceptedHeight)
	status.Demotions, _ = statefile.ReadJSON[[]client.Demotion](filepath.Join(config.DataDirectory, DemotionsFileName))
	status.InvalidProposals, _ = statefile.ReadJSON[[]client.InvalidProposal](filepath.Join(config.DataDirectory, InvalidProposalsFileName))
	status.StartedAtUnixMs = startedAt.UnixMilli()
	nodesDirectory := filepath.Join(filepath.Dir(config.ControlFile), "..")
	if rules, err := statefile.ReadJSON[client.RuleStatus](filepath.Join(nodesDirectory, RulesFileName)); err == nil {
		status.Rules = &rules
	}
	if halt, err := statefile.ReadJSON[Halt](filepath.Join(nodesDirectory, HaltFileName)); err == nil && hasSeveralReleases(nodesDirectory) {
		if status.AcceptedHeight = halt.Height; halt.IsReported {
			status.Health, status.Disagreement = client.HealthStalled, &client.Disagreement{Height: halt.Height + 1}
		}
	}
	if pid, _ := statefile.ReadJSON[int](filepath.Join(config.DataDirectory, IsolatedFileName)); pid == status.PID {
		status.Health, status.LiveCount = client.HealthStalled, 1
	}
	if statefile.Exists(filepath.Join(config.DataDirectory, LaggingFileName)) {
		status.Health, status.Voting = client.HealthCatchingUp, false
	}
	if config.Release == DivergingRelease {
		status.Health, status.Reason, status.Voting = client.HealthDiverged, "the digest differs", false
		status.AcceptedHeight = prunedHistoryHeight // A diverged node accepts no more blocks.
	}
	if fields, err := os.ReadFile(filepath.Join(config.DataDirectory, StatusFileName)); err == nil {
		_ = json.Unmarshal(fields, &status) // An invalid file changes nothing.
	}
	return status
}

// RemoveNodeFiles deletes every trace of a node under rootDirectory, as a reinstallation of its host does.
func RemoveNodeFiles(rootDirectory, name string) error {
	return errors.Join(os.RemoveAll(filepath.Join(rootDirectory, "nodes", name)), os.RemoveAll(nodeconfig.FormatMarkDirectory(filepath.Join(rootDirectory, "genesis"), name)))
}
