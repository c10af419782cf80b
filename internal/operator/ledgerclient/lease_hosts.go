package ledgerclient

import (
	"cmp"
	"context"
	"maps"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

// Operators with different directories share only the hosts, so a few agents in each site keep the
// live leases in memory. Any agent that answers can refuse a lease. One that is down is
// left out, so that a load can start during a fault.
const (
	// leaseTaskName carries the version of leaseRequest and conflicts.
	leaseTaskName     = "account-lease-v1"
	leaseHostsPerSite = 2
	// An agent forgets a lease after hostLeaseExpiry without a renewal, and a restarted agent
	// learns of it at the next one.
	hostLeaseRenewalInterval = time.Second
	hostLeaseExpiry          = 15 * time.Second
	// maxHostLeases bounds an agent's table. A further lease is refused.
	maxHostLeases = 1024
)

type leaseRequest struct {
	// ReleasedIDs are removed first.
	ReleasedIDs []string `json:"released_ids,omitempty"`
	// ReleasedPosition covers every answer that the holder of ReleasedIDs got.
	ReleasedPosition client.Position `json:"released_position,omitzero"`
	// RenewedID, unless it is empty, renews a lease that the agent has, without the cost of its accounts.
	RenewedID string `json:"renewed_id,omitempty"`
	// Lease, unless nil, is renewed, or added if it has a fixed nonce or no other lease excludes it.
	Lease *leaseRecord `json:"lease,omitempty"`
}

type leaseTask = host.Task[leaseRequest, conflicts]

type hostLease struct {
	leaseRecord
	addedAt, renewedAt time.Time
}

// releasedPosition is the latest position with which a lease of one network was released. An agent keeps it for
// hostLeaseExpiry, which is longer than a node that lacks that block reports that it serves.
type releasedPosition struct {
	position   client.Position
	releasedAt time.Time
}

func isLaterPosition(a, b client.Position) bool {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Height, b.Height)) > 0
}

// NewLeaseTask returns the task with which an agent keeps the leases of all operators.
func NewLeaseTask() host.AnyTask {
	var mutex sync.Mutex
	leases, released := map[string]hostLease{}, map[chain.Hash]releasedPosition{}
	return leaseTask{Name: leaseTaskName, Run: func(_ context.Context, _ *host.Local, request leaseRequest) (found conflicts, _ error) {
		mutex.Lock()
		defer mutex.Unlock()
		maps.DeleteFunc(released, func(_ chain.Hash, last releasedPosition) bool { return time.Since(last.releasedAt) > hostLeaseExpiry })
		for _, id := range request.ReleasedIDs {
			if lease, exists := leases[id]; exists && isLaterPosition(request.ReleasedPosition, released[lease.GenesisHash].position) {
				released[lease.GenesisHash] = releasedPosition{request.ReleasedPosition, time.Now()}
			}
		}
		maps.DeleteFunc(leases, func(id string, lease hostLease) bool {
			return time.Since(lease.renewedAt) > hostLeaseExpiry || slices.Contains(request.ReleasedIDs, id)
		})
		if renewed, exists := leases[request.RenewedID]; exists {
			renewed.renewedAt = time.Now()
			leases[request.RenewedID], found.IsRenewed = renewed, true
		}
		if request.Lease == nil {
			return found, nil
		}
		found.ReleasedPosition = released[request.Lease.GenesisHash].position
		requested, isRenewal := leases[request.Lease.ID]
		if requested.renewedAt = time.Now(); !isRenewal {
			requested.leaseRecord, requested.addedAt = *request.Lease, requested.renewedAt
		}
		for _, live := range leases {
			// The lease of a killed command stays until it expires, so only a later renewal proves that the holder runs.
			if found.addLease(live.leaseRecord, *request.Lease, live.renewedAt.After(requested.addedAt)); len(leases) >= maxHostLeases {
				found.Blocker = live.Holder
			}
		}
		if isRenewal || found.Blocker == "" || request.Lease.HasFixedNonce && len(leases) < maxHostLeases {
			leases[request.Lease.ID] = requested
		}
		return found, nil
	}}
}

// selectLeaseHosts returns the same addresses for every operator. A one-machine network has none.
func selectLeaseHosts(records []inventory.HostRecord) (addresses []string) {
	countBySite := map[string]int{}
	for _, record := range slices.SortedFunc(slices.Values(records), func(a, b inventory.HostRecord) int { return strings.Compare(a.Address, b.Address) }) {
		if countBySite[record.Site]++; record.Site != "" && countBySite[record.Site] <= leaseHostsPerSite {
			addresses = append(addresses, record.Address)
		}
	}
	return addresses
}

// acquireOnHosts adds the agents' leases to l.conflicts, and renews l there until it is released.
func (l *Lease) acquireOnHosts(ctx context.Context, abandoned []*Lease) error {
	records, err := l.client.network.ListHosts()
	addresses := selectLeaseHosts(records)
	if len(addresses) == 0 {
		return err
	}
	request := leaseRequest{Lease: &l.record}
	for _, other := range abandoned {
		request.ReleasedIDs = append(request.ReleasedIDs, other.record.ID)
	}
	ctx = context.WithoutCancel(ctx)
	responses, err := l.client.callLeaseHosts(ctx, addresses, request)
	if err != nil {
		err = busyError{err}
	}
	for _, found := range slices.DeleteFunc(responses, func(found *conflicts) bool { return found == nil }) {
		l.Blocker, l.IsShared = cmp.Or(l.Blocker, found.Blocker), l.IsShared || found.IsShared
		l.SharedIDs = append(l.SharedIDs, found.SharedIDs...)
		if isLaterPosition(found.ReleasedPosition, l.minPosition) {
			l.minPosition = found.ReleasedPosition
		}
	}
	if l.releaseOnHosts != nil {
		return err
	}
	renewalCtx, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	for _, address := range addresses {
		renewal.Go(func() {
			for clock.Sleep(renewalCtx, hostLeaseRenewalInterval) {
				// After a failure, the next renewal tries again.
				if found, _ := l.client.callLeaseHosts(ctx, []string{address}, leaseRequest{RenewedID: l.record.ID}); found[0] != nil && !found[0].IsRenewed {
					_, _ = l.client.callLeaseHosts(ctx, []string{address}, request)
				}
			}
		})
	}
	l.releaseOnHosts = func() {
		stopRenewal()
		renewal.Wait()
		// After a failure, the lease expires.
		_, _ = l.client.callLeaseHosts(ctx, addresses, l.buildReleaseRequest())
	}
	return err
}

// OpenServingReader is that of Client, and also reflects the answers of earlier holders in other directories.
func (l *Lease) OpenServingReader(ctx context.Context) (*Reader, error) {
	reader, err := l.client.OpenServingReader(ctx)
	if err == nil && reader.nodes[0].status.Position.Epoch == l.minPosition.Epoch {
		reader.MinHeight = max(reader.MinHeight, l.minPosition.Height)
	}
	return reader, err
}

// announceOnHosts registers l with the agents in the background, until it is released.
func (l *Lease) announceOnHosts(ctx context.Context) error {
	records, err := l.client.network.ListHosts()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var renewals sync.WaitGroup
	for _, address := range selectLeaseHosts(records) {
		renewals.Go(func() { l.renewOnHost(ctx, address) })
	}
	l.releaseOnHosts = func() {
		cancel()
		renewals.Wait()
	}
	return err
}

// renewOnHost renews l at address until ctx ends, and then releases it. It does not wait for
// an agent that has completed no handshake, since that one has received no request.
func (l *Lease) renewOnHost(ctx context.Context, address string) {
	var hasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }}
	callCtx, cancelCalls := context.WithCancel(httptrace.WithClientTrace(context.WithoutCancel(ctx), trace))
	defer cancelCalls()
	context.AfterFunc(ctx, func() {
		if !hasConnected.Load() {
			cancelCalls()
		}
	})
	for isHeld := true; isHeld; isHeld = clock.Sleep(ctx, hostLeaseRenewalInterval) {
		_, _ = l.client.callLeaseHosts(callCtx, []string{address}, leaseRequest{Lease: &l.record})
	}
	_, _ = l.client.callLeaseHosts(callCtx, []string{address}, l.buildReleaseRequest())
}

func (l *Lease) buildReleaseRequest() leaseRequest {
	return leaseRequest{ReleasedIDs: []string{l.record.ID}, ReleasedPosition: l.client.GetPosition()}
}

func (c *Client) callLeaseHosts(ctx context.Context, addresses []string, request leaseRequest) ([]*conflicts, error) {
	return callHosts(ctx, c, addresses, host.Task[leaseRequest, *conflicts]{Name: leaseTaskName}, request)
}
