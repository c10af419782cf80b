package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/httpclient"
)

// idleConnectionCount lets overlapping operations, as in a churn, reuse their connections to a host.
const idleConnectionCount = 4

// maxLabelLength is the limit of RFC 1035 on one part of a host name.
const maxLabelLength = 63

// ErrOtherAPIVersion is the error for every call to an agent that serves another version of the API.
var ErrOtherAPIVersion = errors.New("the agent has another API version: restart it with this snownet binary, which leaves its validators running (see docs/upgrade.md)")

// ErrOtherCredential is the error for an agent whose certificate is from another authority.
var ErrOtherCredential = errors.New("the agent has another credential: run 'snownet credential sync' if it has missed a rotation, " +
	"attach a new file if this directory has, or else install this network's credential.pem there")

// ParseAddress checks HOST or HOST:PORT, and returns it with a port. Its error leaves out text, which may be a line of a secret file.
func ParseAddress(text string) (string, error) {
	hostName, port, err := net.SplitHostPort(text)
	if err != nil {
		hostName, port = text, DefaultPort
		if unbracketed, _, err := net.SplitHostPort(text + ":" + DefaultPort); err == nil {
			hostName = unbracketed
		}
	}
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	// A key in hexadecimal exceeds a DNS label, and must reach neither a resolver nor a message.
	hasLongLabel := slices.ContainsFunc(strings.Split(hostName, "."), func(label string) bool { return len(label) > maxLabelLength })
	if !host.IsHostName(hostName) || hasLongLabel || portErr != nil || portNumber == 0 {
		return "", errors.New("an agent address must be HOST or HOST:PORT")
	}
	return net.JoinHostPort(hostName, strconv.FormatUint(portNumber, 10)), nil
}

// NewHTTPClient returns a client that authenticates to agents with the current credential of source. connectTimeout
// limits the TCP and the TLS handshake, so that a dead host fails long calls early too.
func NewHTTPClient(dialer httpclient.Dialer, source *credential.Source, connectTimeout time.Duration) *http.Client {
	return &http.Client{Transport: source.NewTransport(func(own *credential.Credential) http.RoundTripper {
		return NewTransport(dialer, func(address string) *tls.Config { return own.AgentTLSConfig(address, false) }, connectTimeout)
	})}
}

// NewTransport returns the transport of NewHTTPClient for one credential. getConfig gets an agent's address.
func NewTransport(dialer httpclient.Dialer, getConfig func(address string) *tls.Config, connectTimeout time.Duration) *http.Transport {
	return &http.Transport{
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCtx, cancelDial := context.WithTimeout(ctx, connectTimeout)
			defer cancelDial()
			connection, err := dialer.DialContext(dialCtx, network, address)
			if err != nil {
				return nil, err
			}
			handshakeCtx, cancelHandshake := context.WithTimeout(ctx, connectTimeout)
			defer cancelHandshake()
			encrypted := tls.Client(connection, getConfig(address))
			if err := encrypted.HandshakeContext(handshakeCtx); err != nil {
				_ = connection.Close()
				return nil, &net.OpError{Op: "TLS handshake", Err: err}
			}
			return encrypted, nil
		},
		MaxIdleConnsPerHost: idleConnectionCount,
		IdleConnTimeout:     serverIdleTimeout / 2,
	}
}

// Client is the host.Host of another machine. It is safe for concurrent use.
type Client struct {
	httpClient  *http.Client
	address     string
	genesisHash chain.Hash
	// hostID and findAddress are the arguments of ExpectHost.
	hostID      string
	findAddress func(hostID string) string
}

// NewClient returns a client of the agent at address. Unless genesisHash is zero, an agent that
// holds another network refuses its calls.
func NewClient(httpClient *http.Client, address string, genesisHash chain.Hash) *Client {
	return &Client{httpClient: httpClient, address: address, genesisHash: genesisHash}
}

// Describe implements host.Host.
func (c *Client) Describe(ctx context.Context) (host.Description, error) {
	return postJSON[host.Description](ctx, c, "calls/"+callDescribe, struct{}{})
}

// Install implements host.Host.
func (c *Client) Install(ctx context.Context, installation host.Installation) error {
	_, err := postJSON[struct{}](ctx, c, "calls/"+callInstall, installation)
	return err
}

// ReadFile implements host.Host.
func (c *Client) ReadFile(ctx context.Context, file host.File) (io.ReadCloser, error) {
	return c.sendRequest(ctx, http.MethodGet, formatFilePath(file), nil)
}

// WriteFile implements host.Host.
func (c *Client) WriteFile(ctx context.Context, file host.File, contents io.Reader) error {
	body, err := c.sendRequest(ctx, http.MethodPut, formatFilePath(file), io.NopCloser(contents))
	if err != nil {
		return err
	}
	return body.Close()
}

// CopyFile makes the agent fetch a shared file from the agent at sourceAddress.
func (c *Client) CopyFile(ctx context.Context, file host.File, sourceAddress string) error {
	_, err := postJSON[struct{}](ctx, c, "calls/"+callCopyFile, copyRequest{File: file, SourceAddress: sourceAddress})
	return err
}

// CreateNodes implements host.Host.
func (c *Client) CreateNodes(ctx context.Context, request host.CreateRequest) ([]host.NodeInfo, error) {
	request.AdvertiseHost, _, _ = net.SplitHostPort(c.address)
	return postJSON[[]host.NodeInfo](ctx, c, "calls/"+callCreateNodes, request)
}

// ApplyAction implements host.Host.
func (c *Client) ApplyAction(ctx context.Context, request host.ActionRequest) ([]host.Failure, error) {
	if request.Action == host.Start || request.Action == host.Readdress || request.Action == host.Drain {
		request.AdvertiseHost, _, _ = net.SplitHostPort(c.address)
	}
	return postJSON[[]host.Failure](ctx, c, "calls/"+callApplyAction, request)
}

// GetStatus implements host.Host.
func (c *Client) GetStatus(ctx context.Context, request host.StatusRequest) ([]host.NodeStatus, error) {
	return postJSON[[]host.NodeStatus](ctx, c, "calls/"+callGetStatus, request)
}

// ReadLogs implements host.Host.
func (c *Client) ReadLogs(ctx context.Context, request host.LogRequest) ([]host.LogChunk, error) {
	return postJSON[[]host.LogChunk](ctx, c, "calls/"+callReadLogs, request)
}

// Uninstall implements host.Host.
func (c *Client) Uninstall(ctx context.Context) error {
	_, err := postJSON[struct{}](ctx, c, "calls/"+callUninstall, uninstallRequest{})
	return err
}

// UninstallDrained implements host.Host.
func (c *Client) UninstallDrained(ctx context.Context, conditions host.UninstallConditions) error {
	_, err := postJSON[struct{}](ctx, c, "calls/"+callUninstall, uninstallRequest{&conditions})
	return err
}

// RemoveRelease implements host.Host.
func (c *Client) RemoveRelease(ctx context.Context, name string) error {
	_, err := postJSON[struct{}](ctx, c, "calls/"+callRemoveRelease, name)
	return err
}

// RunTask implements host.Host. It sends only the task's name and the request.
func (c *Client) RunTask(ctx context.Context, task host.AnyTask, request json.RawMessage) (json.RawMessage, error) {
	return c.postBody(ctx, "tasks/"+url.PathEscape(task.GetName()), bytes.NewReader(request))
}

// RunInputTask implements host.Host.
func (c *Client) RunInputTask(ctx context.Context, task host.AnyTask, request json.RawMessage, input io.Reader) (json.RawMessage, error) {
	return c.postBody(ctx, "input-tasks/"+url.PathEscape(task.GetName()), io.MultiReader(bytes.NewReader(request), strings.NewReader("\n"), input))
}

func formatFilePath(file host.File) string {
	path := "files/" + url.PathEscape(string(file.Kind)) + "/" + file.Hash.String()
	if file.Kind == host.ReleaseFile {
		path += "?" + url.Values{"name": {file.Name}, "signature": {file.Signature}}.Encode()
	}
	return path
}

func postJSON[Response any](ctx context.Context, c *Client, path string, request any) (response Response, err error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	data, err := c.postBody(ctx, path, bytes.NewReader(encoded))
	if err != nil {
		return response, err
	}
	return response, json.Unmarshal(data, &response)
}

// postBody returns the whole body of a response with status 200.
func (c *Client) postBody(ctx context.Context, path string, request io.Reader) ([]byte, error) {
	body, err := c.sendRequest(ctx, http.MethodPost, path, request)
	if err != nil {
		return nil, err
	}
	response, err := io.ReadAll(body)
	return response, errors.Join(err, body.Close())
}

// sendRequest returns the body of a response with status 200, which the caller closes.
func (c *Client) sendRequest(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	ctx, endWatch := c.watchLiveness(ctx)
	responseBody, err := c.sendUnwatchedRequest(ctx, method, path, body)
	if err != nil {
		endWatch()
		return nil, err
	}
	return watchedBody{responseBody, endWatch}, nil
}

func (c *Client) sendUnwatchedRequest(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.address+"/v2/"+path, body)
	if err != nil {
		return nil, err
	}
	if !c.genesisHash.IsZero() {
		request.Header.Set(genesisHeader, c.genesisHash.String())
	}
	response, err := c.sendToExpectedHost(request)
	if _, isOtherCredential := errors.AsType[*tls.CertificateVerificationError](err); isOtherCredential {
		return nil, ErrOtherCredential
	} else if err != nil {
		// The URL adds nothing to the host's name, which the caller reports.
		return nil, cmp.Or(errors.Unwrap(err), err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotFound {
		return nil, ErrOtherAPIVersion
	}
	return nil, readError(response)
}
