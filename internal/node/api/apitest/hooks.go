package apitest

// Point is a moment in a Backend call at which a test can force an event.
type Point int

// The values of Point.
const (
	BeforeDescribePending Point = iota
	AfterDescribePending
	AfterLookup
	AfterCountUndecidedKeys
	BeforeGetKeyTable
)

// SetHook makes the node call hook, without holding a lock, the next time that it passes point.
func (n *Node) SetHook(point Point, hook func()) { n.hooks.Store(point, hook) }

func (n *Node) runHook(point Point) {
	if hook, isSet := n.hooks.LoadAndDelete(point); isSet {
		hook.(func())()
	}
}
