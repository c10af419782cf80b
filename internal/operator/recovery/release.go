package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/process"
)

const (
	// TipCommandName is the hidden subcommand of 'snownet recover' with which a release runs ServeTip.
	TipCommandName = "compute-tip"

	releaseRequestVersion = 2
)

// releaseRequest names a node and a release. It is also the input of ServeTip, so it passes between releases.
type releaseRequest struct {
	Version int        `json:"version"`
	Name    string     `json:"name"`
	Release string     `json:"release"`
	Tip     TipRequest `json:"tip,omitzero"`
}

var (
	// The agent's own binary may be the faulty release, so it executes no block.
	tipTask = host.Task[releaseRequest, Tip]{Name: "recovery-tip", Run: func(ctx context.Context, local *host.Local, request releaseRequest) (tip Tip, err error) {
		err = local.RunWhileStopped(ctx, request.Name, func(host.StoppedDisk) error {
			return local.CallRelease(ctx, request.Release, []string{"recover", TipCommandName}, request, &tip)
		})
		return tip, err
	}}
	setReleaseTask = host.Task[releaseRequest, struct{}]{Name: "recovery-set-release", Run: func(ctx context.Context, local *host.Local, request releaseRequest) (struct{}, error) {
		return struct{}{}, local.SetRelease(ctx, request.Name, request.Release)
	}}
)

// ServeTip reads one request, and writes the result of Disk.ComputeTip for a node under
// rootDirectory. The calling process keeps that node stopped.
func ServeTip(environment process.Environment, ruleTable ledger.RuleTable, rootDirectory string, input io.Reader, output io.Writer) error {
	var request releaseRequest
	if err := json.NewDecoder(input).Decode(&request); err != nil {
		return fmt.Errorf("decode the request: %w", err)
	}
	if request.Version != releaseRequestVersion {
		return fmt.Errorf("the request has format version %d, expected %d", request.Version, releaseRequestVersion)
	}
	local := host.NewLocal(host.Options{RootDirectory: rootDirectory, Environment: environment})
	stopped, err := local.InspectStoppedDisk(request.Name)
	if err != nil {
		return err
	}
	return useNodeDisk(stoppedNode{local, stopped, request.Name}, func(disk *Disk) error {
		disk.ruleTable = ruleTable
		return local.UseAccounts(context.Background(), disk.genesis, func(accounts chain.Accounts) error {
			tip, err := disk.ComputeTip(accounts, request.Tip)
			if err != nil {
				return err
			}
			return json.NewEncoder(output).Encode(tip)
		})
	})
}

// chooseRelease returns the named release. Without a name, it returns the only one that the nodes
// can be running: if they run several, the survivors may all be on a faulty one.
func chooseRelease(name string, releases []observe.ReleaseSummary, hasUnknownNodes bool) (host.Release, error) {
	candidates := slices.DeleteFunc(slices.Clone(releases), func(release observe.ReleaseSummary) bool {
		return name != "" && release.Name != name || name == "" && release.NodeCount == 0 && !hasUnknownNodes
	})
	if len(candidates) == 0 {
		return host.Release{}, fmt.Errorf("no host that answers has release %q: see 'snownet release list'", name)
	}
	if len(candidates) > 1 {
		var names []string
		for _, release := range candidates {
			names = append(names, release.Name)
		}
		return host.Release{}, fmt.Errorf("the nodes may run several releases (%s): pass --release with a correct one, which will verify the undecided blocks", inventory.FormatNames(names))
	}
	chosen := candidates[0]
	if len(chosen.DifferingHosts) > 0 {
		return host.Release{}, fmt.Errorf("host %s has another binary as release %q: see 'snownet release list'", inventory.FormatNames(chosen.DifferingHosts), chosen.Name)
	}
	return chosen.Release, cmp.Or(chosen.CheckSupported(), chosen.Incompatibility)
}

// listNodesToMove returns the nodes that must run trusted. A release with another peer protocol could not
// read the blocks that trusted builds. In a new epoch that is every node: its roster begins so small that a
// minority of the old one, on a faulty release, can be its quorum.
func listNodesToMove(nodes []inventory.NodeStatus, releases []observe.ReleaseSummary, trusted host.Release, startsEpoch bool) []inventory.NodeStatus {
	return slices.DeleteFunc(slices.Clone(nodes), func(node inventory.NodeStatus) bool {
		index := slices.IndexFunc(releases, func(release observe.ReleaseSummary) bool { return release.Name == node.Release })
		return index < 0 || node.Release == trusted.Name || !startsEpoch && releases[index].PeerProtocol == trusted.PeerProtocol
	})
}
