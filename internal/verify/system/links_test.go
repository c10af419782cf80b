package system

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/platform/transport/virtual"
)

// linkFault changes the traffic from some addresses to others.
type linkFault struct {
	sources, destinations []netip.Addr
	isOneWay              bool
	link                  virtual.Link
}

func (f *linkFault) appliesTo(source, destination netip.Addr) bool {
	isDirected := func(source, destination netip.Addr) bool {
		return slices.Contains(f.sources, source) && slices.Contains(f.destinations, destination)
	}
	return isDirected(source, destination) || !f.isOneWay && isDirected(destination, source)
}

// linkTable derives each link of a network from the machines' power and the faults. It is safe for concurrent use.
type linkTable struct {
	network *virtual.Network
	delay   time.Duration

	mutex     sync.Mutex
	addresses []netip.Addr
	isOff     map[netip.Addr]bool
	faults    map[*linkFault]bool
}

func newLinkTable(network *virtual.Network, delay time.Duration) *linkTable {
	return &linkTable{network: network, delay: delay, isOff: map[netip.Addr]bool{}, faults: map[*linkFault]bool{}}
}

func (t *linkTable) applyChange(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	for _, source := range t.addresses {
		for _, destination := range filterSlice(t.addresses, func(other netip.Addr) bool { return other != source }) {
			link := virtual.Link{Delay: t.delay, IsCut: t.isOff[source] || t.isOff[destination]}
			for fault := range t.faults {
				if fault.appliesTo(source, destination) {
					link.Delay, link.IsCut = max(link.Delay, fault.link.Delay), link.IsCut || fault.link.IsCut
				}
			}
			t.network.SetLink(source, destination, link)
		}
	}
}

func (t *linkTable) addAddress(ip netip.Addr) {
	t.applyChange(func() { t.addresses = append(t.addresses, ip) })
}

func (t *linkTable) setPower(ip netip.Addr, isOn bool) { t.applyChange(func() { t.isOff[ip] = !isOn }) }

func (t *linkTable) addFault(fault linkFault) (endFault func()) {
	t.applyChange(func() { t.faults[&fault] = true })
	return func() { t.applyChange(func() { delete(t.faults, &fault) }) }
}

func (t *linkTable) restoreAll() {
	t.applyChange(func() {
		clear(t.isOff)
		clear(t.faults)
	})
}

// isDisturbed reports whether ip is among the sources of a fault.
func (t *linkTable) isDisturbed(ip netip.Addr) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for fault := range t.faults {
		if slices.Contains(fault.sources, ip) {
			return true
		}
	}
	return false
}
