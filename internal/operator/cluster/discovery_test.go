package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestRosterAndHeightComeFromAServingNode(t *testing.T) {
	t.Parallel()
	network := newSimulatedFleet(t, 0)
	current, stateErr := network.ReadState()
	own, err := credential.Read(network.GetPath(spec.CredentialFileName))
	require.NoError(t, errors.Join(stateErr, err))
	var reports []host.NodeStatus
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var arguments host.StatusRequest
		_ = json.NewDecoder(request.Body).Decode(&arguments)
		_ = json.NewEncoder(writer).Encode(collections.Map(reports, func(report host.NodeStatus) host.NodeStatus {
			if arguments.ProbeTimeoutMs == 0 {
				report.Detail = nil
			}
			return report
		}))
	}))
	t.Cleanup(server.Close)
	current.AppendHosts([]string{server.Listener.Addr().String()})
	for index, health := range []string{client.HealthDiverged, client.HealthStalled, client.HealthStalled, client.HealthStalled, client.HealthServing} {
		status := client.Status{Name: fmt.Sprint("n", index), GenesisHash: current.GenesisHash.String(), Health: health, AcceptedHeight: uint64(100 - index), RosterSize: 10 - index}
		documents := map[string]any{"/v1/status": status, "/v1/roster": client.Roster{GenesisHash: status.GenesisHash, Members: []client.Member{{Name: health}}}}
		api := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = json.NewEncoder(writer).Encode(documents[request.URL.Path])
		}))
		t.Cleanup(api.Close)
		reports = append(reports, host.NodeStatus{NodeInfo: host.NodeInfo{Name: status.Name, APIURL: api.URL}, PID: 1, Detail: &status})
		current.Nodes = append(current.Nodes, spec.NodeEntry{Node: inventory.Node{Name: status.Name, Host: current.Hosts[0].Address, State: inventory.Active}})
	}
	server.TLS = own.ServerTLSConfig()
	server.StartTLS()
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath(spec.StateFileName), current))

	var observed observe.Observation
	for _, probeTimeout := range []time.Duration{0, time.Minute} {
		observed, err = network.ObserveNodes(t.Context(), nil, observe.StatusLimits{ProbeTimeout: probeTimeout, HostTimeout: time.Minute, DiscoveryTimeout: time.Minute})
		require.NoError(t, err)
		require.Equal(t, map[string]bool{client.HealthServing: true}, observed.IsMember)
	}
	height, rosterSize := observed.GetHead()
	require.EqualValues(t, 96, height)
	require.Equal(t, 6, rosterSize)
}
