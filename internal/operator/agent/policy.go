package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/credential"
)

// A host that has missed a revocation or a change of the TLS setting gets the signed policy from other hosts.
const (
	// An agent asks startPeerCount hosts before it starts any node, which that delays by at most startFetchTimeout.
	startPeerCount    = 3
	startFetchTimeout = time.Second
	// Afterwards it asks one host every fetchInterval.
	fetchInterval = 5 * time.Second
	fetchTimeout  = 3 * time.Second
)

// credentialReport is the response to callReadCredential.
type credentialReport struct {
	credential.SignedPolicy
	NodeHolders map[string]string `json:"node_holders,omitempty"`
}

func (s *Server) readCredential(context.Context, struct{}) (credentialReport, error) {
	return credentialReport{s.getCredential().GetPolicy(), s.local.ListNodeHolders()}, nil
}

// updateCredential stores the update before it uses it. The nodes read the same file.
func (s *Server) updateCredential(_ context.Context, update credential.Update) (struct{}, error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	previous := s.getCredential()
	updated, err := previous.ApplyUpdate(update)
	if err != nil || updated == previous {
		return struct{}{}, err
	}
	if err = s.local.WriteCredentialUpdate(updated); err == nil {
		s.logger.Info("credential changed", "version", updated.GetVersion())
		_, err = s.local.Credential.ReadLatest()
	}
	return struct{}{}, err
}

func (s *Server) applyOwnersUpdate(ctx context.Context, update credential.Update) (struct{}, error) {
	if _, err := s.updateCredential(ctx, update); err != nil {
		return struct{}{}, err
	}
	if err := s.local.WriteMissedHosts(update.MissedHosts); err != nil {
		s.logger.Warn("record the hosts that have missed the change", "error", err)
	}
	return struct{}{}, nil
}

// acceptPolicy applies a policy that comes from another host.
func (s *Server) acceptPolicy(ctx context.Context, policy credential.SignedPolicy) (struct{}, error) {
	if s.getCredential().GetHolder().HasRole(credential.Owner) {
		return struct{}{}, errors.New("the host has the credential of an earlier release, which cannot verify a policy")
	}
	return s.updateCredential(ctx, credential.Update{Policy: policy})
}

// offerPolicy sends the policy to the hosts that have missed the owner's last update, since those may know no other
// host. servedCredentials maps an address to the last credential whose policy it has got.
func (s *Server) offerPolicy(ctx context.Context, own *credential.Credential, servedCredentials *sync.Map) {
	httpClient := NewHTTPClient(s.local.Environment.Transport, s.local.Credential, fetchTimeout)
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, address := range s.local.ReadMissedHosts() {
		if served, _ := servedCredentials.Load(address); served != own {
			workers.Go(func() {
				_, err := postJSON[struct{}](ctx, NewClient(httpClient, address, chain.Hash{}), "calls/"+callOfferPolicy, own.GetPolicy())
				if err == nil || errors.Is(err, credential.ErrOutdated) {
					servedCredentials.Store(address, own)
				}
			})
		}
	}
}

// maintainCredentialFiles keeps space for a revocation on a full disk, and keeps the root directory from holding the key
// of a credential that the host no longer uses.
func (s *Server) maintainCredentialFiles() {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	own := s.getCredential()
	if err := s.local.ReserveCredentialSpace(own); err != nil {
		s.logger.Debug("reserve space for the credential", "error", err)
	}
	if stored, err := s.local.ReadCredentialUpdate(); err == nil && stored.IsSameLineage(own) && stored.GetHolder() != own.GetHolder() {
		if err := s.local.WriteCredentialUpdate(own); err != nil {
			s.logger.Warn("replace the earlier certificate", "error", err)
		}
	}
}

// sharePolicy returns the policy if it is newer than the caller's. The secrets of an unfinished rotation come only
// from the owner, since the caller may hold the credential that the rotation ends.
func (s *Server) sharePolicy(_ context.Context, caller credential.Summary) (*credential.SignedPolicy, error) {
	if own := s.getCredential(); !own.IsRotating() && own.Summarize().CompareAge(caller) > 0 {
		return new(own.GetPolicy()), nil
	}
	return nil, nil
}

// fetchPolicy applies the newer policies of the agents at addresses. It fails only if it has applied none.
func (s *Server) fetchPolicy(ctx context.Context, addresses []string) (credential.Summary, error) {
	httpClient := NewHTTPClient(s.local.Environment.Transport, s.local.Credential, fetchTimeout)
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	previous, errs := s.getCredential().Summarize(), make([]error, len(addresses))
	var workers sync.WaitGroup
	for index, address := range addresses {
		workers.Go(func() {
			policy, err := postJSON[*credential.SignedPolicy](ctx, NewClient(httpClient, address, chain.Hash{}), "calls/"+callSharePolicy, previous)
			if err == nil && policy != nil {
				_, err = s.acceptPolicy(ctx, *policy)
			}
			if err != nil {
				errs[index] = fmt.Errorf("get the policy from %s: %w", address, err)
			}
		})
	}
	workers.Wait()
	if latest := s.getCredential().Summarize(); latest != previous {
		return latest, nil
	}
	return previous, cmp.Or(errs...)
}

func (s *Server) fetchPolicyFromRegistry(ctx context.Context, peerCount int, timeout time.Duration) {
	addresses := s.local.ListOtherHosts()
	if len(addresses) == 0 {
		return
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := s.fetchPolicy(ctx, addresses[:min(len(addresses), peerCount)]); err != nil && !errors.Is(err, context.Canceled) {
		s.logger.Debug("fetch the policy", "error", err)
	}
}

func (s *Server) followPolicy(ctx context.Context) {
	var servedCredentials sync.Map
	for s.maintainCredentialFiles(); clock.Sleep(ctx, fetchInterval); {
		s.maintainCredentialFiles()
		s.fetchPolicyFromRegistry(ctx, 1, fetchTimeout)
		if own := s.getCredential(); !own.IsRotating() {
			s.offerPolicy(ctx, own, &servedCredentials)
		}
	}
}

// ReadCredential returns the agent's policy, and the name that its certificate proves.
func (c *Client) ReadCredential(ctx context.Context) (state credential.HostState, err error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		state.Name = credential.ReadHolder(info.Conn.(*tls.Conn).ConnectionState().PeerCertificates[0]).Name
	}})
	report, err := postJSON[credentialReport](ctx, c, "calls/"+callReadCredential, struct{}{})
	state.Policy, state.NodeHolders = report.SignedPolicy, report.NodeHolders
	return state, err
}

// UpdateCredential makes the agent and its nodes apply update.
func (c *Client) UpdateCredential(ctx context.Context, update credential.Update) error {
	_, err := postJSON[struct{}](ctx, c, "calls/"+callUpdateCredential, update)
	return err
}

// FetchPolicy makes the agent get a newer policy from the agents at addresses, and returns the one that it then has.
func (c *Client) FetchPolicy(ctx context.Context, addresses []string) (credential.Summary, error) {
	return postJSON[credential.Summary](ctx, c, "calls/"+callFetchPolicy, addresses)
}
