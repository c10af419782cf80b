// Package objectstoretest starts an S3 server for tests.
package objectstoretest

import (
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// BucketName is the one bucket of a server.
const BucketName = "snownet"

// StartServer runs minio on a loopback port until the test ends, puts its credentials in the environment, and returns its URL.
// It skips the test if minio is not installed.
func StartServer(t *testing.T) (endpoint string) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on the PATH")
	}
	address, directory := reserveAddress(t), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, BucketName), 0o700))
	for name, value := range map[string]string{
		"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "test-password", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": t.TempDir(),
		"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "test-password", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", address, directory)
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test kills it.
	endpoint = "http://" + address
	clocktest.WaitUntil(t, time.Minute, "the server takes writes", func() bool {
		response, err := http.Get(endpoint + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return endpoint
}

// reserveAddress returns a loopback address on which another process can listen. An accepted connection stays open on its
// port until the test ends, so the kernel does not assign that port to another socket meanwhile.
func reserveAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(dialed.Close(), accepted.Close())) })
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}
