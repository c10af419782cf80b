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

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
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
	errLockedOut = errors.New("nothing was changed, because another directory may have rotated the credentials: attach its operator.json. " +
		"If none has, install this directory's credential.pem on the hosts that have another")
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
	if count := len(collections.Filter(slices.Collect(maps.Values(s.failures)), isOtherCredential)); count > 0 && count >= len(s.states) {
		return errors.Join(plan.JoinHostFailures(s.failures), errLockedOut)
	}
	return nil
}

func (s *session) beginRotation() error {
	if len(s.failures) > 0 && len(s.states) == 0 {
		return errors.Join(plan.JoinHostFailures(s.failures), errors.New("no rotation was begun, because no host answers"))
	}
	return s.storeMerged(s.owner.BeginRotation())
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
		if next != s.owner && !isForced && slices.ContainsFunc(next.ListGrants(), func(grant credential.Grant) bool { return grant.Name == name && grant.Role == credential.Host }) {
			if err := s.checkHostIsRevocable(ctx, name); err != nil {
				return fmt.Errorf("nothing was revoked: %w", err)
			}
		}
		return s.store(next)
	})
}

// checkHostIsRevocable fails if revoking the named host credential would cut off too many nodes, or any on a host that stays.
func (s *session) checkHostIsRevocable(ctx context.Context, name string) error {
	var outdated []string
	for _, state := range s.states {
		for node, holder := range state.NodeHolders {
			if state.Name != name && (holder == name || holder == "") {
				outdated = append(outdated, node)
			}
		}
	}
	if slices.Sort(outdated); len(outdated) > 0 {
		return fmt.Errorf("%s started before their agent got another credential, and may still use %q: restart them first, as 'snownet restart --all' does", inventory.FormatNames(outdated), name)
	}
	addresses := s.listHosts(func(state credential.HostState) bool { return state.Name == name })
	if len(addresses) == 0 && name != credential.SharedHostName { // Any node out of reach may have the shared one.
		return nil
	}
	statuses, err := s.collectStatuses(ctx)
	return cmp.Or(err, predictCoverage(statuses, addresses).checkCutoff())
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
		// The record comes first, so that every credential which exists can be revoked. It uses up the name, so the path is tried before.
		if err := cmp.Or(statefile.Write(network.Environment.Files, filepath.Clean(outputPath), nil), network.Environment.Files.Remove(filepath.Clean(outputPath))); err != nil {
			return plan.NewOptionError("--output: %w", err)
		} else if err := s.store(next); err != nil {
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
