package host

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
)

// These files are in the genesis directory. Other hosts have copies, so one that cannot be read counts as empty.
const (
	registryFileName     = "registry.json"
	claimedNamesFileName = "claimed-names.json"
)

// policyPeersFileName is in the root directory of a host without a network, and has the addresses of the last registry that it got.
const policyPeersFileName = "policy-peers.json"

var errNoNetwork = errors.New("the host holds no network")

// ReadRegistryTask returns the host's copy of the registry.
var ReadRegistryTask = Task[struct{}, inventory.SignedRegistry]{Name: "read-registry", Run: func(_ context.Context, local *Local, _ struct{}) (inventory.SignedRegistry, error) {
	return local.readRegistry(), nil
}}

// MergeRegistryTask merges its request into the host's copy. A host without a network keeps only the
// addresses, from which it fetches the revocations of an owner who does not know it.
var MergeRegistryTask = Task[inventory.SignedRegistry, struct{}]{Name: "merge-registry", Run: func(ctx context.Context, local *Local, registry inventory.SignedRegistry) (struct{}, error) {
	if err := local.runIfInstalled(ctx, func() error { return local.mergeRegistry(registry) }); !errors.Is(err, errNoNetwork) {
		return struct{}{}, err
	}
	if addresses := local.listOtherAddresses(registry); !slices.Equal(addresses, local.ListOtherHosts()) {
		return struct{}{}, statefile.WriteJSON(local.Environment.Files, local.getPath(policyPeersFileName), addresses)
	}
	return struct{}{}, nil
}}

// NameClaim is the argument of ClaimNamesTask.
type NameClaim struct {
	// The claim is for Count consecutive indexes of names, from MinIndex on or later.
	MinIndex uint64 `json:"min_index"`
	Count    uint64 `json:"count"`
	// Registry is merged first, so that no node exists on a host that only its own directory knows.
	Registry inventory.SignedRegistry `json:"registry"`
}

// ClaimNamesTask returns the first index of the lowest range that fits the claim. The host grants no index twice.
var ClaimNamesTask = Task[NameClaim, uint64]{Name: "claim-names", Run: func(ctx context.Context, local *Local, claim NameClaim) (firstIndex uint64, err error) {
	err = local.runIfInstalled(ctx, func() error {
		if err := local.mergeRegistry(claim.Registry); err != nil {
			return err
		}
		path := local.getPath(GenesisDirectoryName, claimedNamesFileName)
		claimed, _ := statefile.ReadJSON[inventory.NameSet](path)
		for _, free := range interval.Subtract(inventory.NameSet{{First: claim.MinIndex, Last: interval.All.Last}}, claimed) {
			if firstIndex = free.First; free.Last-free.First >= claim.Count-1 {
				return statefile.WriteJSON(local.Environment.Files, path, interval.Merge(claimed, inventory.NameSet{{First: firstIndex, Last: firstIndex + claim.Count - 1}}))
			}
		}
		return fmt.Errorf("%d names from index %d on cannot be claimed", claim.Count, claim.MinIndex)
	})
	return firstIndex, err
}}

// ComputeRegistryDigest returns the NodeStatus.RegistryDigest of the result of inventory.SignedRegistry.Encode.
func ComputeRegistryDigest(encoded []byte) string { return chain.ComputeHash(encoded).String()[:16] }

func (l *Local) readRegistry() inventory.SignedRegistry {
	registry, err := statefile.ReadJSON[inventory.SignedRegistry](l.getPath(GenesisDirectoryName, registryFileName))
	if err != nil {
		return inventory.SignedRegistry{}
	}
	return registry
}

func (l *Local) readEncodedRegistry() []byte {
	encoded, err := os.ReadFile(l.getPath(GenesisDirectoryName, registryFileName))
	if err != nil {
		return inventory.SignedRegistry{}.Encode()
	}
	return encoded
}

// mergeRegistry must be called under the host's lock.
func (l *Local) mergeRegistry(other inventory.SignedRegistry) error {
	if encoded := l.readRegistry().Merge(other).Encode(); !bytes.Equal(encoded, l.readEncodedRegistry()) {
		return statefile.Write(l.Environment.Files, l.getPath(GenesisDirectoryName, registryFileName), encoded)
	}
	return nil
}

func (l *Local) deleteRegistry() error {
	return errors.Join(statefile.RemoveTree(l.Environment.Files, l.getPath(GenesisDirectoryName, registryFileName)),
		statefile.RemoveTree(l.Environment.Files, l.getPath(policyPeersFileName)),
		statefile.RemoveTree(l.Environment.Files, l.getPath(GenesisDirectoryName, claimedNamesFileName)))
}

// runIfInstalled is runHostLocked, but fails with errNoNetwork, and creates no lock file, unless the host holds a network.
func (l *Local) runIfInstalled(ctx context.Context, run func() error) error {
	checkInstalled := func() error {
		if genesisHash, err := l.GetGenesisHash(); err != nil || genesisHash.IsZero() {
			return cmp.Or(err, errNoNetwork)
		}
		return nil
	}
	if err := checkInstalled(); err != nil {
		return err
	}
	return l.runHostLocked(ctx, func() error {
		if err := checkInstalled(); err != nil {
			return err
		}
		return run()
	})
}
