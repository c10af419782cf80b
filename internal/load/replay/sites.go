package replay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/credential"
)

const (
	// generatorTaskName carries the version of sessionRequest and sessionResponse.
	generatorTaskName = "replay-generator-v3"
	// maxSessions bounds one agent's generators. A further one is refused.
	maxSessions = 8
	// sessionTimeout closes a generator whose replay has stopped calling.
	sessionTimeout = 5 * time.Minute
	// maxHostAttempts bounds the hosts that are tried for one site.
	maxHostAttempts = 3
)

type sessionRequest struct {
	Session     string `json:"session"`
	Site        string `json:"site"`
	GenesisHash string `json:"genesis_hash"`
	// Position is where the tracker of a new generator starts.
	Position client.Position `json:"position,omitzero"`
	exchangeRequest
}

type sessionResponse struct {
	// IsLost is set if the agent does not know the session.
	IsLost bool `json:"is_lost,omitempty"`
	exchangeResponse
}

type generatorTask = host.Task[sessionRequest, sessionResponse]

// sessionTable holds an agent's generators. A closed one stays for exchangeTimeout, in case its
// last call is repeated.
type sessionTable struct {
	mutex    sync.Mutex
	sessions map[string]*session
}

type session struct {
	*generator
	expiry *time.Timer
}

// NewGeneratorTask returns the task with which an agent sends load for Options.FromSites. The agent
// receives signed transfers, and never an account key.
func NewGeneratorTask() host.AnyTask {
	table := &sessionTable{sessions: map[string]*session{}}
	return generatorTask{Name: generatorTaskName, Run: table.runExchange}
}

func (t *sessionTable) runExchange(ctx context.Context, local *host.Local, request sessionRequest) (sessionResponse, error) {
	found, err := t.openSession(local.GetConnector(), request)
	if found == nil {
		return sessionResponse{IsLost: true}, err
	}
	response, err := found.exchange(ctx, request.exchangeRequest)
	if request.Close {
		found.expiry.Reset(exchangeTimeout)
	}
	return sessionResponse{exchangeResponse: response}, err
}

// openSession returns the request's session, which call 0 creates, or nil if it is unknown.
func (t *sessionTable) openSession(connector credential.Connector, request sessionRequest) (*session, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.sessions[request.Session]; existing != nil {
		existing.expiry.Reset(sessionTimeout)
		return existing, nil
	} else if request.Sequence > 0 {
		return nil, nil
	} else if len(t.sessions) >= maxSessions {
		return nil, fmt.Errorf("the agent already runs %d load generators; an abandoned one ends after %s", maxSessions, sessionTimeout)
	}
	created, err := newGenerator(connector, request.Site, request.GenesisHash, request.Position)
	if err != nil {
		return nil, err
	}
	name := request.Session
	t.sessions[name] = &session{created, time.AfterFunc(sessionTimeout, func() {
		t.mutex.Lock()
		delete(t.sessions, name)
		t.mutex.Unlock()
		created.close()
	})}
	return t.sessions[name], nil
}

func newRemoteLink(target host.Host, record inventory.HostRecord, ledger *ledgerclient.Client) *link {
	name := rand.Text()
	return &link{
		host: record.Address, site: record.Site, interval: remoteExchangeInterval,
		exchange: func(ctx context.Context, request exchangeRequest) (exchangeResponse, error) {
			response, err := generatorTask{Name: generatorTaskName}.Call(ctx, target, sessionRequest{name, record.Site, ledger.Genesis.Hash.String(), ledger.GetPosition(), request})
			if response.IsLost {
				err = errGeneratorLost
			}
			return response.exchangeResponse, err
		},
	}
}

// listGeneratorCandidates returns, for each generator, the hosts that can run it. Every load-only
// host gets a generator. A site without one gets a generator on one of its other hosts. A network
// without agents gets one for each site, on this machine.
func listGeneratorCandidates(hosts []inventory.HostRecord, endpoints []client.Endpoint) (candidates [][]inventory.HostRecord) {
	bySite := map[string][]inventory.HostRecord{}
	for _, record := range hosts {
		if record.Site != "" {
			bySite[record.Site] = append(bySite[record.Site], record)
		}
	}
	if len(hosts) == 0 {
		for _, endpoint := range endpoints {
			bySite[endpoint.Site] = []inventory.HostRecord{{Address: inventory.LocalHost, Site: endpoint.Site}}
		}
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		previousCount := len(candidates)
		for _, record := range bySite[site] {
			if record.LoadOnly {
				candidates = append(candidates, []inventory.HostRecord{record})
			}
		}
		if len(candidates) == previousCount {
			candidates = append(candidates, bySite[site][:min(len(bySite[site]), maxHostAttempts)])
		}
	}
	return candidates
}

// connectGenerators sets r.links to generators whose streams are open. A generator that no host
// can run is a warning, unless all are.
func (r *run) connectGenerators(ctx context.Context) (err error) {
	if r.endpoints, err = r.ledger.ListEndpoints(ctx); err != nil {
		return err
	}
	candidates := [][]inventory.HostRecord{{{Address: inventory.LocalHost}}}
	if r.options.FromSites {
		hosts, err := r.network.ListHosts()
		if err != nil {
			return err
		}
		candidates = listGeneratorCandidates(hosts, r.endpoints)
	}
	links, failures := make([]*link, len(candidates)), make([]error, len(candidates))
	var connections sync.WaitGroup
	for index, records := range candidates {
		connections.Go(func() {
			for _, record := range records {
				if links[index], failures[index] = r.connectGenerator(ctx, record); failures[index] == nil {
					return
				}
			}
		})
	}
	connections.Wait()
	for index, failure := range failures {
		if failure == nil {
			r.links = append(r.links, links[index])
		} else {
			r.addWarning("%v; the other generators send its share", failure)
		}
	}
	if len(r.links) == 0 {
		return errors.Join(append(failures, errors.New("no load generator could start; see `snownet status`"))...)
	}
	return nil
}

func (r *run) connectGenerator(ctx context.Context, record inventory.HostRecord) (*link, error) {
	if record.Address == inventory.LocalHost {
		local, err := newGenerator(r.network.GetConnector(), record.Site, r.ledger.Genesis.Hash.String(), r.ledger.GetPosition())
		if err != nil {
			return nil, err
		}
		connected := &link{host: record.Address, site: record.Site, interval: localExchangeInterval, recheck: r.options.Recheck, exchange: r.trackPositions(local.exchange)}
		if err = connected.connect(ctx, r.endpoints); err != nil {
			local.close()
		}
		return connected, err
	}
	target, err := r.network.ConnectHost(record.Address)
	if err != nil {
		return nil, err
	}
	connected := newRemoteLink(target, record, r.ledger)
	connected.exchange, connected.recheck = r.trackPositions(connected.exchange), r.options.Recheck
	return connected, connected.connect(ctx, r.endpoints)
}

type exchangeFunc = func(context.Context, exchangeRequest) (exchangeResponse, error)

// trackPositions passes a generator's positions to the ledger client, and its client.ErrChainReplaced to the run.
func (r *run) trackPositions(exchange exchangeFunc) exchangeFunc {
	return func(ctx context.Context, request exchangeRequest) (exchangeResponse, error) {
		response, err := exchange(ctx, request)
		if r.ledger.AddPosition(response.Position); response.IsChainReplaced {
			r.isChainReplaced.Store(true)
		}
		return response, err
	}
}

// checkChain returns client.ErrChainReplaced once a generator has got it.
func (r *run) checkChain() error {
	if r.isChainReplaced.Load() {
		return fmt.Errorf("%w: a recovery or a restore has dropped blocks up to height %d, so answers of this replay may be lost", client.ErrChainReplaced, r.ledger.GetPosition().Height)
	}
	return nil
}
