package host

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// assignAddresses sets the addresses in current and config to those that the host has now.
// callerHost is the name by which the caller reaches the host, or "".
func (l *Local) assignAddresses(current *record, config *nodeconfig.Config, callerHost string) {
	advertiseHost := cmp.Or(l.options.AdvertiseHost, l.chooseAdvertiseHost(*config, callerHost))
	config.AdvertiseHost = advertiseHost
	config.PeerAddress, config.APIAddress = formatAddress(l.options.BindHost, current.PeerPort), formatAddress(l.options.BindHost, current.PeerPort+1)
	apiAddress := formatAddress(advertiseHost, current.PeerPort+1)
	current.PeerAddress, current.APIURL = formatAddress(advertiseHost, current.PeerPort), "http://"+apiAddress
	if own, err := l.readNodeCredential(); err == nil { // Otherwise the node exits, and names the cause.
		current.APIURL = own.FormatAPIURL(apiAddress)
	}
}

func (l *Local) readdressNode(ctx context.Context, current *record, callerHost string) error {
	config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
	if err != nil {
		return err
	}
	previous := current.PeerAddress
	if l.assignAddresses(current, &config, callerHost); current.PeerAddress == previous {
		return nil
	}
	if err := current.stopProcess(ctx, syscall.SIGTERM); err != nil {
		return err
	}
	return errors.Join(l.writeConfig(current, config), current.write())
}

// chooseAdvertiseHost keeps the host of the previous configuration while it leads to this machine,
// so that an operator who calls through a tunnel changes no address.
func (l *Local) chooseAdvertiseHost(previous nodeconfig.Config, callerHost string) string {
	previousBindHost, _, _ := net.SplitHostPort(previous.PeerAddress)
	switch {
	case previous.AdvertiseHost == "":
		return cmp.Or(callerHost, l.options.BindHost)
	case callerHost != "" && callerHost != previous.AdvertiseHost && !l.listensOn(previous.AdvertiseHost):
		return callerHost
	case previous.AdvertiseHost == previousBindHost && !isWildcardHost(l.options.BindHost):
		return l.options.BindHost
	}
	return previous.AdvertiseHost
}

// listensOn reports whether hostName is an address of this machine that Options.BindHost covers. A
// name that this machine alone maps to a loopback address is not.
func (l *Local) listensOn(hostName string) bool {
	if !isWildcardHost(l.options.BindHost) {
		return hostName == l.options.BindHost
	}
	addresses, _ := l.Environment.Transport.LookupIP(context.Background(), hostName) // An unknown name has none.
	_, parseErr := netip.ParseAddr(hostName)
	return slices.ContainsFunc(addresses, func(ip netip.Addr) bool {
		return l.Environment.Transport.IsLocalIP(ip.Unmap()) && (parseErr == nil || !ip.IsLoopback())
	})
}

func isWildcardHost(hostName string) bool { return net.ParseIP(hostName).IsUnspecified() }

func formatAddress(hostName string, port int) string {
	return net.JoinHostPort(hostName, strconv.Itoa(port))
}
