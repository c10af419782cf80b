package explain

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/process"
)

// recordedNetwork has the methods that New calls.
type recordedNetwork struct {
	Network
	directory string
	timeline  events.Timeline
	nodes     []inventory.NodeStatus
}

func (recordedNetwork) GetGenesis() (*chain.Genesis, error) {
	return &chain.Genesis{Parameters: chain.DefaultParameters()}, nil
}

func (n recordedNetwork) GetDirectory() string { return n.directory }

func (recordedNetwork) GetAnnouncedEpoch() (uint32, error) { return 0, nil }

func (n recordedNetwork) ReadEvents() ([]events.Event, error) { return n.timeline, nil }

func (n recordedNetwork) GetStatus(context.Context, plan.Selector) (*observe.Report, error) {
	return &observe.Report{Nodes: n.nodes}, nil
}

func TestPauseWithoutALoggedEndLastsUntilTheNodeRanAgain(t *testing.T) {
	names := []string{"paused", "resumed", "restarted", "brief"}
	logged := events.Timeline{newEvent(1, events.Ready, names...), newEvent(10_000, events.Pause, names...)}
	var nodes []inventory.NodeStatus
	for index, detail := range []*client.Status{nil, {Counters: map[string]uint64{"last_suspension_end_unix_ms": 20_000}}, {StartedAtUnixMs: 20_000}, {}} {
		nodes = append(nodes, inventory.NodeStatus{Node: inventory.Node{Name: names[index]}, Detail: detail})
	}
	explainer, err := New(t.Context(), recordedNetwork{directory: t.TempDir(), timeline: logged, nodes: nodes})
	require.NoError(t, err)
	assert.Equal(t, map[string]string{"paused": "paused", "resumed": "paused", "restarted": "paused"}, explainer.findFaults(15_000, 16_000).byNode)
	assert.Equal(t, map[string]string{"paused": "paused"}, explainer.findFaults(30_000, 31_000).byNode)
}

func (recordedNetwork) GetEnvironment() process.Environment {
	return process.Environment{}.ApplyDefaults()
}

func (recordedNetwork) GetConnector() credential.Connector { return credential.Connector{} }
