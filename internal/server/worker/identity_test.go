package worker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The expected digests are those of release 0.3.0. If one changes, a retry across the upgrade is stored twice.
func TestRequestDigestIsStableAcrossReleases(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		for _, test := range []struct{ parameters, expected string }{
			{"", "9659242d40e6736a64e888826cc21e9e"},
			{"ignore=b,a&map=object_id=url&set=customer=Example.COM:80&on_error=quarantine", "743cfd5a5066c34c636696cc40a7c1b8"},
			{"time_zone=Europe/Paris&date_order=dmy&decimal_mark=comma&empty_rows=skip", "a615753fe8d66a1fea1a346d21af6487"},
			{"log_format=combined", "a206dc6aca2723d2c55f4f40284165cb"},
			{"log_format=$host $remote_addr [$time_local] $status $body_bytes_sent", "ff3155e2f0349475b1f52644286f164a"},
		} {
			digest := c.newWrite(testRequest{test.parameters, logLine}, Identity{ByContent: true}).requestDigest
			assert.Equal(t, test.expected, fmt.Sprintf("%x", digest[:]), test.parameters)
		}
	})
}
