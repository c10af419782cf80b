// Package dashboard serves a live, read-only web page about one network.
//
// One goroutine polls the network and encodes the result once. Browsers read that cached document,
// so their number does not change the load on the nodes. Only the look-up of a transfer calls nodes
// on a browser's behalf, and it is bounded.
//
//	GET /                         the page, with its scripts and stylesheets, all embedded
//	GET /api/overview             every node's health, and the history of throughput and latency
//	GET /api/node?name=N          one node's full status, from the latest poll
//	GET /api/transfer?query=Q     the outcome of a transfer ID or an ACCOUNT:NONCE
//	GET /prometheus-targets       the nodes as a Prometheus http_sd document
//
// The documents under /api are private to the page, which ships in the same binary.
package dashboard

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/httpserver"
)

const (
	maxConcurrentLookups = 4
	requestTimeout       = 10 * time.Second
	responseTimeout      = 30 * time.Second
)

// Source is the read-only part of a *apply.Executor.
type Source interface {
	GetConnector() credential.Connector
	GetDirectory() string
	GetGenesis() (*chain.Genesis, error)
	GetStatus(context.Context, plan.Selector) (*observe.Report, error)
	ReadEvents() ([]events.Event, error)
}

// Options configures a Dashboard.
type Options struct {
	// PollInterval is the time between the starts of two polls. It must be positive.
	PollInterval time.Duration
	// AllowedHosts are the DNS names, other than localhost, that a request's Host header may have.
	AllowedHosts []string
	// ReadCustomers, unless nil, is called for each look-up.
	ReadCustomers func() (Customers, error)
}

// Dashboard polls one network and serves the page.
type Dashboard struct {
	poller     *poller
	options    Options
	httpClient *http.Client
	latest     atomic.Pointer[pollResult]
	// lookupSlots has one element for each transfer look-up in progress. If it is full, the next gets 429.
	lookupSlots chan struct{}
}

// New returns a Dashboard that does nothing until Serve.
func New(source Source, options Options) *Dashboard {
	return &Dashboard{
		poller: &poller{source: source, interval: options.PollInterval}, options: options,
		lookupSlots: make(chan struct{}, maxConcurrentLookups), httpClient: inventory.NewHTTPClient(source.GetConnector(), 1),
	}
}

// Serve polls the network and answers requests on listener until ctx ends. It closes listener. A
// failed poll is shown on the page and does not end Serve.
func (d *Dashboard) Serve(ctx context.Context, listener net.Listener) error {
	defer d.httpClient.CloseIdleConnections()
	group, ctx := errgroup.WithContext(ctx)
	d.latest.Store(d.poller.pollNetwork(ctx, time.Now()))
	server := &http.Server{
		Handler: d.newHandler(), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadTimeout: requestTimeout, WriteTimeout: responseTimeout, ConnState: httpserver.LimitUnusedConnections(descriptors.GetBudget().PeerStreams),
	}
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		ticker := time.NewTicker(d.options.PollInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return server.Close()
			case <-ticker.C:
				d.latest.Store(d.poller.pollNetwork(ctx, time.Now()))
			}
		}
	})
	return group.Wait()
}
