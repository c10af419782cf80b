package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

// maxBootstrapAddresses is the number of serving nodes that a NewMachineAction's node is told of.
const maxBootstrapAddresses = 8

// NewMachineAction runs a node that has nothing but the credential, as on a new machine. The nodes
// of a one-machine network share their genesis files, so nothing else makes one download them. The
// node is told to drain, so it exits without joining the roster.
type NewMachineAction struct{ Release string }

func (a *NewMachineAction) newDecoder(d *fileDecoder, step *Step) decoder {
	return d.decodeStepRelease(step, "new_machine", &a.Release)
}

func (a *NewMachineAction) applyAction(ctx context.Context, r *rehearsal, step Step, _ uint64) (detail string, err error) {
	if r.isOnHosts() {
		return "nothing to do, since each host has downloaded the genesis", nil
	}
	statuses, statusErr := r.network.GetStatus(ctx, plan.Selector{})
	genesis, genesisErr := r.network.GetGenesis()
	binaryPath, pathErr := r.getBinaryPath(a.Release)
	if err := errors.Join(statusErr, genesisErr, pathErr); err != nil {
		return "", err
	}
	var addresses []string
	for _, status := range statuses.Nodes {
		if status.IsServing() && !hasFault(status) && len(addresses) < maxBootstrapAddresses {
			addresses = append(addresses, status.PeerAddress)
		}
	}
	directory, err := os.MkdirTemp(r.outputDirectory, "new-machine-")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	controlPath, genesisDirectory := filepath.Join(directory, "control.json"), filepath.Join(directory, host.GenesisDirectoryName)
	if err := os.WriteFile(controlPath, []byte(`{"drain": true}`), 0o600); err != nil {
		return "", err
	}
	err = r.runProcess(ctx, step, exec.CommandContext(ctx, binaryPath, "node", "--name", fmt.Sprint("new-machine-", step.Index+1), "--site", statuses.Nodes[0].Site,
		"--data-directory", filepath.Join(directory, "data"), "--genesis-directory", genesisDirectory, "--genesis-hash", genesis.Hash.String(),
		"--credential-file", filepath.Join(r.network.GetDirectory(), spec.CredentialFileName), "--control-file", controlPath,
		"--peer-address", "127.0.0.1:0", "--api-address", "127.0.0.1:0", "--bootstrap-addresses", strings.Join(addresses, ",")))
	for _, name := range []string{chain.GenesisFileName, chain.AccountsFileName} {
		expected, expectedErr := host.HashFile(filepath.Join(r.network.GetDirectory(), host.GenesisDirectoryName, name))
		if actual, actualErr := host.HashFile(filepath.Join(genesisDirectory, name)); errors.Join(expectedErr, actualErr) != nil || actual != expected {
			return "", errors.Join(fmt.Errorf("the node did not download the network's %s", name), err)
		}
	}
	return "the node downloaded the genesis, and exited with status 0", err
}
