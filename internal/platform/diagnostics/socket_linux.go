package diagnostics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
)

// ownerListener accepts only the connections of this process's user and of root.
type ownerListener struct{ net.Listener }

func listen(address string) (net.Listener, error) {
	listener, err := net.Listen("unix", address)
	return ownerListener{listener}, err
}

func (l ownerListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if peer, err := getPeerCredentials(connection); err == nil && (peer.Uid == 0 || int(peer.Uid) == os.Geteuid()) {
			return connection, nil
		}
		_ = connection.Close()
	}
}

// dial connects to address, if the process pid listens there.
func dial(ctx context.Context, address string, pid int) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("process %d serves no profiles: it is starting, has exited, or runs a release without them", pid)
	} else if err != nil {
		return nil, err
	}
	peer, err := getPeerCredentials(connection)
	if err == nil && int(peer.Pid) != pid {
		err = fmt.Errorf("process %d holds the socket %s, expected process %d", peer.Pid, address, pid)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func getPeerCredentials(connection net.Conn) (credentials *syscall.Ucred, err error) {
	raw, err := connection.(*net.UnixConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		credentials, err = syscall.GetsockoptUcred(int(descriptor), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	return credentials, cmp.Or(controlErr, err)
}
