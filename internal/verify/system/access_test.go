package system

import (
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/httpclient"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/transport/virtual"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/verify/system/machine"
)

const (
	// Each of the first validatorHostCount hosts has one node. The spare ones have credentials of their own.
	validatorHostCount, spareHostCount = 5, 3
	accessStepCount                    = 8
	// policySpreadTimeout lets an agent start again, and ask several hosts for their policy.
	policySpreadTimeout = 30 * time.Second
)

// accessWorld is a network with two owners' directories and an issued operator's, and what their commands have promised.
type accessWorld struct {
	*world
	owners     []*computer
	operator   *computer
	httpClient *http.Client
	usesTLS    bool
	// validClients and revokedClients map a name to its token.
	validClients, revokedClients map[string]string
	// spareHosts maps the name of a valid credential to its host, and revokedHosts that of a revoked one.
	spareHosts, revokedHosts map[string]*computer
	nameCount                int
}

// runAccessWorld creates a network that requires TLS, and calls run.
func runAccessWorld(t *testing.T, seed uint64, run func(*accessWorld)) {
	t.Parallel()
	require.Nil(t, runEmptyWorld(t, seed, func(w *world) {
		w.workers.Go(func() {
			for w.sleep(time.Second) {
				w.tickCount.Add(1)
			}
		})
		w.operators = []*computer{w.addComputer("owner0"), w.addComputer("owner1")}
		w.retentionBytes, w.logSegmentBytes = 1<<20, 64<<10
		self := w.clientMachine.Start(machine.Command{Arguments: []string{getBinaryPath(w.clientMachine, defaultRelease), clientProgram}})
		a := &accessWorld{
			world: w, owners: w.operators, operator: w.addComputer("issued"), usesTLS: true,
			validClients: map[string]string{}, revokedClients: map[string]string{}, spareHosts: map[string]*computer{}, revokedHosts: map[string]*computer{},
			// A revoked holder has no reason to verify the node.
			httpClient: httpclient.NewWithDialer(&http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}, self.GetEnvironment().Transport),
		}
		a.httpClient.Timeout = 5 * time.Second
		if a.createTLSNetwork(); w.ctx.Err() == nil {
			run(a)
		}
	}))
}

func (a *accessWorld) createTLSNetwork() {
	owner := a.owners[0]
	a.requireCommand(owner, "init")
	for range validatorHostCount {
		a.addHostToSite(a.random, "site0")
	}
	a.sleep(time.Second)
	a.requireCommand(owner, "up", "--hosts", a.writeHostsFile(owner), "--nodes", fmt.Sprint(validatorHostCount), "--accounts", "10", "--depth", "8", "--snapshot-interval", "32", "--api-tls")
	for range spareHostCount {
		name, host := a.drawName(), a.addHostToSite(a.random, "site0")
		a.installCredential(host, a.issueCredential(owner, "host", name))
		a.spareHosts[name] = host
	}
	a.sleep(time.Second)
	a.requireCommand(owner, "up", "--hosts", a.writeHostsFile(owner))
	a.issueClient(owner)
	a.attachOthers(owner)
}

func (a *accessWorld) drawName() string {
	a.nameCount++
	return fmt.Sprint("holder", a.nameCount)
}

// issueCredential returns the path of the new credential.
func (a *accessWorld) issueCredential(owner *computer, role, name string) string {
	path := filepath.Join(owner.Root, name)
	a.requireCommand(owner, "credential", "issue", "--role", role, "--name", name, "--output", path)
	return path
}

func (a *accessWorld) issueClient(owner *computer) (name string) {
	name = a.drawName()
	token, err := os.ReadFile(filepath.Join(a.issueCredential(owner, "client", name), "token"))
	a.requireSuccess(err)
	a.validClients[name] = strings.TrimSpace(string(token))
	return name
}

func (a *accessWorld) installCredential(host *computer, path string) {
	encoded, err := os.ReadFile(path)
	a.requireSuccess(err)
	a.requireSuccess(host.ChangeDisk(func() error { return statefile.Write(vfs.OS{}, filepath.Join(host.Root, "credential.pem"), encoded) }))
}

func (a *accessWorld) readHostCredential(host *computer) (own *credential.Credential) {
	var err error
	host.ReadDisk(func() {
		own, err = credential.NewSource(filepath.Join(host.Root, "credential.pem"), filepath.Join(host.directory, "credential-update.pem")).Read()
	})
	require.NoError(a.t, err)
	return own
}

// attachOthers gives the other directories new files from owner, as the manual requires after a rotation or a restore.
func (a *accessWorld) attachOthers(owner *computer) {
	for other, path := range map[*computer]string{
		a.findOtherOwner(owner): filepath.Join(owner.directory, "operator.json"), a.operator: a.issueCredential(owner, "operator", a.drawName()),
	} {
		a.requireCommand(other, "attach", path)
	}
}

func (a *accessWorld) findOtherOwner(owner *computer) *computer {
	return a.owners[1-slices.Index(a.owners, owner)]
}

// turnOff keeps host without power until turnOn.
func (a *accessWorld) turnOff(host *computer) (turnOn func()) {
	host.heldOffCount.Add(1)
	host.CutPower()
	return func() {
		host.heldOffCount.Add(-1)
		a.waitForAgents([]*computer{host})
		a.sleep(time.Second)
	}
}

func (a *accessWorld) disconnect(operator *computer) (reconnect func()) {
	var addresses []netip.Addr
	for _, host := range a.listHosts(false) {
		addresses = append(addresses, host.GetIP())
	}
	return a.links.addFault(linkFault{sources: []netip.Addr{operator.GetIP()}, destinations: addresses, link: virtual.Link{IsCut: true}})
}

func (a *accessWorld) fillDisk(host *computer) (freeDisk func()) {
	a.changeEpisode(func(e *episodeState) { e.hasDiskFault = true })
	return host.SetDiskFault(host.directory, machine.DiskFault{Errno: syscall.ENOSPC, BlockBytes: 4096})
}

// runDisturbed runs a command beside a drawn fault. If it succeeds, it calls recordEffect and checks the result before the
// fault ends. Otherwise it does so after a repetition without a fault, which must succeed.
func (a *accessWorld) runDisturbed(operator *computer, recordEffect func(), arguments ...string) {
	endFault, host := func() {}, drawElement(a.random, a.listHosts(false)...)
	kind := a.random.IntN(6)
	switch kind {
	case 0:
		endFault = a.turnOff(host)
	case 1:
		endFault = a.fillDisk(host)
	case 2:
		endFault = a.disconnect(operator)
	}
	started := a.startCommand(operator, append(slices.Clip(arguments), "--timeout=40s")...)
	switch kind {
	case 3:
		started.CrashAfter(a.random.IntN(60), false, isStateChange)
	case 4:
		time.AfterFunc(drawDuration(a.random, 4*time.Second), func() { started.Signal(killSignal) })
	}
	hasSucceeded := started.wait()
	if hasSucceeded {
		recordEffect()
		a.checkRefusals()
	}
	endFault()
	if !hasSucceeded {
		a.sleep(policySpreadTimeout)
		a.requireCommand(operator, arguments...)
		recordEffect()
		a.checkRefusals()
	}
}

// getBalanceStatus returns the HTTP status of a read from target, or 0.
func (a *accessWorld) getBalanceStatus(target *nodeProcess, scheme, token string) int {
	request, err := http.NewRequest(http.MethodGet, scheme+"://"+target.config.APIAddress+"/v1/accounts/1", nil)
	require.NoError(a.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := a.httpClient.Do(request)
	if err != nil {
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}

// checkRefusals fails if a node serves a revoked holder, or a network with TLS serves without it.
func (a *accessWorld) checkRefusals() {
	tokens := maps.Clone(a.revokedClients)
	for name, host := range a.revokedHosts {
		tokens[name] = a.readHostCredential(host).GetToken()
	}
	for _, running := range a.listRunningNodes() {
		if a.usesTLS && a.getBalanceStatus(running, "http", "") == http.StatusOK {
			a.fail("ACS4", "%s answers in plain HTTP", running.config.Name)
		}
		for _, name := range slices.Sorted(maps.Keys(tokens)) {
			if a.getBalanceStatus(running, "https", tokens[name]) == http.StatusOK {
				a.fail("ACS2", "%s accepts the token of the revoked %s", running.config.Name, name)
			}
		}
	}
}

// checkService fails unless the chain advances for every directory, with the expected scheme, and owner controls every valid host.
func (a *accessWorld) checkService(owner *computer) {
	a.sleep(policySpreadTimeout)
	a.checkRefusals()
	scheme := map[bool]string{false: "http", true: "https"}[a.usesTLS]
	for _, running := range a.listRunningNodes() {
		for name, token := range a.validClients {
			if status := a.getBalanceStatus(running, scheme, token); status != http.StatusOK {
				a.fail("ACS3", "%s answers %s over %s with status %d", running.config.Name, name, scheme, status)
			}
		}
	}
	for _, directory := range append(slices.Clone(a.owners), a.operator) {
		a.requireCommand(directory, "transfer", "--from", "1", "--to", "2", "--amount", "1")
	}
	var report struct {
		Hosts []struct{ Address, Error string }
	}
	a.requireCommand(owner, "host", "list").decodeOutput(&report)
	for _, host := range a.listHosts(false) {
		isControlled := slices.Contains(report.Hosts, struct{ Address, Error string }{Address: host.getAgentAddress()})
		if !isControlled && !slices.Contains(slices.Collect(maps.Values(a.revokedHosts)), host) && host.isListed.Load() {
			a.fail("ACS3", "%s does not control %s: %+v", owner.Name, host.Name, report)
		}
	}
}

func (a *accessWorld) recordRevocation(name string) {
	if token, isClient := a.validClients[name]; isClient {
		a.revokedClients[name] = token
	} else if host := a.spareHosts[name]; host != nil {
		a.revokedHosts[name] = host
	}
	delete(a.validClients, name)
	delete(a.spareHosts, name)
}

// drawHolders returns two names that can be revoked.
func (a *accessWorld) drawHolders(owner *computer) []string {
	for len(a.validClients) < 2 {
		a.issueClient(owner)
	}
	return shuffleSlice(a.random, slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a.validClients)), maps.Keys(a.spareHosts)))))[:2]
}

// revokeConcurrently repeats each command that fails, as its error advises.
func (a *accessWorld) revokeConcurrently(names []string) {
	first := a.startCommand(a.owners[0], "credential", "revoke", names[0])
	a.sleep(drawDuration(a.random, drawElement(a.random, time.Millisecond, 3*time.Second)))
	second := a.startCommand(a.owners[1], "credential", "revoke", names[1])
	for index, hasSucceeded := range []bool{first.wait(), second.wait()} {
		if !hasSucceeded {
			a.requireCommand(a.owners[index], "credential", "revoke", names[index])
		}
		a.recordRevocation(names[index])
	}
}

// divergeOffline leaves owner with versions of the policy that no host has.
func (a *accessWorld) divergeOffline(owner *computer) {
	defer a.disconnect(owner)()
	for range 1 + a.random.IntN(3) {
		a.issueCredential(owner, "viewer", a.drawName())
	}
}

// removeRevokedHosts precedes a 'down', which accounts for every listed host.
func (a *accessWorld) removeRevokedHosts(owner *computer) {
	for _, host := range a.revokedHosts {
		if host.isListed.Swap(false) {
			a.requireCommand(owner, "host", "remove", host.getAgentAddress())
		}
	}
	a.refreshDirectories()
}

// refreshDirectories makes each directory record the present hosts and URLs. It changes no credential.
func (a *accessWorld) refreshDirectories() {
	for _, directory := range append(slices.Clone(a.owners), a.operator) {
		a.requireCommand(directory, "host", "list")
	}
}

func (a *accessWorld) restoreBackup(owner *computer, rotates bool) {
	location := filepath.Join(owner.Root, a.drawName())
	a.removeRevokedHosts(owner)
	a.requireCommand(owner, "backup", location)
	a.requireCommand(owner, "down", "--delete")
	if rotates {
		a.requireCommand(owner, "credential", "rotate")
	}
	a.requireCommand(owner, "restore", location, "--hosts", a.writeHostsFile(owner), "--nodes", fmt.Sprint(validatorHostCount))
	a.attachOthers(owner)
}

func (a *accessWorld) runAccessStep() {
	owner := drawElement(a.random, a.owners...)
	if a.random.IntN(3) == 0 {
		a.divergeOffline(a.findOtherOwner(owner))
	}
	switch a.random.IntN(9) {
	case 0, 1:
		name := a.drawHolders(owner)[0]
		a.runDisturbed(owner, func() { a.recordRevocation(name) }, "credential", "revoke", name)
	case 2:
		a.revokeConcurrently(a.drawHolders(owner))
	case 3:
		if a.random.IntN(2) == 0 {
			a.runDisturbed(owner, func() {}, "credential", "rotate")
		} else {
			turnOn := a.turnOff(drawElement(a.random, a.listHosts(false)...))
			a.startCommand(owner, "credential", "rotate").wait() // It fails unless that host is revoked.
			turnOn()
			a.runDisturbed(owner, func() {}, drawElement(a.random, []string{"credential", "sync"}, []string{"up"})...)
		}
		a.attachOthers(owner)
	case 4:
		a.runDisturbed(owner, func() {}, "credential", "sync")
	case 5:
		a.runDisturbed(drawElement(a.random, owner, a.operator), func() {}, "up")
	case 6:
		usesTLS := !a.usesTLS
		a.isSwitchingTLS.Store(true)
		defer a.isSwitchingTLS.Store(false)
		a.removeRevokedHosts(owner)
		a.requireCommand(drawElement(a.random, owner, a.operator), "down")
		a.runDisturbed(owner, func() { a.usesTLS = usesTLS }, "up", fmt.Sprint("--api-tls=", usesTLS))
		a.refreshDirectories()
	case 7:
		if started := a.startCommand(drawElement(a.random, owner, a.operator), "up", fmt.Sprint("--api-tls=", !a.usesTLS)); started.wait() {
			a.fail("ACS4", "%s has succeeded on a running network", started)
		}
	case 8:
		a.restoreBackup(owner, a.random.IntN(2) == 0)
	}
	a.checkService(owner)
}

func TestAccessSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runAccessWorld(t, seed, func(a *accessWorld) {
				for step := 0; step < accessStepCount && a.ctx.Err() == nil; step++ {
					a.runAccessStep()
				}
			})
		})
	}
}
