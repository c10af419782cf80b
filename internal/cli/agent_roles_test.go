package cli

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/credential/credentialtest"
)

// The callers that an agent serves.
const (
	onlyOwner = "owner"
	operators = "owner operator"
	readers   = "owner operator viewer"
	everybody = "owner operator viewer host"
)

// callersByCall and callersByTask must list every call of an agent. A viewer may make only those that change nothing.
var (
	callersByCall = map[string]string{
		"POST /v2/calls/describe":          readers,
		"POST /v2/calls/get-status":        readers,
		"POST /v2/calls/read-logs":         readers,
		"POST /v2/calls/install":           operators,
		"POST /v2/calls/copy-file":         operators,
		"POST /v2/calls/create-nodes":      operators,
		"POST /v2/calls/apply-action":      operators,
		"POST /v2/calls/remove-release":    operators,
		"POST /v2/calls/uninstall":         operators,
		"POST /v2/calls/read-credential":   onlyOwner,
		"POST /v2/calls/update-credential": onlyOwner,
		"POST /v2/calls/share-policy":      "host",
		"POST /v2/calls/offer-policy":      "host",
		"POST /v2/calls/fetch-policy":      operators,
		"GET /v2/files/{kind}/{hash}":      everybody,
		"PUT /v2/files/{kind}/{hash}":      operators,
	}
	callersByTask = map[string]string{
		"account-lease-v1":         operators,
		"announce-deletion":        operators,
		"backup-read-blocks":       operators,
		"backup-read-ids":          operators,
		"claim-names":              operators,
		"merge-registry":           operators,
		"read-registry":            readers,
		"configure":                operators,
		"customer-accounts-v1":     operators,
		"fill-gap":                 operators,
		"find-anchor":              operators,
		"find-intact-height":       operators,
		"replay-log":               operators,
		"generate-stage":           operators,
		"list-logged":              operators,
		"list-quarantined":         operators,
		"pending-openings":         operators,
		"list-unrecorded":          readers,
		"list-unwritable":          operators,
		"copy-to-kept-stores":      operators,
		"mark-stores":              operators,
		"recovery-list-store":      operators,
		"recovery-read-store":      operators,
		"migrate":                  operators,
		"preload-install":          operators,
		"preload-remove-staging":   operators,
		"profile":                  operators,
		"read-chain-evidence":      operators,
		"read-gap":                 operators,
		"read-head":                readers,
		"read-header":              readers,
		"read-history-head":        readers,
		"read-snapshot":            operators,
		"record-stop":              operators,
		"recovery-accept":          operators,
		"recovery-announce":        operators,
		"recovery-blocks":          operators,
		"recovery-export":          operators,
		"recovery-heard-sequences": operators,
		"recovery-import":          operators,
		"recovery-locked-block":    operators,
		"recovery-peers":           operators,
		"recovery-proof":           operators,
		"recovery-recent-blocks":   operators,
		"recovery-set-release":     operators,
		"recovery-survey":          operators,
		"recovery-tip":             operators,
		"replay-generator-v3":      operators,
		"restore-stage":            operators,
		"store-anchor":             operators,
		"unfinished-replays":       operators,
		"verify-history":           operators,
	}
)

func TestEveryCallOfAnAgentServesExactlyItsRoles(t *testing.T) {
	expected := maps.Clone(callersByCall)
	for name, callers := range callersByTask {
		expected["POST /v2/tasks/"+name], expected["POST /v2/input-tasks/"+name] = callers, callers
	}
	owner, callers := credential.NewOwner(), map[string]*credential.Credential{"stranger": credential.NewOwner()}
	for name, role := range map[string]credential.Role{"operator": credential.Operator, "viewer": credential.Viewer, "host": credential.Host, "revoked": credential.Operator} {
		next, issued, err := owner.Issue(credential.Holder{Name: name, Role: role})
		require.NoError(t, err)
		owner, callers[name] = next, issued.Credential
	}
	owner, err := owner.Revoke("revoked")
	require.NoError(t, err)
	callers["owner"] = owner

	options := host.Options{RootDirectory: t.TempDir(), CredentialFile: credentialtest.WriteFile(t, owner.IssueHost(credential.SharedHostName))}
	server, err := agent.NewServer(options, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	server.Tasks, server.ViewerTasks = agentTasks, viewerTasks
	require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), server.ListPatterns(), "every call needs an entry in callersByCall or callersByTask")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	defer worker.Wait()
	defer cancel()
	worker.Go(func() { assert.NoError(t, server.Serve(ctx, listener)) })

	for name, caller := range callers {
		config := owner.ClientTLSConfig()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &caller.ClientTLSConfig().Certificates[0], nil
		}
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
		for pattern, allowed := range expected {
			// A permitted call fails on its malformed body or path, and so has no effect.
			method, path, _ := strings.Cut(pattern, " ")
			request, err := http.NewRequest(method, "https://"+listener.Addr().String()+path, strings.NewReader("malformed"))
			require.NoError(t, err)
			response, err := httpClient.Do(request)
			if name == "stranger" {
				require.Error(t, err, pattern)
				continue
			}
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			statusCodes := []int{http.StatusForbidden}
			if slices.Contains(strings.Fields(allowed), name) {
				statusCodes = []int{http.StatusBadRequest, http.StatusUnprocessableEntity}
			}
			assert.Contains(t, statusCodes, response.StatusCode, "%s by the %s", pattern, name)
		}
		httpClient.CloseIdleConnections()
	}
}
