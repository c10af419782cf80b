package host

import (
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// ReadNodeConfig returns the configuration with which the named node starts.
func (l *Local) ReadNodeConfig(name string) (nodeconfig.Config, error) {
	current, err := l.readRecord(name)
	if err != nil {
		return nodeconfig.Config{}, err
	}
	return statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
}
