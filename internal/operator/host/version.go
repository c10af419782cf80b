package host

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"

	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/process"
)

const programName = "snownet"

// ProgramVersion is the output of 'snownet version --json'.
type ProgramVersion struct {
	Program   string `json:"program"`
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	// PeerProtocol must be the same in all running nodes of a network.
	PeerProtocol int `json:"peer_protocol"`
	// ReadsReceiverKeys is false for release 4.
	ReadsReceiverKeys bool `json:"reads_receiver_keys,omitempty"`
}

// GetProgramVersion describes the running binary.
func GetProgramVersion() ProgramVersion {
	version := ProgramVersion{
		Program: programName, Version: "unknown", GoVersion: runtime.Version(),
		Platform: runtime.GOOS + "/" + runtime.GOARCH, PeerProtocol: p2p.ProtocolVersion, ReadsReceiverKeys: true,
	}
	if build, ok := debug.ReadBuildInfo(); ok {
		version.Version = build.Main.Version
	}
	return version
}

// ReadProgramVersion runs the binary at the absolute binaryPath, and fails unless it is snownet.
func ReadProgramVersion(ctx context.Context, processes process.Table, binaryPath string) (version ProgramVersion, err error) {
	var output bytes.Buffer
	if err := processes.RunProgram(ctx, []string{binaryPath, "version", "--json"}, nil, &output, nil); err != nil {
		return ProgramVersion{}, fmt.Errorf("%s is not a snownet binary for this machine: %w", binaryPath, err)
	}
	if json.Unmarshal(output.Bytes(), &version) != nil || version.Program != programName {
		return ProgramVersion{}, fmt.Errorf("%s is not a snownet binary: 'version --json' printed %.80q", binaryPath, output.Bytes())
	}
	version.PeerProtocol = cmp.Or(version.PeerProtocol, 1) // The first release does not print it.
	return version, nil
}
