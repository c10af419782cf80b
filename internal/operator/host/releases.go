package host

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
)

// DefaultRelease names the copy of the binary that created a network or started an agent.
const DefaultRelease = "default"

const (
	releaseMetadataVersion = 1
	// versionTimeout bounds a release's 'version' command.
	versionTimeout = 30 * time.Second
)

// Release describes one binary in the releases directory.
type Release struct {
	Name      string     `json:"name"`
	SizeBytes int64      `json:"size_bytes"`
	AddedAt   time.Time  `json:"added_at"`
	SHA256    chain.Hash `json:"sha256,omitzero"`
	// Version, Platform and PeerProtocol are zero if the binary does not run on the host.
	Version      string `json:"version,omitempty"`
	Platform     string `json:"platform,omitempty"`
	PeerProtocol int    `json:"peer_protocol,omitempty"`
	// ReadsReceiverKeys may be false for any binary that release 4 has added.
	ReadsReceiverKeys bool `json:"-"`
}

// ErrObsoleteRelease is the cause of the error for a release whose peer protocol precedes this program's.
var ErrObsoleteRelease = errors.New("this program starts no node on an earlier one")

// CheckSupported fails if no node may start on r.
func (r Release) CheckSupported() error {
	if r.PeerProtocol != 0 && r.PeerProtocol < p2p.ProtocolVersion {
		return fmt.Errorf("release %q has peer protocol version %d, expected %d, and %w: add this binary with 'snownet release add NAME BINARY', "+
			"then run 'snownet down' and 'snownet up --to-release NAME' (see docs/upgrade.md)", r.Name, r.PeerProtocol, p2p.ProtocolVersion, ErrObsoleteRelease)
	}
	return nil
}

// checkReleaseIsSupported is Release.CheckSupported for the named release.
func (l *Local) checkReleaseIsSupported(name string) error {
	release, err := l.inspectRelease(name)
	return cmp.Or(err, release.CheckSupported())
}

// errReplacedBinary is the cause of the error of bindBinary.
var errReplacedBinary = errors.New("restore that binary, or add this one under another name and pass that as --to-release")

// bindBinary sets current.ReleaseSHA256, which the caller writes. It fails if the node has run another binary under that name.
func (l *Local) bindBinary(current *record) error {
	release, err := l.inspectRelease(current.Release)
	if err != nil {
		return err
	}
	if current.ReleaseSHA256 = cmp.Or(current.ReleaseSHA256, release.SHA256); current.ReleaseSHA256 != release.SHA256 {
		return fmt.Errorf("release %q has SHA-256 %.16s, but %s has run it as %.16s: %w", release.Name, release.SHA256, current.Name, current.ReleaseSHA256, errReplacedBinary)
	}
	return nil
}

// inspectedRelease is valid while the file has the same identity, size and modification time.
type inspectedRelease struct {
	Release
	file fs.FileInfo
}

// ListReleases returns the releases in order of name.
func (l *Local) ListReleases() ([]Release, error) {
	entries, err := os.ReadDir(l.getPath(releasesDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var releases []Release
	for _, entry := range entries {
		if ValidateLabel("release", entry.Name()) != nil || entry.IsDir() {
			continue
		}
		if release, err := l.inspectRelease(entry.Name()); err == nil {
			releases = append(releases, release)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return releases, nil
}

// inspectRelease hashes a binary once, however many nodes start at the same time.
func (l *Local) inspectRelease(name string) (Release, error) {
	release, err, _ := l.releaseInspections.Do(name, func() (any, error) { return l.readRelease(name) })
	return release.(Release), err
}

func (l *Local) readRelease(name string) (Release, error) {
	path := l.getPath(releasesDirectoryName, name)
	file, err := os.Stat(path)
	if err != nil {
		return Release{}, err
	}
	release := Release{Name: name, SizeBytes: file.Size(), AddedAt: file.ModTime()}
	if value, found := l.inspectedReleases.Load(name); found {
		if cached := value.(inspectedRelease); os.SameFile(cached.file, file) && cached.SizeBytes == release.SizeBytes && cached.AddedAt.Equal(release.AddedAt) {
			return cached.Release, nil
		}
	}
	if release.SHA256, err = HashFile(path); err != nil {
		return Release{}, err
	}
	stored, err := statefile.ReadJSON[releaseMetadata](l.getMetadataPath(name))
	if err != nil || stored.Version != releaseMetadataVersion || stored.SHA256 != release.SHA256 {
		stored.Program = l.identifyProgram(path) // The first release stored no metadata.
	}
	release.Version, release.Platform, release.PeerProtocol = stored.Program.Version, stored.Program.Platform, stored.Program.PeerProtocol
	release.ReadsReceiverKeys = stored.Program.ReadsReceiverKeys
	l.inspectedReleases.Store(name, inspectedRelease{release, file})
	return release, nil
}

// releaseMetadata saves running a release's binary whenever the host is described.
type releaseMetadata struct {
	Version int            `json:"version"`
	SHA256  chain.Hash     `json:"sha256"`
	Program ProgramVersion `json:"program"`
}

// getMetadataPath returns a name that no release can have.
func (l *Local) getMetadataPath(name string) string {
	return l.getPath(releasesDirectoryName, "."+name+".json")
}

// identifyProgram returns the zero value for a binary that does not run here. It never runs the calling program.
func (l *Local) identifyProgram(binaryPath string) ProgramVersion {
	if executable, err := l.Environment.GetExecutable(); err == nil && identifyFile(executable) == identifyFile(binaryPath) {
		return GetProgramVersion()
	}
	ctx, cancel := context.WithTimeout(context.Background(), versionTimeout)
	defer cancel()
	version, _ := ReadProgramVersion(ctx, l.Environment, binaryPath)
	return version
}

// AddRelease copies the binary at binaryPath into the releases directory. A name keeps its
// contents while the host holds a network, so that a restart never changes a node's code by accident.
func (l *Local) AddRelease(name, binaryPath string) error {
	if err := ValidateLabel("release", name); err != nil {
		return err
	}
	path := l.getPath(releasesDirectoryName, name)
	hash, err := HashFile(binaryPath)
	if err != nil {
		return err
	}
	if statefile.Exists(path) {
		existingHash, err := HashFile(path)
		if err != nil || existingHash == hash && statefile.Exists(l.getMetadataPath(name)) {
			return err
		}
		if existing, _ := l.inspectRelease(name); existingHash != hash && (l.HasNodes() || !l.WasAdded(existing)) {
			return fmt.Errorf("release %q already exists and differs from %s: choose another name, or run 'snownet release remove %s' first", name, binaryPath, name)
		}
	}
	if err := statefile.WriteJSON(l.Environment.Files, l.getMetadataPath(name), releaseMetadata{releaseMetadataVersion, hash, l.identifyProgram(binaryPath)}); err != nil {
		return err
	}
	source, err := os.Open(binaryPath)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	return statefile.Replace(l.Environment.Files, path, 0o700, func(output statefile.Output) error {
		_, err := io.Copy(output, source)
		return err
	})
}

// RemoveRelease implements Host. A release that the host lacks is no error.
func (l *Local) RemoveRelease(ctx context.Context, name string) error {
	if err := ValidateLabel("release", name); err != nil {
		return err
	}
	statuses, err := l.GetStatus(ctx, StatusRequest{})
	if err != nil {
		return err
	}
	for _, status := range statuses {
		if status.Release == name && !status.Drained {
			return fmt.Errorf("%s uses release %q: restart it with --to-release, or drain it", status.Name, name)
		}
	}
	return errors.Join(statefile.RemoveTree(l.Environment.Files, l.getPath(releasesDirectoryName, name)), statefile.RemoveTree(l.Environment.Files, l.getMetadataPath(name)))
}

// RemoveReleases deletes the releases that AddRelease has stored. Binaries behind a link stay, since a copy of the
// root directory may run them, but they no longer count as added.
func (l *Local) RemoveReleases() error {
	releases, err := l.ListReleases()
	if err != nil {
		return err
	}
	var patterns []string
	for _, release := range releases {
		if l.WasAdded(release) {
			patterns = append(patterns, regexp.QuoteMeta(release.Name), regexp.QuoteMeta(filepath.Base(l.getMetadataPath(release.Name))))
			if err := statefile.RemoveTree(l.Environment.Files, l.getMetadataPath(release.Name)); err != nil {
				return err
			}
		}
	}
	return statefile.RemoveMatchingOrUnlink(l.Environment.Files, l.getPath(releasesDirectoryName), strings.Join(patterns, "|"))
}

// WasAdded tells a release from a file of the user's. The first release stored no metadata.
func (l *Local) WasAdded(release Release) bool {
	return statefile.Exists(l.getMetadataPath(release.Name)) || release.Name == DefaultRelease && release.PeerProtocol != 0
}

// CallRelease runs a command of a release on this host's directory, with request and response as
// JSON on its standard input and output. arguments must not come from a caller of the agent.
func (l *Local) CallRelease(ctx context.Context, name string, arguments []string, request, response any) error {
	binaryPath, releaseErr := l.findRelease(name)
	input, encodingErr := json.Marshal(request)
	if err := errors.Join(releaseErr, encodingErr); err != nil {
		return err
	}
	var stdout, stderr bytes.Buffer
	arguments = slices.Concat([]string{binaryPath}, arguments, []string{"--dir", l.options.RootDirectory})
	if err := l.Environment.RunProgram(ctx, arguments, bytes.NewReader(input), &stdout, &stderr); err != nil {
		return fmt.Errorf("release %q failed (%w): %.*s", name, err, maxReasonLength, bytes.TrimSpace(stderr.Bytes()))
	}
	return json.Unmarshal(stdout.Bytes(), response)
}

// SetRelease selects the release of a node's next starts.
func (l *Local) SetRelease(ctx context.Context, nodeName, release string) error {
	if _, err := l.findRelease(release); err != nil {
		return err
	}
	return l.runNodeLocked(ctx, nodeName, func(current *record) error {
		if err := l.changeRelease(current, release); err != nil {
			return err
		}
		return current.write()
	})
}

// changeRelease sets current.Release, unless that release cannot read the node's data.
func (l *Local) changeRelease(current *record, name string) error {
	if name == current.Release {
		return nil
	}
	if err := l.checkReleaseIsSupported(name); err != nil {
		return err
	}
	if current.hasChainData() {
		present, _ := l.inspectRelease(current.Release) // CheckDowngrade assumes the worst of a missing binary.
		target, err := l.inspectRelease(name)
		if err := cmp.Or(err, CheckDowngrade(current.Name, present, target)); err != nil {
			return err
		}
	}
	current.Release, current.ReleaseStartedAtUnixMs, current.ReleaseSHA256 = name, 0, chain.Hash{}
	return nil
}

func listEarlierReleases(releases []Release) (names []string) {
	for _, release := range releases {
		if !release.ReadsReceiverKeys {
			names = append(names, release.Name)
		}
	}
	return names
}

// listIncompatibleReleases returns Description.IncompatibleReleases.
func (l *Local) listIncompatibleReleases(releases []Release) (incompatible []string) {
	hasReceiverKeys := sync.OnceValue(func() bool {
		names, _ := l.resolveNames(nil)
		return slices.ContainsFunc(names, func(name string) bool {
			current, err := l.readRecord(name)
			return err == nil && storage.HasReceiverKeyFlag(vfs.OS{}, current.DataDirectory)
		})
	})
	for _, release := range releases {
		if release.PeerProtocol == p2p.ProtocolVersion && !release.ReadsReceiverKeys && hasReceiverKeys() {
			if program := l.identifyProgram(l.getPath(releasesDirectoryName, release.Name)); program.PeerProtocol != 0 && !program.ReadsReceiverKeys {
				incompatible = append(incompatible, release.Name)
			}
		}
	}
	return incompatible
}

// hasChainData reports whether a release may have written blocks to the node's data directory.
func (r *record) hasChainData() bool {
	if entries, err := os.ReadDir(r.DataDirectory); len(entries) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return false
	} else if r.Process.PID != 0 {
		return true
	}
	height, _, err := store.ReadHead(r.DataDirectory) // A node that has never run may have a generated chain.
	return height > 0 || err != nil
}

// CheckDowngrade fails if target has a lower peer protocol version than present, which has written the
// named node's data. Such a release takes the newer blocks for damage, and quarantines them.
func CheckDowngrade(nodeName string, present, target Release) error {
	if dataVersion := cmp.Or(present.PeerProtocol, p2p.ProtocolVersion); target.PeerProtocol != 0 && target.PeerProtocol < dataVersion {
		return fmt.Errorf("release %q has peer protocol version %d, and cannot read the chain that %s has stored with version %d: choose a release with version %[4]d, "+
			"or restore the whole directory from a backup that precedes the upgrade", target.Name, target.PeerProtocol, nodeName, dataVersion)
	}
	return nil
}

// findRelease returns the path of a release's binary.
func (l *Local) findRelease(name string) (string, error) {
	if err := ValidateLabel("release", name); err != nil {
		return "", err
	}
	path := l.getPath(releasesDirectoryName, name)
	if !statefile.Exists(path) {
		return "", NewMissingReleaseError(name)
	}
	return path, nil
}

// NewMissingReleaseError returns the error for a host that lacks the named release.
func NewMissingReleaseError(name string) error {
	return fmt.Errorf("release %q is not on the host: run 'snownet release add NAME BINARY' there, or 'snownet release push'", name)
}

// FindRelease returns the host's release of this name.
func (d Description) FindRelease(name string) (release Release, found bool) {
	index := slices.IndexFunc(d.Releases, func(release Release) bool { return release.Name == name })
	if index < 0 {
		return Release{}, false
	}
	return d.Releases[index], true
}

// CheckRelease returns the binary that most hosts have under name, and the reason why each other
// host cannot run it. descriptions is indexed by address. Load-only hosts run no release.
//
// Hosts of one platform must have the same SHA-256, and hosts of different platforms the same version.
func CheckRelease(descriptions map[string]Description, name string) (common Release, failures map[string]error) {
	failures = map[string]error{}
	releases, hostCounts := map[string]Release{}, map[chain.Hash]int{}
	for address, description := range descriptions {
		switch release, found := description.FindRelease(name); {
		case description.LoadOnly:
		case !found:
			failures[address] = NewMissingReleaseError(name)
		default:
			releases[address] = release
			hostCounts[release.SHA256]++
		}
	}
	// Among equally frequent binaries the oldest wins, since running nodes are most likely to use it.
	ranked := slices.SortedFunc(maps.Values(releases), func(a, b Release) int {
		return cmp.Or(hostCounts[b.SHA256]-hostCounts[a.SHA256], a.AddedAt.Compare(b.AddedAt), bytes.Compare(a.SHA256[:], b.SHA256[:]))
	})
	for address, release := range releases {
		common = ranked[0]
		expected := ranked[slices.IndexFunc(ranked, func(other Release) bool { return other.Platform == release.Platform })]
		if release.Version != common.Version {
			expected = common
		}
		if release.SHA256 != expected.SHA256 {
			failures[address] = fmt.Errorf("release %q has SHA-256 %.16s here and %.16s on other hosts: run 'snownet release remove' and 'snownet release add' on the hosts with the wrong binary",
				name, release.SHA256, expected.SHA256)
		}
	}
	return common, failures
}
