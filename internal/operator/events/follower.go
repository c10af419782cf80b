package events

import "slices"

// Follower keeps the events that it has read, so that they outlast the rotation of its Log. It is not
// safe for concurrent use, and its memory grows with the number of events.
type Follower struct {
	log      Log
	cursor   Cursor
	timeline Timeline
}

// NewFollower returns a Follower at the beginning of log.
func NewFollower(log Log) *Follower { return &Follower{log: log} }

// ReadAll returns the events of all earlier calls, and those appended since. The caller must not modify them.
func (f *Follower) ReadAll() (Timeline, error) {
	appended, next, err := f.log.Read(f.cursor)
	if err != nil {
		return nil, err
	}
	f.cursor, f.timeline = next, append(f.timeline, appended...)
	return slices.Clip(f.timeline), nil
}
