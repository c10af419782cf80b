package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"gocloud.dev/blob"
)

const (
	// stallTimeout ends an attempt that has made no progress for this long.
	stallTimeout = 20 * time.Second
	maxAttempts  = 3
	// maxCalls bounds the attempts of one Bucket that are in progress, those that have timed out included.
	maxCalls = 32
	// A write shows no progress, so it gets the time that its size takes at minWriteBytesPerSecond.
	minWriteBytesPerSecond = 128 << 10
	// progressBytes is the most that one read of a progressReader waits for.
	progressBytes = 1 << 20
)

// attempt is one try of a call of a Bucket.
type attempt struct {
	ctx   context.Context
	blobs *blob.Bucket
	// timer cancels ctx.
	timer *time.Timer
}

// extendTimeout gives the attempt stallTimeout plus extra from now on.
func (a attempt) extendTimeout(extra time.Duration) { a.timer.Reset(stallTimeout + extra) }

// progressReader extends the timeout of an attempt before each read.
type progressReader struct {
	attempt
	source io.Reader
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.extendTimeout(0)
	return r.source.Read(buffer[:min(len(buffer), progressBytes)])
}

// callBucket returns the result of the first of maxAttempts calls of run that succeeds, or whose error IsRepairable.
// After any other error it opens the location again, which reads the credentials and resolves the links anew.
func callBucket[T any](ctx context.Context, b *Bucket, run func(attempt) (T, error)) (value T, err error) {
	for range maxAttempts {
		previousErr := err
		if value, err = runAttempt(ctx, b, run); err == nil || IsRepairable(err) {
			break
		}
		if b.blobs.Store(nil); ctx.Err() != nil {
			return value, cmp.Or(previousErr, err)
		}
	}
	return value, err
}

func runAttempt[T any](ctx context.Context, b *Bucket, run func(attempt) (T, error)) (value T, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no answer within %s", stallTimeout)) })
	defer timer.Stop()
	select {
	case b.calls <- struct{}{}:
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-b.calls }()
		blobs, err := b.openBlobs(ctx)
		if err == nil {
			result, err = run(attempt{ctx, blobs, timer})
		}
		done <- err
	}()
	// A call on a directory ignores its context, so it is abandoned. One on S3 must finish, since it aborts its upload.
	var abandoned <-chan struct{}
	if b.directory != "" {
		abandoned = ctx.Done()
	}
	select {
	case err := <-done:
		if err == nil || ctx.Err() == nil {
			return result, err
		}
	case <-abandoned:
	}
	return value, context.Cause(ctx)
}
