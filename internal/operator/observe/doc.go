// Package observe finds out what a network's hosts and nodes are doing, and waits for changes. It starts, stops and
// deletes nothing. It stores in the directory what it learns, such as a new address or another operator's node.
package observe
