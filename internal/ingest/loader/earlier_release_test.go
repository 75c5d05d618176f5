package loader

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// storeLegacyLoad stores rows as a load of table that has no attributes and has consumed text, as release 0.1.0 did.
func (r *scriptRunner) storeLegacyLoad(table, id, name, text string, rows *batch.Batch) {
	_, err := r.cluster.WriteBatch(r.t.Context(), client.BatchRequest{
		Table: table, ContentType: client.ContentTypeBatch, Body: batch.Encode(rows),
		Load: &client.LoadRange{ID: id, Name: name, EndOffset: uint64(len(text)), EndDigest: newPrefix().encodeDigest()},
	})
	require.NoError(r.t, err)
}

func (r *scriptRunner) runLines(lines ...string) {
	for _, line := range lines {
		r.runLine(line)
	}
}

// readFileHead returns a loader with quarantine, and the head that it reads from the named file.
func (r *scriptRunner) readFileHead(name string) (*Loader, head) {
	files := r.newLoader(Config{Options: logformat.Options{Quarantine: true}})
	file, view, err := openRegularFile(r.getPath(name))
	require.NoError(r.t, err)
	defer file.close()
	parsed, err := files.readHead(r.t.Context(), file, view)
	require.NoError(r.t, err)
	return files, parsed
}

func TestStateOfEarlierReleases(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for name, runTest := range map[string]func(*scriptRunner){
		"a load with leading NUL bytes needs --replace": func(r *scriptRunner) {
			r.runLine(`write a.log "\x00"*100 0..10`)
			files, parsed := r.readFileHead("a.log")
			text := r.readText(r.getPath("a.log"))
			result, err := parsed.parser.ParseChunk([]byte(text[100:]), 1)
			require.NoError(r.t, err)
			firstLine, _, _ := strings.Cut(text, "\n")
			r.storeLegacyLoad(r.table, files.computeFingerprint([]byte(firstLine))+"0", "edge:a.log", text, result.Batch)
			r.runLines("append a.log 10..20", "load a.log ! leading NUL bytes", "load --replace a.log", "rows 0..20")
		},
		"rejects that were stored ahead of the first batch are not repeated": func(r *scriptRunner) {
			r.runLine(`write a.log 0..10 "bad\n" 10..20 "worse\n"`)
			files, parsed := r.readFileHead("a.log")
			text := r.readText(r.getPath("a.log"))
			result, err := parsed.parser.ParseChunk([]byte(text), 1)
			require.NoError(r.t, err)
			load := files.newFileLoad(nil)
			load.table = parsed.table
			table, err := load.getRejectsTable(r.t.Context())
			require.NoError(r.t, err)
			rows, err := logformat.NewRejectsBatch(table, "edge:a.log", time.Now(), result.Rejects[:1])
			require.NoError(r.t, err)
			r.storeLegacyLoad(table.Name, parsed.fingerprint+"0", "edge:a.log", text, rows)
			r.runLines("load --quarantine a.log", "rows 0..20", "rejects 11 22")
		},
		"a file with the first line of a retraction is a gap": func(r *scriptRunner) {
			r.runLine("write access.log banner 0..10")
			_, parsed := r.readFileHead("access.log")
			id := parsed.fingerprint + "0" + loadtag.LegacyRetractionSuffix // The catalog lists those retractions under such IDs.
			require.NoError(r.t, SetAttributes(r.t.Context(), r.cluster, r.table, client.Load{ID: id}, client.LoadAttributes{}))
			_, err := r.cluster.Retract(r.t.Context(), r.table, client.RetractRequest{Load: id})
			require.NoError(r.t, err)
			r.runLines("follow access.log", "expect gap", "notice an earlier release has retracted",
				"mv access.log access.log.1", "write access.log banner 10..20", "expect 10..20 gap")
		},
		"a mark without a load keeps the first start": func(r *scriptRunner) {
			r.runLines("write access.log.2 0..10", "age access.log.2 2h", "write access.log.1 10..20", "write access.log 20..30")
			log, err := r.newLoader(Config{}).newLogIdentity(r.getPath("access.log"))
			require.NoError(r.t, err)
			mark := fmt.Sprintf(legacyMarkFormat, time.Now().Add(-time.Hour).UnixNano(), 0, 0, 0, 0, "-")
			_, err = r.cluster.CreateFollowerMark(r.t.Context(), computeHash([]byte(r.table+" "+legacyOpenTagPrefix+log.legacyHash)), mark)
			require.NoError(r.t, err)
			r.runLines("follow access.log", "expect 10..30")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(&scriptRunner{fixture: newFixture(t, nodes)})
		})
	}
}
