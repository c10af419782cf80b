package system

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/verify/system/machine"
)

func (a *accessWorld) requireRefusal(operator *computer, expectedText string, arguments ...string) {
	if started := a.startCommand(operator, arguments...); started.wait() || !strings.Contains(started.getErrorText(), expectedText) {
		a.fail("command", "%s has exited with status %d and %q, expected an error with %q", started, started.Wait(), started.getErrorText(), expectedText)
	}
}

func (a *accessWorld) switchTLS(usesTLS bool) {
	a.requireCommand(a.owners[0], "down")
	a.requireCommand(a.owners[0], "up", fmt.Sprint("--api-tls=", usesTLS))
	a.usesTLS = usesTLS
	a.refreshDirectories()
}

func (a *accessWorld) listSpareNames() []string { return slices.Sorted(maps.Keys(a.spareHosts)) }

func (a *accessWorld) countNodesOn(host *computer) int {
	return len(filterSlice(a.listRunningNodes(), func(running *nodeProcess) bool { return running.Machine == host.Machine }))
}

func TestSyncOfAnOutdatedOwnerKeepsTLS(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		a.switchTLS(false)
		a.requireCommand(a.owners[1], "credential", "list")
		a.switchTLS(true)
		a.divergeOffline(a.owners[1])
		a.requireCommand(a.owners[1], "credential", "sync")
		a.checkService(a.owners[1])
	})
}

func TestOnlyAnOwnerWithTheStoppedNetworkSwitchesTLS(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		job := a.addComputer("job")
		for _, name := range []string{"operator.pem", "credential.pem"} {
			encoded, err := os.ReadFile(filepath.Join(a.owners[0].directory, name))
			a.requireSuccess(err)
			a.requireSuccess(os.WriteFile(filepath.Join(ensureDirectory(job.directory), name), encoded, 0o600))
		}
		a.requireRefusal(job, "another network", "up", "--hosts", a.writeHostsFile(job), "--api-tls=false")
		a.checkService(a.owners[0])

		a.switchTLS(false) // The operator's file still has TLS.
		a.requireCommand(a.operator, "down")
		a.requireRefusal(a.operator, "certificate authority", "up", "--api-tls")
	})
}

func TestHostThatMissedChangesFetchesThemBeforeItsNodeServes(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		a.switchTLS(false)
		host, name := a.listHosts(false)[0], a.issueClient(a.owners[0])
		turnOn := a.turnOff(host)
		a.requireRefusal(a.owners[0], host.getAgentAddress(), "credential", "revoke", name)
		a.requireRefusal(a.owners[0], host.getAgentAddress(), "down")
		a.requireRefusal(a.owners[0], "n0 lacks --api-tls=true", "up", "--api-tls", "--min-ready=0.8")
		a.recordRevocation(name)
		a.usesTLS = true
		turnOn()
		for range 20 {
			a.checkRefusals()
		}
		a.refreshDirectories()
		a.checkService(a.owners[0])
	})
}

func TestSpareHostThatKnowsNoOtherIsOfferedARevocation(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		host, name := a.spareHosts[a.listSpareNames()[0]], a.issueClient(a.owners[0])
		turnOn := a.turnOff(host)
		a.requireSuccess(os.RemoveAll(filepath.Join(host.directory, "policy-peers.json")))
		a.requireRefusal(a.owners[0], host.getAgentAddress(), "credential", "revoke", name)
		turnOn()
		a.sleep(policySpreadTimeout)
		if a.readHostCredential(host).AcceptsToken(a.validClients[name]) {
			a.fail("ACS2", "%s still accepts the token of the revoked %s", host.Name, name)
		}
	})
}

func TestRevocationReachesASpareHostThatNoOtherHasRecorded(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		var freeDisks []func()
		for _, host := range a.listHosts(false) {
			freeDisks = append(freeDisks, host.SetDiskFault(filepath.Join(host.directory, "genesis"), machine.DiskFault{Errno: syscall.ENOSPC}))
		}
		spare := a.addHostToSite(a.random, "site0")
		a.sleep(time.Second)
		a.requireRefusal(a.operator, "no host with a node has stored the list of hosts", "up", "--hosts", a.writeHostsFile(a.operator))
		for _, freeDisk := range freeDisks {
			freeDisk()
		}
		a.turnOff(spare)()
		name := a.issueClient(a.owners[0])
		a.requireCommand(a.owners[0], "credential", "revoke", name)
		a.sleep(policySpreadTimeout)
		if version, expected := a.readHostCredential(spare).GetVersion(), a.readHostCredential(a.listHosts(false)[0]).GetVersion(); version != expected {
			a.fail("ACS2", "%s has the policy of version %d, expected %d", spare.Name, version, expected)
		}
	})
}

func TestHostKeepsNoCertificateThatItHasReplaced(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		host, name := a.listHosts(false)[0], a.drawName()
		a.installCredential(host, a.issueCredential(a.owners[0], "host", name))
		a.sleep(policySpreadTimeout)
		if stored, err := credential.Read(filepath.Join(host.directory, "credential-update.pem")); err != nil || stored.GetHolder().Name != name {
			a.fail("ACS2", "the update has %v and error %v, expected the holder %s", stored, err, name)
		}
	})
}

func TestIssuedOperatorAddsNodesOnlyToCurrentHosts(t *testing.T) {
	runAdditionToOutdatedHost(t, true)
}

func TestAgentGivesItsNodesThePolicyThatAnOlderFileHasReplaced(t *testing.T) {
	runAdditionToOutdatedHost(t, false)
}

// runAdditionToOutdatedHost installs an outdated credential on a host whose agent has the current one, and with
// restartsAgent makes the agent lose that.
func runAdditionToOutdatedHost(t *testing.T, restartsAgent bool) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		a.switchTLS(false)
		outdatedPath := a.issueCredential(a.owners[0], "host", a.drawName())
		a.switchTLS(true)
		revokedName := a.listSpareNames()[0]
		a.requireCommand(a.owners[0], "credential", "revoke", revokedName)
		a.recordRevocation(revokedName)
		outdated := a.addHostToSite(a.random, "site0")
		a.sleep(time.Second)
		if a.installCredential(outdated, outdatedPath); restartsAgent {
			a.turnOff(outdated)()
		}
		a.requireCommand(a.operator, "up", "--hosts", a.writeHostsFile(a.operator))
		a.requireCommand(a.operator, "add", "--count=3", "--timeout=60s")
		if counts := []int{a.countNodesOn(a.revokedHosts[revokedName]), a.countNodesOn(outdated)}; !slices.Equal(counts, []int{0, 1}) {
			a.fail("ACS2", "the revoked and the outdated host have %v nodes, expected 0 and 1", counts)
		}
		a.checkRefusals()
	})
}

// restoreOnOneMachine makes a backup for each of manifestEdits, and applies that edit to it. It replaces the network
// by the first backup, and reports whether the API then requires TLS.
func (a *accessWorld) restoreOnOneMachine(manifestEdits ...func(string) string) bool {
	location, isEdited := filepath.Join(a.local.Root, "backup"), map[string]bool{}
	backups := make([]struct{ Height uint64 }, len(manifestEdits))
	for index, editManifest := range manifestEdits {
		if index > 0 {
			a.sleep(policySpreadTimeout)
		}
		a.requireCommand(a.owners[0], "backup", location).decodeOutput(&backups[index])
		paths, err := filepath.Glob(filepath.Join(location, "manifests", "*"))
		a.requireSuccess(err)
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return isEdited[path] }) {
			encoded, err := os.ReadFile(path)
			edited := []byte(editManifest(string(encoded)))
			editedPath := strings.Replace(path, chain.ComputeHash(encoded).String(), chain.ComputeHash(edited).String(), 1)
			a.requireSuccess(errors.Join(err, os.Remove(path), os.WriteFile(editedPath, edited, 0o600)))
			isEdited[editedPath] = true
		}
	}
	a.requireCommand(a.owners[0], "down", "--delete")
	a.requireCommand(a.local, "restore", location, "--nodes=1", fmt.Sprint("--height=", backups[0].Height))
	return slices.ContainsFunc(a.listRunningNodes(), func(running *nodeProcess) bool {
		return a.getBalanceStatus(running, "https", "") == http.StatusUnauthorized
	})
}

func TestRestoreOnOneMachineKeepsTLS(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		if !a.restoreOnOneMachine(strings.Clone) {
			a.fail("ACS4", "no node asks for a token over HTTPS")
		}
	})
}

func removeTLSSetting(manifest string) string {
	return strings.Replace(manifest, `,"api_tls":true`, "", 1)
}

func TestBackupOfRelease4GetsTLSFromALaterBackup(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		if !a.restoreOnOneMachine(removeTLSSetting, strings.Clone, removeTLSSetting) {
			a.fail("ACS4", "no node asks for a token over HTTPS")
		}
	})
}

func TestRestoreOfABackupOfRelease4KeepsTLS(t *testing.T) {
	var violation error
	runAccessWorld(t, 1, func(a *accessWorld) {
		if !a.restoreOnOneMachine(removeTLSSetting) {
			violation = errors.New("no node asks for a token over HTTPS")
		}
	})
	knownissue.ExpectFailure(t, "release-4-backup-lacks-tls", violation)
}

func TestNewCredentialsAfterALostOperatorFileKeepTLS(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		successor := a.addComputer("successor")
		seed, err := os.ReadFile(filepath.Join(a.owners[0].directory, "account-seed"))
		a.requireSuccess(err)
		a.requireSuccess(os.WriteFile(filepath.Join(ensureDirectory(successor.directory), "account-seed"), seed, 0o600))
		a.requireCommand(successor, "init")
		for _, host := range a.listHosts(false) {
			a.installCredential(host, filepath.Join(successor.directory, "credential.pem"))
			host.CutPower()
		}
		a.sleep(policySpreadTimeout)
		a.checkRefusals()
		a.requireCommand(successor, "attach", a.writeHostsFile(successor))
		a.requireCommand(successor, "down")
		a.requireCommand(successor, "up")
		a.checkRefusals()
		a.requireCommand(successor, "transfer", "--from", "1", "--to", "2", "--amount", "1")
	})
}

func TestRevocationThatLosesAMergeStillReplacesTheSecrets(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		names, reconnect := a.listSpareNames(), a.disconnect(a.owners[1])
		a.requireRefusal(a.owners[1], "unfinished", "credential", "revoke", names[1])
		reconnect()
		for index, owner := range a.owners {
			a.requireCommand(owner, "credential", "revoke", names[index])
			a.recordRevocation(names[index])
		}
		a.checkService(a.owners[1]) // The first owner lacks the latest secrets.
	})
}

func TestRotationWithoutANetworkKeepsRevocations(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		name := a.issueClient(a.owners[0])
		a.requireCommand(a.owners[1], "credential", "revoke", name)
		a.recordRevocation(name)
		a.restoreBackup(a.owners[0], true)
		a.checkService(a.owners[0])
	})
}

func TestRemovedHostIsNotReadmittedAfterARotation(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		owner, name := a.owners[0], a.listSpareNames()[0]
		lost := a.spareHosts[name]
		turnOnLost, turnOnLate := a.turnOff(lost), a.turnOff(a.listHosts(false)[0])
		a.requireRefusal(owner, lost.getAgentAddress(), "credential", "rotate")
		a.requireCommand(owner, "host", "remove", lost.getAgentAddress())
		a.recordRevocation(name)
		turnOnLost()
		for range 2 { // The first one lists the host again.
			a.requireCommand(owner, "up", "--hosts", a.writeHostsFile(owner), "--min-ready=0.8")
		}
		turnOnLate()
		a.requireCommand(owner, "up")
		a.attachOthers(owner)
		a.checkService(owner)
	})
}

func TestSyncConfirmsTheNodeOfAHostThatMissedARotation(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		host := a.listHosts(false)[0]
		turnOn := a.turnOff(host)
		a.requireRefusal(a.owners[0], host.getAgentAddress(), "credential", "rotate")
		turnOn()
		a.requireCommand(a.owners[0], "credential", "sync")
	})
}

func TestSharedCredentialIsRevokedOnlyOnceNoNodeUsesIt(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		owner := a.owners[0]
		for _, host := range a.listHosts(false)[:validatorHostCount] {
			encoded, err := os.ReadFile(a.issueCredential(owner, "host", a.drawName()))
			path := filepath.Join(host.Root, "own.pem")
			a.requireSuccess(err)
			a.requireSuccess(os.WriteFile(path, encoded, 0o600))
			host.heldOffCount.Add(1)
			previous := findAgent(host)
			previous.Signal(killSignal)
			previous.Wait()
			host.Start(machine.Command{Arguments: append(slices.Clone(previous.Arguments), "--credential", path)})
			a.sleep(time.Second)
		}
		a.requireRefusal(owner, "restart them first", "credential", "revoke", "hosts")
		a.requireCommand(owner, "restart", "--all")
		a.requireCommand(owner, "credential", "revoke", "hosts")
		a.checkService(owner)
	})
}

func TestFullHostAppliesRevocationsAndRotations(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		owner := a.owners[0]
		names := []string{a.issueClient(owner), a.listSpareNames()[0]}
		defer a.fillDisk(a.listHosts(false)[validatorHostCount-1])()
		for _, name := range names {
			a.requireCommand(owner, "credential", "revoke", name)
			a.recordRevocation(name)
			a.checkRefusals()
		}
		a.requireCommand(owner, "credential", "rotate")
	})
}

func TestOwnerDrainsAndStopsAFullHostThatMissedARotation(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		host := a.listHosts(false)[validatorHostCount-1]
		defer a.fillDisk(host)()
		a.requireSuccess(host.ChangeDisk(func() error { // An agent of release 4 keeps no spare.
			return os.Remove(statefile.GetSparePath(filepath.Join(host.directory, "credential-update.pem")))
		}))
		a.requireRefusal(a.owners[0], host.getAgentAddress(), "credential", "rotate")
		a.requireCommand(a.owners[0], "drain", fmt.Sprint("n", validatorHostCount-1))
		a.requireCommand(a.owners[0], "down")
		a.requireSuccess(a.checkProcesses("no node", func(*nodeProcess) bool { return false }))
	})
}

func TestHostsThatLostARotationDoNotKeepUpFromStartingTheOthers(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		owner := a.owners[0]
		a.requireCommand(owner, "credential", "rotate")
		a.requireCommand(owner, "down")
		for index, host := range a.listHosts(false)[validatorHostCount-1:] {
			turnOn := a.turnOff(host)
			if index == 0 {
				a.requireSuccess(host.ChangeDisk(func() error { return os.RemoveAll(host.directory) }))
				turnOn()
			}
		}
		a.requireCommand(owner, "up", "--min-ready=0.8")
		a.requireRefusal(owner, "These hosts lack the change", "credential", "sync")
	})
}

func TestRevocationNamesANodeStartedByHandBesideARevokedHost(t *testing.T) {
	runAccessWorld(t, 1, func(a *accessWorld) {
		owner, name := a.owners[0], a.issueClient(a.owners[0])
		a.requireCommand(owner, "credential", "revoke", a.listSpareNames()[0])
		manual, contact := a.addComputer("manual"), a.findProcess("n0").config
		a.installCredential(manual, filepath.Join(owner.directory, "credential.pem"))
		configPath := filepath.Join(manual.Root, "config.json")
		a.requireSuccess(statefile.WriteJSON(vfs.OS{}, configPath, nodeconfig.Config{
			Name: "manual", Site: contact.Site, GenesisHash: contact.GenesisHash, BootstrapAddresses: []string{contact.PeerAddress},
			DataDirectory: filepath.Join(manual.Root, "data"), GenesisDirectory: filepath.Join(manual.Root, "genesis"), CredentialFile: filepath.Join(manual.Root, "credential.pem"),
			PeerAddress: fmt.Sprint(manual.GetIP(), ":10000"), APIAddress: fmt.Sprint(manual.GetIP(), ":10001"),
		}))
		manual.Start(machine.Command{Arguments: []string{getBinaryPath(manual, defaultRelease), "node", "--config", configPath}})
		a.sleep(policySpreadTimeout)
		a.requireRefusal(owner, "manual did not confirm", "credential", "revoke", name)
	})
}
