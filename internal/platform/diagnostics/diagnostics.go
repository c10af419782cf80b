// Package diagnostics serves a process's profiles and resource usage to its supervisor.
//
// The protocol is HTTP on an abstract Unix socket, which has no port and leaves no file. Such a socket
// has no permissions either, so each side checks the other's credentials: the server answers only its
// own user and root, and the client talks only to the process that it expects. It needs Linux.
//
//	GET /usage?gc=1     a Usage; gc=1 collects garbage first
//	GET /debug/pprof/   Go's profiles
package diagnostics

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"rowena.example/snownet/internal/platform/httpserver"
)

const (
	// EnabledVariable is the environment variable by which a supervisor asks a process to call Serve.
	EnabledVariable = "SNOWNET_DIAGNOSTICS"

	headerTimeout   = 5 * time.Second
	maxResponseSize = 64 << 20
)

// Usage is what a validator has consumed and done since its process started.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// VerificationSeconds is the part of CPUSeconds that checked the VerifiedSignatures of peers.
	VerificationSeconds float64 `json:"verification_seconds"`
	VerifiedSignatures  uint64  `json:"verified_signatures"`
	IssuedVerdicts      uint64  `json:"issued_verdicts"`
	AcceptedTransfers   uint64  `json:"accepted_transfers"`
	ProposedBlocks      uint64  `json:"proposed_blocks"`
	SentBytes           uint64  `json:"sent_bytes"`
	WrittenBytes        uint64  `json:"written_bytes"`
	AllocatedBytes      uint64  `json:"allocated_bytes"`
	// LiveHeapBytes includes the stacks of goroutines. It is 0 unless the request asked for a collection.
	LiveHeapBytes uint64 `json:"live_heap_bytes,omitempty"`

	IsBackup    bool `json:"backup,omitempty"`
	IsCollector bool `json:"collector,omitempty"`
}

func getSocketAddress(pid int, name string) string { return fmt.Sprintf("@snownet/%d/%s", pid, name) }

// NewProfileMux returns the handler of Go's profiles.
func NewProfileMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// Serve answers the Client of this process and name until ctx ends. getUsage need not set the figures of the heap.
func Serve(ctx context.Context, name string, getUsage func() Usage) error {
	listener, err := listen(getSocketAddress(os.Getpid(), name))
	if err != nil {
		return err
	}
	mux := NewProfileMux()
	mux.HandleFunc("GET /usage", func(writer http.ResponseWriter, request *http.Request) {
		usage := getUsage()
		usage.AllocatedBytes = readRuntimeMetric("/gc/heap/allocs:bytes")
		if request.FormValue("gc") == "1" {
			runtime.GC()
			usage.LiveHeapBytes = readRuntimeMetric("/gc/heap/live:bytes") + readRuntimeMetric("/memory/classes/heap/stacks:bytes")
		}
		_ = json.NewEncoder(writer).Encode(usage) // It fails only if the caller has left.
	})
	return httpserver.Serve(ctx, &http.Server{Handler: mux, ReadHeaderTimeout: headerTimeout}, listener, 0)
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// Client calls one process on this machine. It is safe for concurrent use.
type Client struct{ httpClient *http.Client }

// NewClient returns a client of the process pid, which has passed name to Serve.
func NewClient(pid int, name string) *Client {
	return &Client{&http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return dial(ctx, getSocketAddress(pid, name), pid)
		},
	}}}
}

// Close closes the client's connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// ReadUsage returns the process's usage. Only with measuresHeap does it have LiveHeapBytes.
func (c *Client) ReadUsage(ctx context.Context, measuresHeap bool) (usage Usage, err error) {
	path := "/usage"
	if measuresHeap {
		path += "?gc=1"
	}
	body, err := c.readBody(ctx, path)
	if err != nil {
		return usage, err
	}
	return usage, json.Unmarshal(body, &usage)
}

// ReadCPUProfile profiles the process for secondCount seconds.
func (c *Client) ReadCPUProfile(ctx context.Context, secondCount int) ([]byte, error) {
	return c.readBody(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", secondCount))
}

// ReadHeapProfile collects garbage, and returns a profile of the heap.
func (c *Client) ReadHeapProfile(ctx context.Context) ([]byte, error) {
	return c.readBody(ctx, "/debug/pprof/heap?gc=1")
}

func (c *Client) readBody(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://process"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, cmp.Or(errors.Unwrap(err), err) // The URL names no real host.
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%.200s", bytes.TrimSpace(body))
	}
	return body, err
}
