package access

import (
	"context"
	"crypto/ed25519"
	"debug/buildinfo"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

// PushResult says where a release is.
type PushResult struct {
	Release  string     `json:"release"`
	SHA256   chain.Hash `json:"sha256"`
	Platform string     `json:"platform"`
	// HostCount counts the hosts that have the binary, and CopyCount those of them that got it from this command.
	HostCount   int      `json:"host_count"`
	CopyCount   int      `json:"copy_count"`
	FailedHosts []string `json:"failed_hosts,omitempty"`
}

// PushRelease signs the binary at binaryPath, and stores it as the named release on the hosts at addresses, or else on
// all of the network's. It leaves out load-only hosts and those of another platform. This machine sends
// apply.UploadCount copies, and the hosts pass them on.
func PushRelease(ctx context.Context, network *apply.Executor, addresses []string, key ed25519.PrivateKey, name, binaryPath string) (PushResult, error) {
	platform, err := readPlatform(binaryPath)
	if err := errors.Join(host.ValidateLabel("release", name), err); err != nil {
		return PushResult{}, plan.OptionError{Cause: err}
	}
	hash, err := host.HashFile(binaryPath)
	if err != nil {
		return PushResult{}, err
	}
	group := network.NewHostGroup(&spec.State{}, addresses)
	if len(addresses) == 0 {
		if err := network.AdoptChanges(ctx); err != nil {
			return PushResult{}, err
		}
		current, err := network.ReadState()
		if err != nil {
			return PushResult{}, err
		} else if len(current.Hosts) == 0 {
			return PushResult{}, errors.New("a one-machine network has no hosts: run 'snownet release add'")
		}
		group = network.GroupAllHosts(current)
	}
	file := host.SignRelease(key, name, hash)
	descriptions, failures := observe.DescribeHosts(ctx, group)
	var holders, targets []string
	for _, address := range slices.Sorted(maps.Keys(descriptions)) {
		description := descriptions[address]
		switch existing, isFound := description.FindRelease(name); {
		case description.LoadOnly:
		case description.Platform != platform:
			network.ReportProgress("host %s is left out, because it needs a binary for %s", address, description.Platform)
		case isFound && existing.SHA256 == hash:
			holders = append(holders, address)
		case isFound:
			failures[address] = host.NewReleaseConflictError(name)
		default:
			if err := host.CheckReleaseSignature(description.ReleaseKey, file); err != nil {
				failures[address] = err
			} else {
				targets = append(targets, address)
			}
		}
	}
	if len(holders)+len(targets)+len(failures) == 0 {
		return PushResult{}, fmt.Errorf("no host runs validators on %s, the platform of %s", platform, binaryPath)
	}
	network.ReportProgress("copying release %s to %d of %d hosts", name, len(targets), len(group.Addresses))
	group.Addresses = targets
	copyFailures := apply.DistributeFile(ctx, group, holders, file, binaryPath)
	maps.Copy(failures, copyFailures)
	copyCount := len(targets) - len(copyFailures)
	return PushResult{name, hash, platform, len(holders) + copyCount, copyCount, slices.Sorted(maps.Keys(failures))}, plan.JoinHostFailures(failures)
}

// readPlatform does not run the binary, which may be for another machine.
func readPlatform(binaryPath string) (string, error) {
	info, err := buildinfo.ReadFile(binaryPath)
	if err != nil {
		return "", fmt.Errorf("%s is not a snownet binary: %w", binaryPath, err)
	}
	settings := map[string]string{}
	for _, setting := range info.Settings {
		settings[setting.Key] = setting.Value
	}
	return settings["GOOS"] + "/" + settings["GOARCH"], nil
}
