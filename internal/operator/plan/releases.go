package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// releaseBinding is the binary for which a release name stands on one platform.
type releaseBinding struct {
	Name     string     `json:"name"`
	Platform string     `json:"platform"`
	SHA256   chain.Hash `json:"sha256"`
}

// ReleaseBindings has the names that nodes use. It is replaced, never modified.
type ReleaseBindings []releaseBinding

// CheckHost fails if description has another binary under name than the bound one.
func (b ReleaseBindings) CheckHost(description host.Description, name string) error {
	release, _ := description.FindRelease(name)
	for _, bound := range b {
		if bound.Name == release.Name && bound.Platform == cmp.Or(release.Platform, bound.Platform) && bound.SHA256 != release.SHA256 {
			return fmt.Errorf("release %q has SHA-256 %.16s here, but is %.16s in this network: restore that binary, or add this one under another name and pass that as --to-release",
				name, release.SHA256, bound.SHA256)
		}
	}
	return nil
}

// Update returns b with each name that nodes use, if the hosts agree on its binary. It drops the
// other names, unless the release of some node is unknown.
func (b ReleaseBindings) Update(descriptions map[string]host.Description, nodes []inventory.NodeStatus) ReleaseBindings {
	managed := collections.Filter(nodes, func(node inventory.NodeStatus) bool { return node.IsPresent() && !node.Unmanaged })
	isUsed := collections.BuildSet(collections.Map(managed, func(node inventory.NodeStatus) string { return node.Release }))
	b = collections.Filter(b, func(bound releaseBinding) bool { return isUsed[bound.Name] || isUsed[""] })
	for _, name := range slices.Sorted(maps.Keys(isUsed)) {
		hashesByPlatform := map[string][]chain.Hash{}
		for _, description := range descriptions {
			if release, isFound := description.FindRelease(name); isFound && !description.LoadOnly && !description.GenesisHash.IsZero() {
				hashesByPlatform[release.Platform] = collections.AppendAllUnique(hashesByPlatform[release.Platform], []chain.Hash{release.SHA256})
			}
		}
		for _, platform := range slices.Sorted(maps.Keys(hashesByPlatform)) {
			isBound := slices.ContainsFunc(b, func(bound releaseBinding) bool { return bound.Name == name && bound.Platform == platform })
			if hashes := hashesByPlatform[platform]; len(hashes) == 1 && !isBound {
				b = append(b, releaseBinding{name, platform, hashes[0]})
			}
		}
	}
	return b
}

func (b ReleaseBindings) CheckNodes(descriptions map[string]host.Description, nodes []inventory.NodeStatus, release string) error {
	failures := map[string]error{}
	for _, node := range collections.Filter(nodes, CanBeStarted) {
		name := cmp.Or(release, node.Release)
		if err := CheckReadsChain(descriptions, name); err != nil {
			return fmt.Errorf("%s needs --to-release: %w", node.Name, err)
		} else if err := b.CheckHost(descriptions[node.Host], name); err != nil {
			failures[node.Host] = err
		}
	}
	return JoinHostFailures(failures)
}

// ReleaseID identifies a binary. A name alone does not, because it can be removed and added again.
type ReleaseID struct {
	Name   string     `json:"name"`
	SHA256 chain.Hash `json:"sha256"`
}

// ReleaseHistory tells a rollback from an upgrade. Its elements are never modified.
type ReleaseHistory []ReleaseID

// EstablishRelease returns the history that ends with release.
func (h ReleaseHistory) EstablishRelease(release ReleaseID) ReleaseHistory {
	if index := slices.Index(h, release); index >= 0 {
		return h[:index+1]
	}
	return append(slices.Clip(h), release)
}

// IsRollback reports whether target is established, and source is not or was established after it.
func (h ReleaseHistory) IsRollback(source, target ReleaseID) bool {
	index := slices.Index(h, target)
	return index >= 0 && !slices.Contains(h[:index], source)
}

// CheckReadsChain fails if some host has admitted or stored a transfer whose block the named release would quarantine.
func CheckReadsChain(descriptions map[string]host.Description, name string) error {
	for _, description := range descriptions {
		if slices.Contains(description.IncompatibleReleases, name) {
			return fmt.Errorf("release %q cannot read this chain, which has admitted a transfer with a receiver's key: choose a later release than 4, or restore a backup that precedes that transfer", name)
		}
	}
	return nil
}

// CheckPeerProtocol fails if a running node could not talk to one that runs target, or target could not
// read the chain of a node. Once most running nodes have the peer protocol of target, the others are isolated anyway.
func CheckPeerProtocol(target host.Release, descriptions map[string]host.Description, nodes []inventory.NodeStatus) error {
	if err := cmp.Or(target.CheckSupported(), CheckReadsChain(descriptions, target.Name)); err != nil {
		return err
	}
	runningNodes := collections.Filter(nodes, func(node inventory.NodeStatus) bool { return node.PID != 0 })
	isEstablished := 2*len(collections.Filter(runningNodes, func(node inventory.NodeStatus) bool {
		running, _ := descriptions[node.Host].FindRelease(node.Release)
		return running.PeerProtocol == target.PeerProtocol
	})) > len(runningNodes)
	for _, node := range nodes {
		running, isKnown := descriptions[node.Host].FindRelease(node.Release)
		if isKnown && !node.DataLost && node.StopCause != inventory.NeverStarted {
			if err := host.CheckDowngrade(node.Name, running, target); err != nil {
				return err
			}
		}
		if !isEstablished && node.PID != 0 && running.PeerProtocol != 0 && target.PeerProtocol != 0 && running.PeerProtocol != target.PeerProtocol {
			return fmt.Errorf("release %q has peer protocol version %d, but %s runs release %q with version %d, and the two cannot run together: run 'snownet down', then 'snownet up --to-release %s'",
				target.Name, target.PeerProtocol, node.Name, running.Name, running.PeerProtocol, target.Name)
		}
	}
	return nil
}
