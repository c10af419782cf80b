package observe

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
)

// Observer asks the hosts and the nodes of the network in a directory. It is safe for concurrent use.
type Observer struct {
	*spec.Directory
	// ProgressTimeout ends a wait in which no node advances, and RepairInterval separates two verifications of an archive.
	ProgressTimeout, RepairInterval time.Duration

	// nodeClient calls the nodes' APIs.
	nodeClient *http.Client

	agentClientMutex sync.Mutex
	AgentClient      *http.Client // created on first use
	// timedOutHosts holds the address of each host whose last call timed out.
	timedOutHosts sync.Map
	lastGenesis   atomic.Pointer[chain.Genesis]
	// registriesByDigest has the hosts' registries that the last observation has read.
	registriesByDigest atomic.Pointer[map[string]inventory.SignedRegistry]
	// disputedHeights holds each height for which recordDisagreement has written an event.
	disputedHeights sync.Map
}

// NewObserver returns the Observer of directory.
func NewObserver(directory *spec.Directory) *Observer {
	return &Observer{
		Directory: directory, ProgressTimeout: defaultProgressTimeout, RepairInterval: defaultRepairInterval,
		nodeClient: inventory.NewHTTPClient(directory.GetConnector(), 1),
	}
}
