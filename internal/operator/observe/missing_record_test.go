package observe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/process"
)

func TestNodeThatIsBeingCreatedGetsNoAdviceToMountItsDisk(t *testing.T) {
	environment := process.Environment{}.ApplyDefaults()
	node := inventory.Node{Name: "n0", State: inventory.Creating}
	statuses := mergeHostReports(environment, []spec.NodeEntry{{Node: node, Owner: environment.IdentifySelf()}, {Node: node}}, nil, nil)
	require.NotContains(t, statuses[0].Reason, "mount")
	require.Contains(t, statuses[1].Reason, "mount its disk")
}
