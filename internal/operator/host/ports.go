package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rowena.example/snownet/internal/platform/statefile"
)

// Both defaults lie below the ephemeral ranges of Linux (32768) and macOS (49152), so that no
// outgoing connection takes the port of a stopped node. Servers often lower that range to 16384.
var (
	DefaultLocalPorts = PortRange{First: 20000, Last: 31999}
	DefaultAgentPorts = PortRange{First: 10000, Last: 15999}
)

// PortRange is an inclusive range of ports. Its text form is FIRST-LAST.
type PortRange struct{ First, Last int }

// MarshalText implements encoding.TextMarshaler.
func (r PortRange) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%d", r.First, r.Last), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *PortRange) UnmarshalText(text []byte) error {
	firstText, lastText, _ := strings.Cut(string(text), "-")
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	if firstErr != nil || lastErr != nil || first < 1024 || last > 65535 || first+first%2 >= last {
		return fmt.Errorf("port range %q must be FIRST-LAST, within 1024-65535, and hold an even port and the next one", text)
	}
	*r = PortRange{First: first, Last: last}
	return nil
}

// getClaimsDirectory returns the directory of the port claims of all this user's networks.
//
// A node has an even port for peers and the next port for its API. A free port can still belong to
// a node that is stopped or about to start, in any network on this machine. So each pair is also
// claimed by a symbolic link to the node's directory. A claim lapses when that directory is gone.
// TMPDIR is only a fallback, because launchers that differ in it would miss each other's claims.
func getClaimsDirectory() string {
	parent := "/tmp"
	if unix.Access(parent, unix.W_OK) != nil {
		parent = os.TempDir()
	}
	return filepath.Join(parent, "snownet-ports-"+strconv.Itoa(os.Getuid()))
}

func getClaimPath(peerPort int) string {
	return filepath.Join(getClaimsDirectory(), strconv.Itoa(peerPort))
}

// claimPorts returns the peer port of a free pair, and claims the pair for nodeDirectory. It skips
// the ports in isUsed, whose claims a reboot may have deleted.
func (l *Local) claimPorts(ctx context.Context, nodeDirectory string, isUsed map[int]bool) (peerPort int, err error) {
	if err := os.MkdirAll(getClaimsDirectory(), 0o700); err != nil {
		return 0, err
	}
	ports := l.options.Ports
	firstPair := (ports.First + 1) / 2
	pairCount := (ports.Last+1)/2 - firstPair
	// The random offset separates users of the machine, who do not share a claims directory.
	offset := rand.IntN(pairCount)
	err = statefile.RunLocked(ctx, filepath.Join(getClaimsDirectory(), "lock"), func() error {
		for index := range pairCount {
			peerPort = 2 * (firstPair + (offset+index)%pairCount)
			if !isUsed[peerPort] && !statefile.Exists(getClaimPath(peerPort)) && l.canBind(peerPort) && l.canBind(peerPort+1) {
				_ = os.Remove(getClaimPath(peerPort))
				return os.Symlink(nodeDirectory, getClaimPath(peerPort))
			}
		}
		return fmt.Errorf("no pair of ports is free in %d-%d on %s: widen the range with --ports", ports.First, ports.Last, l.options.BindHost)
	})
	return peerPort, err
}

// releasePorts removes the claim of nodeDirectory, if it still has one.
func releasePorts(nodeDirectory string, peerPort int) {
	if target, _ := os.Readlink(getClaimPath(peerPort)); target == nodeDirectory {
		_ = os.Remove(getClaimPath(peerPort))
	}
}

func (l *Local) canBind(port int) bool {
	address := formatAddress(l.options.BindHost, port)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	_ = listener.Close()
	socket, err := net.ListenPacket("udp", address)
	return err == nil && socket.Close() == nil
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
