package process

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func startSleeper(t *testing.T) (identity Identity) {
	t.Helper()
	err := StartDetached(Command{Arguments: []string{"sleep", "600"}, Output: os.Stderr}, func(started Identity) error {
		identity = started
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = identity.SendSignal(syscall.SIGKILL) })
	return identity
}

func TestSignalsChangeTheState(t *testing.T) {
	identity := startSleeper(t)
	for _, step := range []struct {
		signal   syscall.Signal
		expected State
	}{{syscall.SIGSTOP, Paused}, {syscall.SIGCONT, Running}, {syscall.SIGKILL, Exited}, {syscall.SIGKILL, Exited}} {
		if err := identity.SendSignal(step.signal); err != nil {
			t.Fatal(err)
		}
		for deadline := time.Now().Add(time.Minute); identity.GetState() != step.expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("state after %v is %d, expected %d", step.signal, identity.GetState(), step.expected)
			}
		}
	}
}

func TestReusedPIDReceivesNoSignal(t *testing.T) {
	identity := startSleeper(t)
	earlier := Identity{PID: identity.PID, StartTime: "an earlier start time"}
	if err := earlier.SendSignal(syscall.SIGKILL); err != nil || earlier.GetState() != Exited {
		t.Fatalf("the earlier process has state %d and error %v, expected Exited and none", earlier.GetState(), err)
	}
	if identity.WaitForExit(t.Context(), 100*time.Millisecond) {
		t.Fatal("the process that reuses the PID was killed")
	}
}

func TestUnrecordedProcessNeverRunsItsProgram(t *testing.T) {
	markerPath := filepath.Join(t.TempDir(), "marker")
	errRecord := errors.New("the record was not written")
	var identity Identity
	err := StartDetached(Command{Arguments: []string{"touch", markerPath}, Output: os.Stderr}, func(started Identity) error {
		identity = started
		return errRecord
	})
	if !errors.Is(err, errRecord) || !identity.WaitForExit(t.Context(), time.Minute) {
		t.Fatalf("error %v and state %d, expected the record's error and Exited", err, identity.GetState())
	}
	if _, err := os.Stat(markerPath); err == nil {
		t.Fatal("the program ran")
	}
}
