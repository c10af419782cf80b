package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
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

// openClaimsDirectory returns the directory of the port claims of all this user's networks.
//
// A node has an even port for peers and the next port for its API. A free port can still belong to
// a node that is stopped or about to start, in any network on this machine. So each pair is also
// claimed by a symbolic link to the node's directory. A claim lapses when that directory is gone.
// The other parents are only fallbacks, because launchers that differ in their environment would
// miss each other's claims.
func (l *Local) openClaimsDirectory() (string, error) {
	parents := []string{l.Environment.RootPrefix + "/tmp", os.TempDir()}
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		parents = append(parents, cacheDirectory)
	}
	return openPrivateDirectory(parents, "snownet-ports-"+strconv.Itoa(os.Getuid()))
}

// openPrivateDirectory returns the first directory of this name in one of parents that belongs to
// this user alone. It creates a missing one. Anybody can take a name in /tmp first, and could then
// redirect this user's writes with a symbolic link.
func openPrivateDirectory(parents []string, name string) (string, error) {
	var failures []error
	for _, parent := range slices.Compact(parents) {
		path := filepath.Join(parent, name)
		err := os.MkdirAll(path, 0o700)
		var status unix.Stat_t
		if err == nil {
			err = unix.Lstat(path, &status)
		}
		if err == nil && (status.Mode&unix.S_IFMT != unix.S_IFDIR || int(status.Uid) != os.Geteuid() || status.Mode&0o022 != 0) {
			err = fmt.Errorf("%s must be a directory that only user %d can write to, but has mode %o and owner %d", path, os.Geteuid(), status.Mode, status.Uid)
		}
		if err == nil {
			return path, nil
		}
		failures = append(failures, err)
	}
	return "", fmt.Errorf("cannot create a private directory %s: %w", name, errors.Join(failures...))
}

// claimPorts returns the peer port of a free pair, and claims the pair for nodeDirectory. It skips
// the ports in isUsed, whose claims a reboot may have deleted.
func (l *Local) claimPorts(ctx context.Context, nodeDirectory string, isUsed map[int]bool) (peerPort int, err error) {
	claimsDirectory, err := l.openClaimsDirectory()
	if err != nil {
		return 0, err
	}
	ports := l.options.Ports
	firstPair := (ports.First + 1) / 2
	pairCount := (ports.Last+1)/2 - firstPair
	// The random offset separates users of the machine, who do not share a claims directory.
	offset := rand.IntN(pairCount)
	err = statefile.RunLocked(ctx, l.Environment.Files, filepath.Join(claimsDirectory, "lock"), func() error {
		for index := range pairCount {
			peerPort = 2 * (firstPair + (offset+index)%pairCount)
			claimPath := filepath.Join(claimsDirectory, strconv.Itoa(peerPort))
			if !isUsed[peerPort] && !statefile.Exists(claimPath) && l.canBind(ctx, peerPort) && l.canBind(ctx, peerPort+1) {
				_ = l.Environment.Files.Remove(claimPath)
				return os.Symlink(nodeDirectory, claimPath)
			}
		}
		return fmt.Errorf("no pair of ports is free in %d-%d on %s: widen the range with --ports", ports.First, ports.Last, l.options.BindHost)
	})
	return peerPort, err
}

// releasePorts removes the claim of nodeDirectory, if it still has one.
func (l *Local) releasePorts(nodeDirectory string, peerPort int) {
	claimsDirectory, err := l.openClaimsDirectory()
	if err != nil {
		return
	}
	claimPath := filepath.Join(claimsDirectory, strconv.Itoa(peerPort))
	if target, _ := os.Readlink(claimPath); target == nodeDirectory {
		_ = l.Environment.Files.Remove(claimPath)
	}
}

func (l *Local) canBind(ctx context.Context, port int) bool {
	addresses, err := l.Environment.Transport.LookupIP(ctx, l.options.BindHost)
	if err != nil {
		return false
	}
	listener, socket, err := l.Environment.Transport.BindPort(netip.AddrPortFrom(addresses[0].Unmap(), uint16(port)))
	return err == nil && errors.Join(listener.Close(), socket.Close()) == nil
}
