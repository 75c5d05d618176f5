package state

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
)

// newWholeFileIdentity returns a new load with the digest and the tags of a large file that a loader has stored.
func newWholeFileIdentity(f *diskFixture, writer int) catalog.Identity {
	drawBytes := func(count int) []byte {
		data := make([]byte, count)
		for index := range data {
			data[index] = byte(f.random.Uint32())
		}
		return data
	}
	drawHash := func() string { return hex.EncodeToString(drawBytes(10)) }
	tags := []string{"content:" + drawHash()[:9], "row:" + drawHash(), drawHash()}
	const checkpointCount, checkpointBytes = 112, 9
	source := fmt.Sprintf("edge-%d.example.com", writer)
	return catalog.Identity{Kind: catalog.ByLoad, Load: &catalog.LoadRange{
		ID: drawHash() + "-0", Name: fmt.Sprint(source, ":/var/log/nginx/access.log-", f.roundCount), EndOffset: 1 << 30,
		EndDigest: hex.EncodeToString(drawBytes(16)) + base64.RawURLEncoding.EncodeToString(drawBytes(checkpointCount*checkpointBytes)),
		Times:     new(newTimes(60*int64(f.roundCount), 60*int64(f.roundCount)+59)), HasLineHashes: true,
		Attributes: &catalog.LoadAttributes{
			Source: source, Options: drawHash() + "." + drawHash() + "." + drawHash(), Tags: tags,
			Provenance: catalog.Provenance{Log: "/var/log/nginx/access.log", FileID: drawHash(), Lineage: drawHash() + "-0"},
		},
	}}
}

func BenchmarkLoadSize(b *testing.B) {
	const writerCount, roundCount = 100, 1000
	for b.Loop() {
		f := newDiskFixture(b, writerCount, newWholeFileIdentity)
		f.requestClaim("first", newLogAttributes("first", false), catalog.TimeRange{}) // It starts the time index.
		f.replaceExtents()
		for range roundCount {
			f.commitRound(time.Second)
		}
		f.writeCheckpoint()
		f.reopen()
		b.ReportMetric(float64(f.disk.GetDiskBytes())/(writerCount*roundCount), "disk-bytes/load")
		b.ReportMetric(float64(countBytes(f.store, loadPrefix, loadTagPrefix, loadTimePrefix, loadExtentPrefix))/(writerCount*roundCount), "record-bytes/load")
	}
}
