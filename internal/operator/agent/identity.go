package agent

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
)

const (
	// hostIDHeader has the expected host ID in a request, and the agent's own in a refusal.
	hostIDHeader = "Snownet-Host"
	// placeholderDomain is reserved by RFC 2606, so no real host has a name in it.
	placeholderDomain = ".invalid"
)

// ErrOtherHost is the cause of the error for an address at which another host of the network answers.
var ErrOtherHost = errors.New("another host has its address")

var errPlaceholderAddress = errors.New("its address is unknown, because another host has taken the last one")

// FormatPlaceholderAddress returns the address for a host whose real one is unknown. A Client neither resolves nor dials it.
func FormatPlaceholderAddress(label string) string {
	return net.JoinHostPort(strings.ToLower(label)+placeholderDomain, DefaultPort)
}

// ExpectHost makes calls fail without effect if another known host answers in place of the one with hostID.
// findAddress returns the recorded address of a host ID, or "". An agent with an unknown ID is served, since
// it has replaced the host. Call ExpectHost before any other method.
func (c *Client) ExpectHost(hostID string, findAddress func(hostID string) string) {
	c.hostID, c.findAddress = hostID, findAddress
}

// sendToExpectedHost applies ExpectHost to every request that can be sent twice, which excludes uploads.
func (c *Client) sendToExpectedHost(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Hostname(), placeholderDomain) {
		return nil, errPlaceholderAddress
	}
	if c.hostID == "" || request.GetBody == nil {
		return c.httpClient.Do(request)
	}
	checked := request.Clone(request.Context())
	checked.Header.Set(hostIDHeader, c.hostID)
	response, err := c.httpClient.Do(checked)
	if err != nil || response.StatusCode != http.StatusPreconditionFailed {
		return response, err
	}
	_ = response.Body.Close()
	if address := c.findAddress(response.Header.Get(hostIDHeader)); address != "" {
		return nil, fmt.Errorf("%w, the one that was at %s: run 'snownet up' to record that", ErrOtherHost, address)
	}
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return c.httpClient.Do(request)
}
