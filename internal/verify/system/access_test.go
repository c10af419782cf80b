package system

import (
	"crypto/tls"
	"errors"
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

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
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
	// validOperators and revokedOperators map a name to a credential for the agents and the API.
	validOperators, revokedOperators map[string]*credential.Credential
	// earlierCredentials has each host's credential from before the previous step.
	earlierCredentials map[*computer]*credential.Credential
	dialer             httpclient.Dialer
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
			validOperators: map[string]*credential.Credential{}, revokedOperators: map[string]*credential.Credential{}, dialer: self.GetEnvironment().Transport,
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

// issueOperator issues an operator's or a viewer's credential that no directory uses.
func (a *accessWorld) issueOperator(owner *computer) {
	name := a.drawName()
	file, err := statefile.ReadJSON[struct{ Credential string }](a.issueCredential(owner, drawElement(a.random, "operator", "viewer"), name))
	a.requireSuccess(err)
	issued, err := credential.Parse([]byte(file.Credential))
	if a.requireSuccess(err); err == nil {
		a.validOperators[name] = issued
	}
	if !slices.ContainsFunc(a.listValidHosts(), func(host *computer) bool { return a.canCallAgent(a.validOperators[name], host) }) {
		a.fail("ACS3", "no agent serves the new %s", name)
	}
}

// prepareRotationRecord returns the function which records that a rotation has ended the present credentials of owner's directory and of all operators.
func (a *accessWorld) prepareRotationRecord(owner *computer) (recordRotation func()) {
	earlierOwner, ownerErr := credential.Read(filepath.Join(owner.directory, "operator.pem"))
	earlierHost, hostErr := credential.Read(filepath.Join(owner.directory, "credential.pem"))
	a.requireSuccess(errors.Join(ownerErr, hostErr))
	return func() {
		if a.ctx.Err() == nil {
			a.revokedOperators["earlier owner "+a.drawName()], a.revokedClients["earlier host "+a.drawName()] = earlierOwner, earlierHost.GetToken()
		}
		maps.Copy(a.revokedOperators, a.validOperators)
		clear(a.validOperators)
	}
}

func (a *accessWorld) listValidHosts() []*computer {
	return filterSlice(a.listHosts(false), func(host *computer) bool {
		return host.isListed.Load() && !slices.Contains(slices.Collect(maps.Values(a.revokedHosts)), host)
	})
}

// canCallAgent reports whether the agent of host serves holder, who does not verify it.
func (a *accessWorld) canCallAgent(holder *credential.Credential, host *computer) bool {
	if holder == nil || findAgent(host) == nil {
		return false
	}
	config := holder.ClientTLSConfig()
	config.InsecureSkipVerify, config.VerifyConnection = true, nil
	transport := agent.NewTransport(a.dialer, func(string) *tls.Config { return config }, a.httpClient.Timeout)
	transport.DisableKeepAlives = true
	_, err := agent.NewClient(&http.Client{Transport: transport}, host.getAgentAddress(), chain.Hash{}).Describe(a.ctx)
	return err == nil
}

// rollBackCredential boots host with the policy from before the previous step. After a change of the authority the manual
// requires a new file instead.
func (a *accessWorld) rollBackCredential(host *computer) {
	if earlier := a.earlierCredentials[host]; earlier != nil && earlier.HasSameAuthority(a.readHostCredential(host)) {
		defer a.turnOff(host)()
		a.requireSuccess(host.ChangeDisk(func() error { return earlier.Write(vfs.OS{}, filepath.Join(host.directory, "credential-update.pem")) }))
	}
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
// fault ends. Otherwise it does so after a repetition without a fault, which must succeed. A change of the credentials
// must name a valid host that is off, and fail.
func (a *accessWorld) runDisturbed(operator *computer, recordEffect func(), arguments ...string) {
	endFault, host := func() {}, drawElement(a.random, a.listHosts(false)...)
	kind := a.random.IntN(7)
	switch kind {
	case 0:
		endFault = a.turnOff(host)
	case 1:
		endFault = a.fillDisk(host)
	case 2:
		endFault = a.disconnect(operator)
	case 5:
		if operator != a.operator { // Only an owner's command sends a policy.
			a.rollBackCredential(host)
		}
	}
	started := a.startCommand(operator, append(slices.Clip(arguments), "--timeout=40s")...)
	switch kind {
	case 3:
		started.CrashAfter(a.random.IntN(60), false, isStateChange)
	case 4:
		time.AfterFunc(drawDuration(a.random, 4*time.Second), func() { started.Signal(killSignal) })
	}
	hasSucceeded := started.wait()
	if kind == 0 && arguments[0] == "credential" && slices.Contains(a.listValidHosts(), host) && (hasSucceeded || !strings.Contains(started.getErrorText(), host.getAgentAddress())) {
		a.fail("ACS2", "%s has exited with status %d and %q while %s was off", started, started.Wait(), started.getErrorText(), host.Name)
	}
	if hasSucceeded {
		recordEffect()
		if a.checkRefusals(); kind != 2 {
			a.requireCommand(operator, "transfer", "--from", "1", "--to", "2", "--amount", "1")
		}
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

// checkRefusals fails if a node or an agent serves a revoked holder, or a network with TLS serves without it.
func (a *accessWorld) checkRefusals() {
	tokens := maps.Clone(a.revokedClients)
	for name, host := range a.revokedHosts {
		tokens[name] = a.readHostCredential(host).GetToken()
	}
	for _, name := range slices.Sorted(maps.Keys(a.revokedOperators)) {
		tokens[name] = a.revokedOperators[name].GetToken()
		for _, host := range a.listValidHosts() {
			if a.canCallAgent(a.revokedOperators[name], host) {
				a.fail("ACS2", "the agent of %s serves the revoked %s", host.Name, name)
			}
		}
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
	for _, host := range a.listValidHosts() {
		if !slices.Contains(report.Hosts, struct{ Address, Error string }{Address: host.getAgentAddress()}) {
			a.fail("ACS3", "%s does not control %s: %+v", owner.Name, host.Name, report)
		}
	}
}

func (a *accessWorld) recordRevocation(name string) {
	if token, isClient := a.validClients[name]; isClient {
		a.revokedClients[name] = token
	} else if host := a.spareHosts[name]; host != nil {
		a.revokedHosts[name] = host
	} else if issued := a.validOperators[name]; issued != nil {
		a.revokedOperators[name] = issued
	}
	delete(a.validOperators, name)
	delete(a.validClients, name)
	delete(a.spareHosts, name)
}

// drawHolders returns two names that can be revoked.
func (a *accessWorld) drawHolders(owner *computer) []string {
	for len(a.validClients) < 2 {
		a.issueClient(owner)
	}
	for len(a.validOperators) < 2 && a.ctx.Err() == nil {
		a.issueOperator(owner)
	}
	return shuffleSlice(a.random, slices.Concat(slices.Sorted(maps.Keys(a.validClients)), a.listSpareNames(), slices.Sorted(maps.Keys(a.validOperators))))[:2]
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
	recordEffect := func() {}
	if rotates {
		recordEffect = a.prepareRotationRecord(owner)
		a.requireCommand(owner, "credential", "rotate")
	}
	a.runDisturbed(owner, recordEffect, "restore", location, "--hosts", a.writeHostsFile(owner), "--nodes", fmt.Sprint(validatorHostCount))
	// A spare host may have got the node of a failed one. No revocation reaches a node on the revoked host itself.
	maps.DeleteFunc(a.spareHosts, func(_ string, host *computer) bool { return a.countNodesOn(host) > 0 })
	a.attachOthers(owner)
}

func (a *accessWorld) runAccessStep() {
	owner, credentials := drawElement(a.random, a.owners...), map[*computer]*credential.Credential{}
	for _, host := range a.listHosts(false) {
		credentials[host] = a.readHostCredential(host)
	}
	defer func() { a.earlierCredentials = credentials }()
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
		if recordRotation := a.prepareRotationRecord(owner); a.random.IntN(2) == 0 {
			a.runDisturbed(owner, recordRotation, "credential", "rotate")
		} else {
			turnOn := a.turnOff(drawElement(a.random, a.listHosts(false)...))
			a.startCommand(owner, "credential", "rotate").wait() // It fails unless that host is revoked.
			turnOn()
			if a.random.IntN(2) == 0 {
				a.runDisturbed(owner, recordRotation, "credential", "sync")
			} else { // 'up' also succeeds beside a spare host that is off again.
				a.runDisturbed(owner, func() { clear(a.validOperators) }, "up")
			}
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
