package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
)

// The files in the directory of a client's credential.
const (
	TokenFileName = "token"
	CAFileName    = "ca.pem"
)

var (
	errLegacy    = errors.New("the credential is that of an earlier release, and has no roles: run 'snownet credential rotate' first")
	errLockedOut = errors.New("nothing was changed, because another directory may have rotated the credentials: attach its operator.json")
)

// runChange calls change, publishes the result, and reports the state after a failure too.
func runChange(ctx context.Context, network *apply.Executor, isForced, abandonsRotation bool, change func(*session) error) (report Report, err error) {
	err = runSession(ctx, network, nil, abandonsRotation, func(s *session) error {
		if err := s.checkNotLockedOut(); err != nil {
			return err
		} else if err := change(s); err != nil {
			return err
		}
		err := s.publish(ctx, isForced)
		if report = s.buildReport(); err != nil {
			return err
		}
		return s.checkComplete()
	})
	return report, err
}

// List describes the credentials, and changes no host.
func List(ctx context.Context, network *apply.Executor) (report Report, err error) {
	err = runSession(ctx, network, nil, false, func(s *session) error {
		report = s.buildReport()
		return nil
	})
	return report, err
}

// Sync updates the hosts that have missed a change, and finishes a rotation.
func Sync(ctx context.Context, network *apply.Executor, isForced bool) (Report, error) {
	return runChange(ctx, network, isForced, false, func(s *session) error { return s.checkHasRoles() })
}

func (s *session) checkHasRoles() error {
	if s.owner.IsLegacy() {
		return errLegacy
	}
	return nil
}

// Rotate replaces the authority, every certificate and the hosts' secrets, or finishes doing so.
func Rotate(ctx context.Context, network *apply.Executor, isForced bool) (Report, error) {
	return runChange(ctx, network, isForced, isForced, func(s *session) error {
		if s.owner.IsReplacingAuthority() {
			return nil
		} else if s.owner.IsRotating() { // A host's revocation is unfinished.
			if err := s.publish(ctx, isForced); err != nil {
				return err
			}
		}
		return s.beginRotation()
	})
}

// checkNotLockedOut keeps a directory that a rotation has locked out from taking over the few hosts that missed it.
func (s *session) checkNotLockedOut() error {
	if len(s.failures) >= len(s.states) && slices.ContainsFunc(slices.Collect(maps.Values(s.failures)), isOtherCredential) {
		return errors.Join(plan.JoinHostFailures(s.failures), errLockedOut)
	}
	return nil
}

func (s *session) beginRotation() error {
	if len(s.failures) > 0 && len(s.states) == 0 {
		return errors.Join(plan.JoinHostFailures(s.failures), errors.New("no rotation was begun, because no host answers"))
	}
	return s.store(s.owner.BeginRotation())
}

func isOtherCredential(err error) bool { return errors.Is(err, agent.ErrOtherCredential) }

// Revoke makes the network refuse the named credential. For a host's it also replaces the secrets that the host knows.
func Revoke(ctx context.Context, network *apply.Executor, name string, isForced bool) (Report, error) {
	return runChange(ctx, network, isForced, false, func(s *session) error {
		if err := s.checkHasRoles(); err != nil {
			return err
		}
		next, err := s.owner.Revoke(name)
		if err != nil {
			return err
		} else if name == credential.SharedHostName && len(s.group.Addresses) == 0 {
			return fmt.Errorf("no agent has another credential than %q: 'snownet credential rotate' replaces it", name)
		}
		if addresses := s.listHostsNamed(name); len(addresses) > 0 && !isForced {
			statuses, err := s.collectStatuses(ctx)
			if err != nil {
				return err
			}
			if err := predictCoverage(statuses, addresses).checkCutoff(); err != nil {
				return fmt.Errorf("nothing was revoked: %w", err)
			}
		}
		return s.store(next)
	})
}

// Issue writes a new credential for holder to outputPath, and returns the holder and that path. Both have defaults.
// A host gets a PEM file, an operator or a viewer a file for an attach, and a client a directory.
func Issue(ctx context.Context, network *apply.Executor, holder credential.Holder, outputPath string) (credential.Holder, string, error) {
	extension, isKnown := map[credential.Role]string{credential.Host: ".pem", credential.Operator: ".json", credential.Viewer: ".json", credential.Client: ""}[holder.Role]
	if !isKnown {
		return holder, "", plan.NewOptionError("role %q must be viewer, operator, host or client", holder.Role)
	}
	err := runSession(ctx, network, nil, false, func(s *session) error {
		if err := cmp.Or(s.checkNotLockedOut(), s.checkHasRoles()); err != nil {
			return err
		}
		holder.Name = cmp.Or(holder.Name, fmt.Sprint(holder.Role, s.owner.GetVersion()))
		outputPath = cmp.Or(outputPath, holder.Name+extension)
		if err := s.checkIssuable(holder, outputPath); err != nil {
			return err
		}
		next, issued, err := s.owner.Issue(holder)
		if err != nil {
			return err
		}
		// The record comes first, so that every credential which exists can be revoked.
		if err := s.store(next); err != nil {
			return err
		} else if err := s.writeIssued(holder.Role, issued, outputPath); err != nil {
			return err
		} else if err := s.publish(ctx, false); err != nil {
			return err
		}
		// A certificate is valid without a host's knowledge, and a client fails over.
		if err := s.checkComplete(); err != nil {
			network.ReportProgress("%v", err)
		}
		return nil
	})
	return holder, outputPath, err
}

func (s *session) checkIssuable(holder credential.Holder, outputPath string) error {
	isAttached := holder.HasRole(credential.Operator, credential.Viewer)
	if err := host.ValidateLabel("credential", holder.Name); err != nil {
		return plan.OptionError{Cause: err}
	} else if _, err := os.Lstat(outputPath); err == nil {
		return plan.NewOptionError("%s exists: move it away, or pass another --output", outputPath)
	} else if _, err := os.Stat(filepath.Dir(filepath.Clean(outputPath))); err != nil {
		return plan.NewOptionError("--output: %w", err)
	} else if isAttached && s.hasNetwork && len(s.group.Addresses) == 0 {
		return fmt.Errorf("a one-machine network has no agent to which a %s could attach", holder.Role)
	} else if holder.Role == credential.Operator {
		_, err := s.network.GetAccountSeed()
		return err
	}
	return nil
}

func (s *session) writeIssued(role credential.Role, issued credential.Issued, outputPath string) error {
	files := s.network.Environment.Files
	switch role {
	case credential.Host:
		return issued.Credential.Write(files, outputPath)
	case credential.Client:
		return errors.Join(statefile.Write(files, filepath.Join(outputPath, CAFileName), s.owner.EncodeAPIAuthorities()),
			statefile.Write(files, filepath.Join(outputPath, TokenFileName), []byte(issued.Token+"\n")))
	}
	return s.network.ExportOperatorFile(outputPath, issued.Credential, s.group.Addresses)
}

// Prepare precedes the start of nodes. It replaces the credential of releases 1 to 3, updates the hosts that have
// missed a change, those at extraAddresses included, and applies usesAPITLS unless that is nil. It only reports
// a failure that leaves the network usable. While the credentials are as Init wrote them, it calls no host.
func Prepare(ctx context.Context, network *apply.Executor, extraAddresses []string, usesAPITLS *bool) error {
	own, err := network.Credential.Read()
	if err != nil {
		if usesAPITLS == nil {
			return nil // The hosts or the nodes name the cause.
		}
		return err
	}
	isChanged := usesAPITLS != nil && *usesAPITLS != own.UsesAPITLS()
	if !isChanged && !own.IsLegacy() && (!own.IsOwner() || own.GetVersion() == 1 && !own.IsRotating()) {
		return nil
	}
	return reconcileHosts(ctx, network, extraAddresses, usesAPITLS, isChanged)
}

// FollowNodes is Prepare for a directory that statuses show to be outdated, because another one has changed the credentials.
func FollowNodes(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus) error {
	own, err := network.Credential.Read()
	isOutdated := err == nil && own.IsOwner() && slices.ContainsFunc(statuses, func(status inventory.NodeStatus) bool {
		return status.Detail != nil && status.Detail.CredentialVersion > own.GetVersion()
	})
	if !isOutdated {
		return nil
	}
	return reconcileHosts(ctx, network, nil, nil, false)
}

// MergeHostPolicies gives an owner's directory the changes since its operator file was copied. It changes no host.
func MergeHostPolicies(ctx context.Context, network *apply.Executor) error {
	if own, err := network.Credential.Read(); err != nil || !own.IsOwner() {
		return err
	}
	_, err := List(ctx, network)
	if errors.Is(err, credential.ErrForeignRotation) {
		network.ReportProgress("%v", err)
		return nil
	}
	return err
}

// reconcileHosts is the part of Prepare that calls the hosts. isChanged says that usesAPITLS contradicts the directory's policy.
func reconcileHosts(ctx context.Context, network *apply.Executor, extraAddresses []string, usesAPITLS *bool, isChanged bool) error {
	err := runSession(ctx, network, extraAddresses, false, func(s *session) error {
		if err := s.checkNotLockedOut(); err != nil {
			return err
		}
		if s.owner.IsLegacy() {
			if err := s.beginRotation(); err != nil {
				return err
			}
			network.ReportProgress("replacing the shared credential by one for each role. Earlier copies of %s stop working, so back it up again. Other operators must attach it, and nodes that are started by hand need the new %s",
				spec.OperatorFileName, spec.CredentialFileName)
		}
		if s.owner.IsRotating() {
			if err := s.publish(ctx, false); err != nil {
				return err
			}
		}
		if isChanged = usesAPITLS != nil && *usesAPITLS != s.owner.UsesAPITLS(); isChanged {
			statuses, err := s.collectStatuses(ctx)
			if err != nil {
				return err
			} else if slices.ContainsFunc(statuses, func(status inventory.NodeStatus) bool { return status.PID != 0 || status.Detail != nil }) {
				return plan.NewOptionError("--api-tls=%t contradicts the running network: run 'snownet down' first", *usesAPITLS)
			} else if err := s.store(s.owner.SetAPITLS(*usesAPITLS)); err != nil {
				return err
			}
		}
		err := s.updateHosts(ctx)
		if len(s.failures) > 0 && err == nil {
			network.ReportProgress("%s may lack credential version %d", inventory.FormatNames(slices.Sorted(maps.Keys(s.failures))), s.owner.GetVersion())
		}
		return err
	})
	if err != nil && !isChanged && !errors.Is(err, errLockedOut) && ctx.Err() == nil {
		network.ReportProgress("the credentials were not updated: %v", err)
		return nil
	}
	return err
}

// CheckNoPlainAPI fails if the API requires TLS, but one of statuses serves without it, because it lacks the policy.
func CheckNoPlainAPI(network *apply.Executor, statuses []inventory.NodeStatus) error {
	plain := collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		return status.Detail != nil && strings.HasPrefix(status.APIURL, "http://")
	})
	if own, err := network.Credential.Read(); err != nil || !own.IsOwner() || !own.UsesAPITLS() || len(plain) == 0 {
		return nil
	}
	return fmt.Errorf("the API of %s is plain HTTP, because the credential there is outdated: run 'snownet credential sync', or give a node that was started by hand the current %s",
		inventory.FormatNames(inventory.ListNames(plain)), spec.CredentialFileName)
}
