// Package s3test runs SeaweedFS on loopback as the S3 server of a test.
package s3test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const (
	// Bucket is the bucket that Start creates.
	Bucket = "test-bucket"
	// SecretKey is the secret of the only identity.
	SecretKey = "test-secret-key"
	accessKey = "test-access-key"
	region    = "us-east-1"
)

// SetEnvironment directs the S3 requests of the test and of its child processes to endpoint.
func SetEnvironment(t testing.TB, endpoint string) {
	t.Setenv("AWS_ENDPOINT_URL_S3", endpoint)
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", SecretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", region)
}

// Start returns the client of a new server that checks signatures, and calls SetEnvironment for it.
func Start(t testing.TB) *minio.Client {
	binary, err := exec.LookPath(filepath.Join(os.Getenv("SHARDSTAT_TEST_CLIENTS"), "bin", "weed"))
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("SeaweedFS is not installed in SHARDSTAT_TEST_CLIENTS: %v", err)
	}
	require.NoError(t, err)
	directory, ports := t.TempDir(), clustertest.ReservePorts(t, 8)
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, SecretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"server", "-ip=127.0.0.1", "-dir=.", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, ports[2*index]), fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*index+1]))
		// The server has no flag for the path of this socket, and leaves it behind when it is killed.
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, ports[2*index+1])) })
	}
	var log bytes.Buffer
	server := exec.CommandContext(t.Context(), binary, arguments...)
	server.Dir, server.Stderr = directory, &log
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // The end of the test's context has killed it.
		if t.Failed() {
			t.Log(log.String())
		}
	})
	address := fmt.Sprint("127.0.0.1:", ports[0])
	options := minio.Options{Creds: credentials.NewStaticV4(accessKey, SecretKey, ""), MaxRetries: 1, Region: region}
	s3Client, err := minio.New(address, &options)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, s3Client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}))
	}, time.Minute, 100*time.Millisecond)
	SetEnvironment(t, "http://"+address)
	// This client retries as usual, because the server answers some concurrent uploads with an internal error.
	options.MaxRetries = 0
	s3Client, err = minio.New(address, &options)
	require.NoError(t, err)
	return s3Client
}
