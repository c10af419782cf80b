// Package agent serves a host.Local to other machines, and provides the client that implements
// host.Host for them.
//
// The protocol is HTTP over mutual TLS, and the caller's certificate has its role. Its version is in the path:
//
//	POST /v2/calls/NAME         one method of host.Host, with JSON bodies
//	POST /v2/tasks/NAME         one host.Task that is compiled into the agent
//	POST /v2/input-tasks/NAME   one host.InputTask: a line of JSON, then the input
//	GET  /v2/files/KIND/HASH    host.Host.ReadFile
//	PUT  /v2/files/KIND/HASH    host.Host.WriteFile
//
// A failed call has a status other than 200 and its message as the body, and may name its cause in Snownet-Cause. The Snownet-Genesis
// header names the caller's network, and an agent that holds another network refuses the call. The
// Snownet-Host header names a host ID, and an agent with another one answers 412 with its own. A
// caller without the role for a call gets 403. No call carries a command or a path.
package agent

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/httpserver"
	"rowena.example/snownet/internal/platform/transport"
)

const (
	// DefaultPort is the port of an agent address that names none.
	DefaultPort = "7400"

	// credentialUpdateFileName is in the root directory.
	credentialUpdateFileName = "credential-update.pem"

	genesisHeader = "Snownet-Genesis"
	// Larger bodies are refused. The largest call carries the genesis of chain.MaxRosterSize validators.
	maxCallSize = 16 << 20
	maxTaskSize = 1 << 30
	// inputBufferSize also bounds the request of an input task.
	inputBufferSize = 64 << 10

	// handshakeTimeout limits the set-up of a connection from a caller, or to the source of a file.
	handshakeTimeout  = 30 * time.Second
	resolveTimeout    = 2 * time.Second
	serverIdleTimeout = 2 * time.Minute
	shutdownTimeout   = 15 * time.Second
)

// The names of the calls.
const (
	callDescribe         = "describe"
	callInstall          = "install"
	callCopyFile         = "copy-file"
	callCreateNodes      = "create-nodes"
	callApplyAction      = "apply-action"
	callGetStatus        = "get-status"
	callReadLogs         = "read-logs"
	callRemoveRelease    = "remove-release"
	callUninstall        = "uninstall"
	callReadCredential   = "read-credential"
	callUpdateCredential = "update-credential"
	callSharePolicy      = "share-policy"
	callFetchPolicy      = "fetch-policy"
	callOfferPolicy      = "offer-policy"
)

type copyRequest struct {
	File          host.File `json:"file"`
	SourceAddress string    `json:"source_address"`
}

type uninstallRequest struct {
	Conditions *host.UninstallConditions `json:"conditions,omitempty"`
}

// Server is one host's agent.
type Server struct {
	// Tasks are the only tasks that the agent runs. ViewerTasks are those of them that change nothing, and
	// that a viewer may run too. Set both before calling Serve.
	Tasks, ViewerTasks []host.AnyTask

	local      *host.Local
	hostID     string
	executable string
	logger     *slog.Logger
	// updateMutex serializes updateCredential.
	updateMutex sync.Mutex
}

// NewServer returns the agent of options.RootDirectory. It copies the running program to
// host.DefaultRelease, unless nodes may depend on an earlier copy.
func NewServer(options host.Options, logger *slog.Logger) (*Server, error) {
	var rootErr, credentialErr error
	options.RootDirectory, rootErr = filepath.Abs(options.RootDirectory)
	options.CredentialFile, credentialErr = filepath.Abs(options.CredentialFile)
	executable, executableErr := options.Environment.ApplyDefaults().GetExecutable()
	if err := errors.Join(rootErr, credentialErr, executableErr); err != nil {
		return nil, err
	}
	options.CredentialUpdateFile = filepath.Join(options.RootDirectory, credentialUpdateFileName)
	local := host.NewLocal(options)
	if _, err := local.Credential.ReadLatest(); err != nil {
		return nil, fmt.Errorf("%w; pass --credential with the credential.pem that 'snownet init' wrote", err)
	}
	// A reinstalled host may hold restored data directories, but neither a network nor a default release.
	genesisHash, genesisErr := local.GetGenesisHash()
	releases, releasesErr := local.ListReleases()
	hasDefault := slices.ContainsFunc(releases, func(release host.Release) bool { return release.Name == host.DefaultRelease })
	if isReinstalled := genesisErr == nil && releasesErr == nil && genesisHash.IsZero() && !hasDefault; isReinstalled || !local.HasNodes() {
		if err := local.AddRelease(host.DefaultRelease, executable); err != nil {
			return nil, err
		}
	}
	if err := local.CreateID(); err != nil {
		return nil, err
	}
	// This hashes the releases, so that the first call need not.
	if _, err := local.ListReleases(); err != nil {
		return nil, err
	}
	hostID, _ := local.ReadID() // Describe reports a damaged file, and the validators still need their agent.
	return &Server{local: local, hostID: hostID, executable: executable, logger: logger}, nil
}

// Serve answers calls and supervises the host's validators until ctx ends. They keep running afterwards.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	server := &http.Server{
		Handler: s.buildHandler(), ReadHeaderTimeout: handshakeTimeout, IdleTimeout: serverIdleTimeout,
		ErrorLog: httpserver.NewErrorLog(s.logger), ConnState: httpserver.LimitUnusedConnections(descriptors.GetBudget().PeerStreams),
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() {
		s.fetchPolicyFromRegistry(ctx, startPeerCount, startFetchTimeout) // The host may have missed a change while it was off.
		workers.Go(func() { s.followPolicy(ctx) })
		s.local.Supervise(ctx, s.logger)
	})
	defer cleanup.Begin(ctx)()
	return httpserver.Serve(ctx, server, tls.NewListener(listener, &tls.Config{GetConfigForClient: s.getTLSConfig}), shutdownTimeout)
}

// listRoutes returns every call, with the roles that may make it.
func (s *Server) listRoutes() routeTable {
	routes := routeTable{}
	handleCall(routes, callDescribe, readers, func(ctx context.Context, _ struct{}) (host.Description, error) { return s.local.Describe(ctx) })
	handleCall(routes, callInstall, operators, func(ctx context.Context, installation host.Installation) (struct{}, error) {
		return struct{}{}, s.local.Install(ctx, installation)
	})
	handleCall(routes, callCopyFile, operators, s.copyFile)
	handleCall(routes, callCreateNodes, operators, func(ctx context.Context, request host.CreateRequest) ([]host.NodeInfo, error) {
		request.AdvertiseHost = replaceLoopbackName(ctx, s.local.Environment.Transport, request.AdvertiseHost)
		return s.local.CreateNodes(ctx, request)
	})
	handleCall(routes, callRemoveRelease, operators, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, s.local.RemoveRelease(ctx, name)
	})
	handleCall(routes, callApplyAction, operators, func(ctx context.Context, request host.ActionRequest) ([]host.Failure, error) {
		if len(request.Names) == 0 {
			return nil, fmt.Errorf("action %q has no names: list the nodes that it applies to", request.Action)
		}
		s.logger.Info("apply action", "action", request.Action, "nodes", request.Names)
		request.AdvertiseHost = replaceLoopbackName(ctx, s.local.Environment.Transport, request.AdvertiseHost)
		return s.local.ApplyAction(ctx, request)
	})
	handleCall(routes, callGetStatus, readers, s.local.GetStatus)
	handleCall(routes, callReadLogs, readers, s.local.ReadLogs)
	handleCall(routes, callUninstall, operators, func(ctx context.Context, request uninstallRequest) (struct{}, error) {
		return struct{}{}, s.uninstall(ctx, request)
	})
	handleCall(routes, callReadCredential, owners, s.readCredential)
	handleCall(routes, callUpdateCredential, owners, s.applyOwnersUpdate)
	handleCall(routes, callSharePolicy, hosts, s.sharePolicy)
	handleCall(routes, callOfferPolicy, hosts, s.acceptPolicy)
	handleCall(routes, callFetchPolicy, operators, s.fetchPolicy)
	for _, task := range s.Tasks {
		roles := operators
		if slices.ContainsFunc(s.ViewerTasks, func(other host.AnyTask) bool { return other.GetName() == task.GetName() }) {
			roles = readers
		}
		routes["POST /v2/tasks/"+task.GetName()] = route{roles, newJSONHandler(maxTaskSize, func(ctx context.Context, request json.RawMessage) (json.RawMessage, error) {
			return s.local.RunTask(ctx, task, request)
		})}
		routes["POST /v2/input-tasks/"+task.GetName()] = route{roles, s.newInputTaskHandler(task)}
	}
	routes["GET /v2/files/{kind}/{hash}"] = route{fileReaders, newFileHandler(s.sendFile)}
	routes["PUT /v2/files/{kind}/{hash}"] = route{operators, newFileHandler(func(_ http.ResponseWriter, request *http.Request, file host.File) error {
		return s.local.WriteFile(request.Context(), file, request.Body)
	})}
	return routes
}

// uninstall leaves the host as NewServer does one without nodes. The deleted network's default release may be obsolete.
func (s *Server) uninstall(ctx context.Context, request uninstallRequest) (err error) {
	if request.Conditions != nil {
		err = s.local.UninstallDrained(ctx, *request.Conditions)
	} else {
		err = s.local.Uninstall(ctx)
	}
	if err == nil {
		if err := s.local.AddRelease(host.DefaultRelease, s.executable); err != nil {
			s.logger.Warn("renew the default release", "error", err)
		}
	}
	return err
}

// ListPatterns returns the http.ServeMux pattern of every call.
func (s *Server) ListPatterns() []string { return slices.Sorted(maps.Keys(s.listRoutes())) }

func (s *Server) buildHandler() http.Handler {
	mux := http.NewServeMux()
	for pattern, served := range s.listRoutes() {
		mux.Handle(pattern, s.requireRole(served))
	}
	// A Client takes status 404 for another API version, so this agent never sends it.
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, fmt.Sprintf("the agent does not serve %s: use the same snownet binary for commands and agents", request.URL.Path), http.StatusNotImplemented)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkCallerNetwork(request.Header.Get(genesisHeader)); err != nil {
			writeError(writer, err, http.StatusConflict)
			return
		}
		if expectedID := request.Header.Get(hostIDHeader); expectedID != "" && s.hostID != "" && expectedID != s.hostID {
			// A caller that is still sending could otherwise get a reset in place of the response.
			_, _ = io.Copy(io.Discard, io.LimitReader(request.Body, maxTaskSize))
			writer.Header().Set(hostIDHeader, s.hostID)
			writer.WriteHeader(http.StatusPreconditionFailed)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

// replaceLoopbackName returns hostName, unless this machine resolves it to loopback addresses only
// although the call came in on another. It then returns that address. Debian maps a machine's own
// name to 127.0.1.1, where no peer can reach it.
func replaceLoopbackName(ctx context.Context, resolver transport.Host, hostName string) string {
	local, _ := ctx.Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if hostName == "" || local == nil || local.IP.IsLoopback() {
		return hostName
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	addresses, err := resolver.LookupIP(ctx, hostName)
	if err != nil || slices.ContainsFunc(addresses, func(address netip.Addr) bool { return !address.IsLoopback() }) {
		return hostName
	}
	return local.IP.String()
}

// checkCallerNetwork lets a caller without a network pass, as when it creates one or attaches.
func (s *Server) checkCallerNetwork(header string) error {
	if header == "" {
		return nil
	}
	var genesisHash chain.Hash
	if err := genesisHash.UnmarshalText([]byte(header)); err != nil {
		return fmt.Errorf("header %s: %w", genesisHeader, err)
	}
	return s.local.CheckNetwork(genesisHash)
}

func (s *Server) sendFile(writer http.ResponseWriter, request *http.Request, file host.File) error {
	contents, err := s.local.ReadFile(request.Context(), file)
	if err != nil {
		return err
	}
	// The receiver's hash check detects a copy that ends early.
	_, _ = io.Copy(writer, contents)
	return contents.Close()
}

func (s *Server) copyFile(ctx context.Context, request copyRequest) (struct{}, error) {
	address, err := ParseAddress(request.SourceAddress)
	if err != nil {
		return struct{}{}, err
	}
	httpClient := NewHTTPClient(s.local.Environment.Transport, s.local.Credential, handshakeTimeout)
	defer httpClient.CloseIdleConnections()
	contents, err := NewClient(httpClient, address, chain.Hash{}).ReadFile(ctx, request.File)
	if err != nil {
		return struct{}{}, fmt.Errorf("read the %s file from %s: %w", request.File.Kind, address, err)
	}
	return struct{}{}, errors.Join(s.local.WriteFile(ctx, request.File, contents), contents.Close())
}

func handleCall[Request, Response any](routes routeTable, name string, roles []credential.Role, call func(context.Context, Request) (Response, error)) {
	routes["POST /v2/calls/"+name] = route{roles, newJSONHandler(maxCallSize, call)}
}

func newJSONHandler[Request, Response any](maxSize int64, call func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		// Reading to the end of the body lets the server notice a caller that goes away.
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxSize))
		var argument Request
		if err == nil {
			err = json.Unmarshal(body, &argument)
		}
		if err != nil {
			http.Error(writer, "decode request: "+err.Error(), http.StatusBadRequest)
			return
		}
		response, err := call(request.Context(), argument)
		if err != nil {
			writeError(writer, err, http.StatusUnprocessableEntity)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		if encoded, isEncoded := any(response).(json.RawMessage); isEncoded {
			_, _ = writer.Write(encoded) // The encoder would scan and copy it.
			return
		}
		_ = json.NewEncoder(writer).Encode(response)
	}
}

func (s *Server) newInputTaskHandler(task host.AnyTask) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		input := bufio.NewReaderSize(request.Body, inputBufferSize)
		line, err := input.ReadSlice('\n')
		var response json.RawMessage
		if err == nil {
			response, err = s.local.RunInputTask(request.Context(), task, bytes.Clone(line), input)
		}
		if err != nil {
			writeError(writer, err, http.StatusUnprocessableEntity)
			return
		}
		// With a known length, the caller gets the whole response even if the rest of its input is refused.
		writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
		_, _ = writer.Write(response)
	}
}

func newFileHandler(handle func(http.ResponseWriter, *http.Request, host.File) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		file := host.File{Kind: host.FileKind(request.PathValue("kind")), Name: request.URL.Query().Get("name"), Signature: request.URL.Query().Get("signature")}
		err := file.Hash.UnmarshalText([]byte(request.PathValue("hash")))
		if err == nil {
			err = handle(writer, request, file)
		}
		if err != nil {
			writeError(writer, err, http.StatusUnprocessableEntity)
		}
	}
}
