package host

import (
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
)

// summarizePolicy returns nil if the host has no usable credential.
func (l *Local) summarizePolicy() *credential.Summary {
	if own, _ := l.Credential.ReadLatest(); own != nil { // The nodes log the error.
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
func (l *Local) ListOtherHosts() (addresses []string) {
	ownID, _ := l.ReadID() // Without it, the list includes this agent.
	for hostID, entry := range l.readRegistry().Hosts {
		if hostID != ownID && !entry.IsRemoved {
			addresses = append(addresses, entry.Address)
		}
	}
	return addresses
}
