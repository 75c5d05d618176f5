package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/s3test"
)

func TestRestoreFromS3OntoMoreWorkers(t *testing.T) {
	s3test.Start(t)
	t.Setenv("AWS_REGION", "") // The nodes ask the endpoint for it.
	require.NotContains(t, checkRoundTrip(t, "s3://"+s3test.Bucket+"/production", 2, 5), s3test.SecretKey)
}
