package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
)

// releaseBinding is the binary for which a release name stands on one platform.
type releaseBinding struct {
	Name     string     `json:"name"`
	Platform string     `json:"platform"`
	SHA256   chain.Hash `json:"sha256"`
}

// releaseBindings has the names that nodes use. It is replaced, never modified.
type releaseBindings []releaseBinding

// checkHost fails if description has another binary under name than the bound one.
func (b releaseBindings) checkHost(description host.Description, name string) error {
	release, _ := description.FindRelease(name)
	for _, bound := range b {
		if bound.Name == release.Name && bound.Platform == cmp.Or(release.Platform, bound.Platform) && bound.SHA256 != release.SHA256 {
			return fmt.Errorf("release %q has SHA-256 %.16s here, but is %.16s in this network: restore that binary, or add this one under another name and pass that as --to-release",
				name, release.SHA256, bound.SHA256)
		}
	}
	return nil
}

// update returns b with each name that nodes use, if the hosts agree on its binary. It drops the
// other names, unless the release of some node is unknown.
func (b releaseBindings) update(descriptions map[string]host.Description, nodes []NodeStatus) releaseBindings {
	managed := filterSlice(nodes, func(node NodeStatus) bool { return node.IsPresent() && !node.Unmanaged })
	isUsed := buildSet(mapSlice(managed, func(node NodeStatus) string { return node.Release }))
	b = filterSlice(b, func(bound releaseBinding) bool { return isUsed[bound.Name] || isUsed[""] })
	for _, name := range slices.Sorted(maps.Keys(isUsed)) {
		hashesByPlatform := map[string][]chain.Hash{}
		for _, description := range descriptions {
			if release, isFound := description.FindRelease(name); isFound && !description.LoadOnly && !description.GenesisHash.IsZero() {
				hashesByPlatform[release.Platform] = appendAllUnique(hashesByPlatform[release.Platform], []chain.Hash{release.SHA256})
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

// bindReleases applies releaseBindings.update to network.json, and returns the result.
func (n *Network) bindReleases(ctx context.Context, descriptions map[string]host.Description, nodes []NodeStatus) (releaseBindings, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	updated := current.Releases.update(descriptions, nodes)
	if slices.Equal(updated, current.Releases) {
		return updated, nil
	}
	return updated, n.updateState(ctx, func(latest *state) error {
		latest.Releases = latest.Releases.update(descriptions, nodes)
		return nil
	})
}

// bindAndCheckReleases is bindReleases for all nodes of the network, and checkReleaseBindings for the stopped ones.
func (n *Network) bindAndCheckReleases(ctx context.Context, nodes []NodeStatus, release string) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	descriptions := n.describeHostsOfNodes(ctx, current, nodes)
	bindings, err := n.bindReleases(ctx, descriptions, nodes)
	if err != nil {
		return err
	}
	return bindings.checkNodes(descriptions, filterSlice(nodes, func(node NodeStatus) bool { return node.PID == 0 }), release)
}

// checkReleaseBindings fails if one of nodes would start another binary than its release is bound to.
// release, if set, replaces each node's own.
func (n *Network) checkReleaseBindings(ctx context.Context, nodes []NodeStatus, release string) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	return current.Releases.checkNodes(n.describeHostsOfNodes(ctx, current, nodes), nodes, release)
}

func (b releaseBindings) checkNodes(descriptions map[string]host.Description, nodes []NodeStatus, release string) error {
	failures := map[string]error{}
	for _, node := range filterSlice(nodes, canBeStarted) {
		if err := b.checkHost(descriptions[node.Host], cmp.Or(release, node.Release)); err != nil {
			failures[node.Host] = err
		}
	}
	return joinHostFailures(failures)
}

// describeHostsOfNodes omits the hosts that do not answer, on which no node starts.
func (n *Network) describeHostsOfNodes(ctx context.Context, current *state, nodes []NodeStatus) map[string]host.Description {
	group, _ := n.groupByHost(current, mapSlice(filterSlice(nodes, canBeStarted), func(node NodeStatus) Node { return node.Node }))
	descriptions, _ := describeHosts(ctx, group)
	return descriptions
}

func canBeStarted(node NodeStatus) bool { return node.IsPresent() && !isUncontrolled(node) }
