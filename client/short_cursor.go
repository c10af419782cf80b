package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// Release 4 refuses a cursor with a position, such as after a rollback. There a request of its own proves that position.

// shortCursor is a cursor without its position, which the chain of epoch has.
type shortCursor struct {
	text  string
	epoch uint32
}

// shortenCursor follows a request with the cursor after, whose error was cause. It returns cause, unless release 4 would give that.
func (c *Client) shortenCursor(ctx context.Context, after string, cause error) (*shortCursor, error) {
	fields := strings.SplitN(after, "-", 3)
	position, err := ParsePosition(fields[len(fields)-1])
	if !HasCode(cause, CodeMalformed) || len(fields) < 3 || err != nil {
		return nil, cause
	}
	network, err := c.WithTracker(NewPositionTracker(position)).GetNetwork(ctx)
	if apiError, ok := errors.AsType[*Error](err); ok && apiError.Code == CodeChainReplaced {
		apiError.ResumeCursor = "1-0" // That release does not say where the chains part.
	}
	if err != nil {
		return nil, err
	} else if network.Unconfirmed {
		return nil, newUnconfirmedError("the cursor's chain", network.AcceptedHeight)
	}
	return &shortCursor{fields[0] + "-" + fields[1], network.Position.Epoch}, nil
}

// extendCursors gives the position of page, which follows s, to its cursors.
func (s *shortCursor) extendCursors(page *StatementPage) error {
	if page.Position.Epoch != s.epoch {
		return fmt.Errorf("the node went from epoch %d to epoch %d after it proved the cursor; repeat the request", s.epoch, page.Position.Epoch)
	} else if strings.Count(page.NextCursor, "-") > 1 {
		return nil
	}
	page.NextCursor += "-" + page.Position.String()
	for index := range page.Transfers {
		page.Transfers[index].Cursor += "-" + page.Position.String()
	}
	return nil
}
