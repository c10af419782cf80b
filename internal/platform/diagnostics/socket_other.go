//go:build !linux

package diagnostics

import (
	"context"
	"errors"
	"fmt"
	"net"
)

var errNoSocket = fmt.Errorf("profiles need Linux: %w", errors.ErrUnsupported)

func listen(string) (net.Listener, error) { return nil, errNoSocket }

func dial(context.Context, string, int) (net.Conn, error) { return nil, errNoSocket }
