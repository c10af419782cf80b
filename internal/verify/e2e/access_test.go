package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/platform/credential"
)

func (n *testNetwork) issueCredential(role, name string) (path string) {
	path = filepath.Join(n.t.TempDir(), name)
	n.runCommand("credential issue --role %s --name %s --output %s", role, name, path)
	return path
}

// issueClient returns the HTTP client of a new client credential, and its token.
func (n *testNetwork) issueClient(name string) (*http.Client, string) {
	directory := n.issueCredential("client", name)
	token, tokenErr := os.ReadFile(filepath.Join(directory, access.TokenFileName))
	caPEM, caErr := os.ReadFile(filepath.Join(directory, access.CAFileName))
	httpClient, err := client.NewHTTPClient(string(token), caPEM)
	require.NoError(n.t, errors.Join(tokenErr, caErr, err))
	return httpClient, strings.TrimSpace(string(token))
}

// attachDirectory returns another directory of the network, which the end of the test leaves alone.
func (n *testNetwork) attachDirectory(path string) *testNetwork {
	attached := &testNetwork{t: n.t, ctx: n.ctx, directory: n.t.TempDir()}
	attached.runCommand("attach %s", path)
	return attached
}

func (n *testNetwork) readCredential(name string) *credential.Credential {
	stored, err := credential.Read(filepath.Join(n.directory, name))
	require.NoError(n.t, err)
	return stored
}

func TestViewerOnlyReadsAndRevocationEndsAccess(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east", "east", "west")
	n.runCommand("up --hosts %s --nodes 3 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	viewer, operator := n.attachDirectory(n.issueCredential("viewer", "dana")), n.attachDirectory(n.issueCredential("operator", "omar"))

	require.Equal(t, 3, viewer.getReport().HealthCounts[client.HealthServing])
	require.Contains(t, viewer.runCommand("logs n0").stdout.String(), "node started")
	viewer.runCommand("balance 1")
	require.NoFileExists(t, filepath.Join(viewer.directory, "account-seed"))
	for _, line := range []string{"transfer --from 1 --to 2 --amount 1", "keys export", "fault kill n0", "up", "down", "credential rotate"} {
		viewer.startCommand("%s", line).expectExit(1, "viewer's credential")
	}
	operator.runCommand("transfer --from 1 --to 2 --amount 1")
	operator.startCommand("credential revoke dana").expectExit(1, "certificate authority")

	// A host's file neither controls an agent nor drains a validator.
	hostDirectory := n.attachDirectory(filepath.Join(n.directory, "operator.json"))
	require.NoError(t, os.Remove(filepath.Join(hostDirectory.directory, "operator.pem")))
	hostDirectory.startCommand("fault kill n0").expectExit(1)
	proof := n.readCredential("credential.pem").Prove(nodeconfig.FormatDrainText(n.getStatus("n0").ValidatorID))
	_, err := n.getClient("n0").Drain(n.ctx, client.DrainRequest{Token: proof})
	require.True(t, client.HasCode(err, client.CodeForbidden), "%v", err)

	// A revocation outlasts the restart of an agent, whose installed file is older.
	n.runCommand("credential revoke dana")
	agents[0].stop()
	agents[0].start(n, "--site", "east")
	unreachable := viewer.getReport().UnreachableHosts
	require.Len(t, unreachable, 3)
	require.Contains(t, unreachable[agents[0].address], "revoked")
	require.Equal(t, 3, operator.getReport().HealthCounts[client.HealthServing])
	n.startCommand("credential revoke hosts").expectExit(1, "nothing was revoked")
	n.deleteNetwork(agents)
}

// An outdated owner would lack the API's token, and would give new hosts a credential.pem without the revocation.
func TestEarlierOperatorFileLearnsOfLaterChanges(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east")
	n.runCommand("up --hosts %s --nodes 1 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	backup := n.attachDirectory(filepath.Join(n.directory, "operator.json"))
	n.issueCredential("viewer", "dana")
	n.runCommand("credential revoke dana")
	expected := n.readCredential("credential.pem")

	attached := n.attachDirectory(filepath.Join(backup.directory, "operator.json"))
	require.True(t, attached.readCredential("credential.pem").HasSamePolicy(expected), "after attach")
	n.waitForStatus("n0", "the revocation", func(status client.Status) bool { return status.CredentialVersion == expected.GetVersion() })
	backup.runCommand("up")
	require.True(t, backup.readCredential("credential.pem").HasSamePolicy(expected), "after up")

	n.deleteNetwork(agents)
	require.Contains(t, n.runCommand("credential rotate").formatOutput(), "no host has this change yet")
}

func TestRotationUnderLoadSurvivesAKillAndAMissingHost(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east", "east", "east", "east", "east", "east")
	n.runCommand("up --hosts %s --nodes 6 --accounts %d --api-tls %s", hostsPath, accountCount, shortSchedule)
	n.httpClient, _ = n.issueClient("shop")
	earlier := n.attachDirectory(filepath.Join(n.directory, "operator.json"))
	before, load := n.listNodes(), n.startLoad()

	// With two of six hosts away, the rotation stops before it cuts anybody off.
	agents[4].stop()
	agents[5].stop()
	n.startCommand("credential rotate").expectExit(1, "the earlier secrets still work")
	agents[4].start(n, "--site", "east")
	version := n.readCredential("operator.pem").GetVersion()
	interrupted := n.startCommand("credential rotate")
	n.waitUntil(func() error {
		if n.readCredential("operator.pem").GetVersion() == version {
			return fmt.Errorf("the rotation has not advanced: %s", interrupted.formatOutput())
		}
		return nil
	})
	interrupted.sendSignal(syscall.SIGKILL).waitForExit()
	require.Len(t, n.getReport().UnreachableHosts, 1)
	report := decodeOutput[access.Report](n.startCommand("credential sync").expectExit(1, agents[5].address))
	require.False(t, report.IsRotating)

	// The earlier operator file reaches only the host that missed the rotation, and cannot take it over.
	agents[5].start(n, "--site", "east")
	require.Len(t, earlier.getReport().UnreachableHosts, 5)
	earlier.startCommand("credential rotate --force").expectExit(1, "nothing was changed")
	n.runCommand("up")
	n.waitForSettledNodes()
	load.finishLoad()
	n.auditResults()
	for index, node := range n.listNodes() {
		require.Equal(t, []any{before[index].PID, report.Version}, []any{node.PID, node.Detail.CredentialVersion}, node.Name)
	}
	earlier.runCommand("attach %s", filepath.Join(n.directory, "operator.json"))
	require.Empty(t, earlier.getReport().UnreachableHosts)
	n.deleteNetwork(agents)
}

func TestAPIWithTLSServesOnlyTokens(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.startCommand("up --api-tls").expectExit(2, "snownet down")
	n.runCommand("down")
	n.runCommand("up --api-tls")
	httpClient, token := n.issueClient("shop")
	n.httpClient = httpClient
	apiURL := n.findNode("n0").APIURL

	anonymous := &http.Client{Transport: &http.Transport{TLSClientConfig: n.readCredential("operator.pem").APIClientTLSConfig()}}
	defer anonymous.CloseIdleConnections()
	get := func(httpClient *http.Client, url string) *http.Response {
		response, err := httpClient.Get(url)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		return response
	}
	var document struct{ Paths map[string]any }
	require.NoError(t, json.NewDecoder(get(httpClient, apiURL+"/openapi.json").Body).Decode(&document))
	require.Contains(t, document.Paths, "/metrics")
	for path := range document.Paths {
		require.Equal(t, path != "/healthz" && path != "/readyz", get(anonymous, apiURL+path).StatusCode == http.StatusUnauthorized, path)
	}
	require.Equal(t, http.StatusBadRequest, get(httpClient, strings.Replace(apiURL, "https", "http", 1)+"/healthz").StatusCode)

	n.runReplay(100, "1s")
	n.auditResults()
	outputs := ""
	for _, line := range []string{"transfer --from 1 --to 2 --amount 1", "statement 1", "explain --row 0 --results " + n.getResultsPath(), "status --all", "logs --all --lines 1000", "credential list"} {
		outputs += n.runCommand("%s", line).formatOutput()
	}
	require.NotContains(t, outputs, token)
	require.NotContains(t, outputs, n.readCredential("credential.pem").GetToken())

	stream := get(httpClient, apiURL+"/v1/blocks?from=1")
	require.Equal(t, "no", stream.Header.Get("X-Accel-Buffering"))
	_, err := bufio.NewReader(stream.Body).ReadString('\n')
	require.NoError(t, err)
	n.runCommand("credential revoke shop")
	_, err = io.Copy(io.Discard, stream.Body)
	require.Error(t, err)
	pool, err := client.NewPool([]client.Endpoint{{Name: "n0", URL: apiURL}}, client.PoolOptions{HTTPClient: httpClient})
	require.NoError(t, err)
	defer pool.Close()
	_, err = pool.SubmitAndWait(n.ctx, client.Transfer{})
	require.ErrorIs(t, err, client.ErrAccessDenied)
}

func TestOnlyAgentsWithTheReleaseKeyTakeAPush(t *testing.T) {
	t.Parallel()
	n, keyPath, otherKeyPath := newNetwork(t), filepath.Join(t.TempDir(), "key.pem"), filepath.Join(t.TempDir(), "key.pem")
	hostsPath, agents := n.startAgents("east", "east", "east", "east")
	n.runCommand("release keygen --key %s", keyPath)
	n.runCommand("release keygen --key %s", otherKeyPath)
	n.startCommand("agent --release-key %s", keyPath).expectExit(2, "PUBLIC KEY")
	restartAgent := func(index int, keyPath string) {
		agents[index].stop()
		agents[index].start(n, "--release-key", keyPath+access.PublicKeySuffix)
	}
	restartAgent(0, keyPath)
	restartAgent(1, keyPath)
	restartAgent(2, otherKeyPath)
	push := func(name string) *command {
		return n.startCommand("release push %s %s --key %s --hosts %s", name, binaryPath, keyPath, hostsPath)
	}
	require.Equal(t, 2, decodeOutput[access.PushResult](push("v2").expectExit(1, "is not signed with", "restart it with --release-key")).HostCount)
	restartAgent(2, keyPath)
	restartAgent(3, keyPath)
	result := decodeOutput[access.PushResult](push("v2").expectExit(0))
	require.Equal(t, []int{4, 2}, []int{result.HostCount, result.CopyCount})
	n.runCommand("up --hosts %s --nodes 4 --accounts %d --release v2", hostsPath, accountCount)
	n.deleteNetwork(agents)
}
