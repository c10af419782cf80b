package host

import (
	"errors"
	"slices"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
)

// missedHostsFileName is in the root directory, and has the last credential.Update.MissedHosts.
const missedHostsFileName = "missed-hosts.json"

var errTLSIsDropped = errors.New("the node has run with TLS, and the host's new credential lacks it: run the owner's 'snownet down' and 'snownet up'")

// readNodeCredential returns the credential with which a node would start. If an older file has replaced the one that the
// agent uses, it first stores that one as an update, so that the nodes have the policy which the agent reports.
func (l *Local) readNodeCredential() (*credential.Credential, error) {
	latest, _ := l.Credential.ReadLatest() // Read returns the error of an unreadable file.
	stored, err := l.Credential.Read()
	if err != nil || latest == nil || !latest.IsNewer(stored) || l.options.CredentialUpdateFile == "" {
		return stored, err
	} else if err := l.WriteCredentialUpdate(latest); err != nil {
		return stored, nil // The caller judges the older policy.
	}
	return l.Credential.Read()
}

// checkTLSIsKept fails if a policy from 'snownet init' would open the API of a node that has required TLS.
func (l *Local) checkTLSIsKept(current *record) error {
	if own, err := l.readNodeCredential(); err == nil && own.GetVersion() == 1 && !own.UsesAPITLS() && (inventory.Node{APIURL: current.APIURL}).UsesAPITLS() {
		return errTLSIsDropped
	}
	return nil
}

// ReadCredentialUpdate reads Options.CredentialUpdateFile.
func (l *Local) ReadCredentialUpdate() (*credential.Credential, error) {
	return credential.Read(l.options.CredentialUpdateFile)
}

// WriteMissedHosts replaces the result of ReadMissedHosts.
func (l *Local) WriteMissedHosts(addresses []string) error {
	if len(addresses) == 0 {
		return statefile.RemoveTree(l.Environment.Files, l.getPath(missedHostsFileName))
	}
	return statefile.WriteJSON(l.Environment.Files, l.getPath(missedHostsFileName), addresses)
}

// ReadMissedHosts returns the agents that have missed the owner's last update, without those that have since been removed.
func (l *Local) ReadMissedHosts() []string {
	addresses, err := statefile.ReadJSON[[]string](l.getPath(missedHostsFileName))
	if err != nil { // Other hosts have the list too.
		return nil
	}
	listed := l.ListOtherHosts()
	for _, entry := range l.readRegistry().Hosts {
		if entry.IsRemoved && !slices.Contains(listed, entry.Address) {
			addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == entry.Address })
		}
	}
	return addresses
}

// summarizePolicy returns nil if the host has no usable credential.
func (l *Local) summarizePolicy() *credential.Summary {
	if own, err := l.readNodeCredential(); err == nil { // The nodes log the error.
		return new(own.Summarize())
	}
	return nil
}

// ListNodeHolders returns the name of the credential of each running node whose files are readable.
func (l *Local) ListNodeHolders() map[string]string {
	holders := map[string]string{}
	names, _ := l.resolveNames(nil)
	for _, name := range names {
		current, err := l.readRecord(name)
		if err != nil || !current.isAlive() {
			continue
		}
		config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
		if err != nil {
			continue
		}
		source := l.Credential
		if config.CredentialFile != l.options.CredentialFile {
			source = credential.NewSource(config.CredentialFile, "")
		}
		// A node keeps the credential of a file that has been deleted, so an empty name stands for any.
		if own, err := source.Read(); err == nil {
			holders[name] = own.GetHolder().Name
		} else if source != l.Credential {
			holders[name] = ""
		}
	}
	return holders
}

// ListOtherHosts returns the addresses of the network's other agents.
func (l *Local) ListOtherHosts() []string {
	if registry := l.readRegistry(); len(registry.Hosts) > 0 {
		return l.listOtherAddresses(registry)
	}
	addresses, _ := statefile.ReadJSON[[]string](l.getPath(policyPeersFileName)) // Most hosts lack the file.
	return addresses
}

func (l *Local) listOtherAddresses(registry inventory.SignedRegistry) (addresses []string) {
	ownID, _ := l.ReadID() // Without it, the list includes this agent.
	for hostID, entry := range registry.Hosts {
		if hostID != ownID && !entry.IsRemoved {
			addresses = append(addresses, entry.Address)
		}
	}
	slices.Sort(addresses)
	return addresses
}
