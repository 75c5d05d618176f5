package backup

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

const accessKey, secretKey, bucketName = "test-access-key", "test-secret-key", "backups"

// startSeaweedFS returns the address of an S3 server on loopback that has bucketName, and checks signatures.
func startSeaweedFS(t *testing.T) string {
	binary, err := exec.LookPath(filepath.Join(os.Getenv("SHARDSTAT_TEST_CLIENTS"), "bin", "weed"))
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("SeaweedFS is not installed in SHARDSTAT_TEST_CLIENTS: %v", err)
	}
	require.NoError(t, err)
	directory, ports := t.TempDir(), clustertest.ReservePorts(t, 8)
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, secretKey)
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
	s3Client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, s3Client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}))
	}, time.Minute, 100*time.Millisecond)
	return address
}

func TestRestoreFromS3OntoMoreWorkers(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://"+startSeaweedFS(t))
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	require.NotContains(t, checkRoundTrip(t, "s3://"+bucketName+"/production", 2, 5), secretKey)
}
