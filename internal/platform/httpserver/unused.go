package httpserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// LimitUnusedConnections returns a ConnState hook that keeps at most maxCount connections which have
// sent no request yet, and closes the oldest. Under mutual TLS, those include all that have not authenticated.
func LimitUnusedConnections(maxCount int) func(net.Conn, http.ConnState) {
	var mutex sync.Mutex
	unused, elements := list.New(), map[net.Conn]*list.Element{}
	return func(connection net.Conn, state http.ConnState) {
		mutex.Lock()
		defer mutex.Unlock()
		if state == http.StateNew {
			if elements[connection] = unused.PushBack(connection); unused.Len() <= maxCount {
				return
			}
			connection = unused.Front().Value.(net.Conn)
			_ = connection.Close() // The server's goroutine sees the failure of its read.
		}
		if element := elements[connection]; element != nil {
			unused.Remove(element)
			delete(elements, connection)
		}
	}
}
