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
	err := system.StartDetached(Command{Arguments: []string{"sleep", "600"}, OutputPath: os.DevNull}, func(started Identity) error {
		identity = started
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = system.SendSignal(identity, syscall.SIGKILL) })
	return identity
}

func TestSignalsChangeTheState(t *testing.T) {
	identity := startSleeper(t)
	for _, step := range []struct {
		signal   syscall.Signal
		expected State
	}{{syscall.SIGSTOP, Paused}, {syscall.SIGCONT, Running}, {syscall.SIGKILL, Exited}, {syscall.SIGKILL, Exited}} {
		if err := system.SendSignal(identity, step.signal); err != nil {
			t.Fatal(err)
		}
		for deadline := time.Now().Add(time.Minute); system.GetState(identity) != step.expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("state after %v is %d, expected %d", step.signal, system.GetState(identity), step.expected)
			}
		}
	}
}

func TestReusedPIDReceivesNoSignal(t *testing.T) {
	identity := startSleeper(t)
	earlier := Identity{PID: identity.PID, StartTime: "an earlier start time"}
	if err := system.SendSignal(earlier, syscall.SIGKILL); err != nil || system.GetState(earlier) != Exited {
		t.Fatalf("the earlier process has state %d and error %v, expected Exited and none", system.GetState(earlier), err)
	}
	if system.WaitForExit(t.Context(), identity, 100*time.Millisecond) {
		t.Fatal("the process that reuses the PID was killed")
	}
}

func TestUnrecordedProcessNeverRunsItsProgram(t *testing.T) {
	markerPath := filepath.Join(t.TempDir(), "marker")
	errRecord := errors.New("the record was not written")
	var identity Identity
	err := system.StartDetached(Command{Arguments: []string{"touch", markerPath}, OutputPath: os.DevNull}, func(started Identity) error {
		identity = started
		return errRecord
	})
	if !errors.Is(err, errRecord) || !system.WaitForExit(t.Context(), identity, time.Minute) {
		t.Fatalf("error %v and state %d, expected the record's error and Exited", err, system.GetState(identity))
	}
	if _, err := os.Stat(markerPath); err == nil {
		t.Fatal("the program ran")
	}
}

var system = Environment{}.ApplyDefaults()
