package daybuild_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// buildLog returns a segment of a request log with a hidden column. Its declared layout passes through a batch's encoding and a merge.
func buildLog(t *testing.T, preset string, declared schema.ProjectionColumns) []*segment.Segment {
	const rowCount = 60_000
	spec, err := workload.NewSpec(preset, 1, rowCount)
	require.NoError(t, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	records, hashes := dataset.GenerateBatch(0, 0, rowCount), batch.Vector{Column: schema.LineHashColumn.ID, Type: value.Bigint}
	for row := range rowCount {
		hashes.AppendNumber(int64(row % 7))
	}
	// Few clients repeat within so few rows, so the second half of the rows gets those of the first.
	if clients := records.FindVector(workload.ClientIPColumn); clients != nil {
		repeated := batch.Vector{Column: clients.Column, Type: clients.Type}
		for row := range rowCount {
			repeated.AppendText(clients.GetText(row % (rowCount / 2)))
		}
		*clients = repeated
	}
	records.Vectors, records.Layout.Projections = append(records.Vectors, hashes), declared
	records, err = batch.Decode(batch.Encode(records))
	require.NoError(t, err)
	built := segmenttest.Build(t, []*batch.Batch{records}, segment.Options{})
	return []*segment.Segment{segmenttest.Merge(t, []segment.Slice{built.SliceAll()}, segment.Options{})}
}

func listRoles(file *dayfile.File) map[schema.ColumnID]dayfile.Role {
	roles := map[schema.ColumnID]dayfile.Role{}
	for _, source := range file.Sources {
		roles[source.ID] = source.Role
	}
	return roles
}

func isInProjection(file *dayfile.File, id schema.ColumnID) bool {
	return slices.ContainsFunc(file.Projections, func(listed dayfile.Projection) bool {
		return slices.ContainsFunc(listed.Columns, func(column dayfile.Column) bool { return column.Source == id })
	})
}

func TestRolesFollowFromTheData(t *testing.T) {
	file := dayfiletest.Build(t, buildLog(t, "wide", schema.ProjectionColumns{}), nil, daybuild.DefaultOptions)
	roles := listRoles(file)
	// These have too few rows for each of their values to be attributes, and too few values to be the identifier.
	delete(roles, workload.ASNColumn)
	delete(roles, workload.UserAgentColumn)
	require.Equal(t, map[schema.ColumnID]dayfile.Role{
		workload.TimeColumn: dayfile.TimeRole, workload.KeyColumn: dayfile.KeyRole, workload.CustomerColumn: dayfile.ClusterRole,
		workload.ValueColumn: dayfile.MeasureRole, workload.TTFBColumn: dayfile.MeasureRole, workload.ClientIPColumn: dayfile.IdentifierRole,
		workload.StatusColumn: dayfile.DimensionRole, workload.CacheStatusColumn: dayfile.DimensionRole, workload.PopColumn: dayfile.DimensionRole,
		workload.MethodColumn: dayfile.DimensionRole, workload.CountryColumn: dayfile.MinorDimensionRole, workload.RequestIDColumn: dayfile.UnusedRole,
	}, roles)
}

func TestTableOptionsAddAndRemoveProjections(t *testing.T) {
	var declared schema.ProjectionColumns
	declared.Included[0], declared.Excluded[0], declared.Excluded[1] = workload.UserAgentColumn, workload.TTFBColumn, workload.StatusColumn
	options := daybuild.DefaultOptions
	options.DiskShare = 0
	file := dayfiletest.Build(t, buildLog(t, "wide", declared), nil, options)
	require.NotEmpty(t, file.FindSource(workload.UserAgentColumn).Tiers, "an included column has projections whatever they cost")
	require.Empty(t, file.FindSource(workload.KeyColumn).Tiers)
	require.False(t, isInProjection(file, workload.TTFBColumn) || isInProjection(file, workload.StatusColumn))
}

func TestProjectionsStayWithinTheDiskShare(t *testing.T) {
	segments, lastBytes := buildLog(t, "cdn", schema.ProjectionColumns{}), -1
	for _, share := range []float64{0, 0.1, 0.4, 2} {
		options, byteCount := daybuild.DefaultOptions, 0
		options.DiskShare, options.MinReduction = share, 0
		for _, listed := range dayfiletest.Build(t, segments, nil, options).Projections {
			byteCount += listed.ByteCount
		}
		require.LessOrEqual(t, float64(byteCount), share*float64(segments[0].GetFileSize()))
		require.Greater(t, byteCount, lastBytes)
		lastBytes = byteCount
	}
}

func TestTableOfUniqueTextsGetsNoProjection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	records := &batch.Batch{RowCount: 5000, Vectors: []batch.Vector{{Column: 1, Type: value.Timestamp}, {Column: 2, Type: value.Text}}}
	for row := range records.RowCount {
		records.Vectors[0].AppendNumber(int64(row))
		records.Vectors[1].AppendText([]byte(value.NewIntKey(random.Int64())))
	}
	file := dayfiletest.Build(t, []*segment.Segment{segmenttest.Build(t, []*batch.Batch{records}, segment.Options{})}, nil, daybuild.DefaultOptions)
	require.Empty(t, file.Projections)
	require.Equal(t, []int{dayfile.PlanPart, dayfile.ManifestPart}, file.ListParts())
}

func TestHashIndexHasClustersOnlyIfKeysAreNotInTheirOrder(t *testing.T) {
	file := dayfiletest.Build(t, buildLog(t, "wide", schema.ProjectionColumns{}), nil, dayfiletest.GetSmallOptions())
	for id, isExpected := range map[schema.ColumnID]bool{workload.KeyColumn: false, workload.ClientIPColumn: true} {
		index := &file.Projections[slices.IndexFunc(file.Projections, func(listed dayfile.Projection) bool { return listed.FindColumn(dayfile.HashKind, id) == 0 })]
		cells := readCells(t, file, index)
		withClusters := slices.DeleteFunc(slices.Clone(cells), func(cell []int64) bool { return cell[len(cell)-1] == dayfile.SeveralClusters })
		require.Equal(t, isExpected, 100*len(withClusters) > len(cells), "column %d has %d clusters for %d keys", id, len(withClusters), len(cells))
	}
}

// A retraction rebuilds the projections from slim segments, which are smaller by their keys.
func TestRebuildFromSlimSegmentsKeepsTheProjections(t *testing.T) {
	segments, byteCount := buildLog(t, "cdn", schema.ProjectionColumns{}), 0
	for _, listed := range dayfiletest.Build(t, segments, nil, dayfiletest.GetSmallOptions()).Projections {
		byteCount += listed.ByteCount
	}
	options, storage := dayfiletest.GetSmallOptions(), new(dayfiletest.Storage)
	options.DiskShare = 1.1 * float64(byteCount) / float64(segments[0].GetFileSize())
	require.NoError(t, daybuild.Build(t.Context(), storage, dayfiletest.NewInput(segments, nil), options))
	expectedCount := len(dayfiletest.Open(t, storage).Projections)
	part, err := storage.OpenPart(dayfile.KeyDictionaryPart)
	require.NoError(t, err)
	dictionary, err := segment.OpenDictionaryFile(part, nil)
	require.NoError(t, err)
	slim := segmenttest.MakeSlim(t, segments[0], dictionary)
	require.Less(t, float64(slim.GetFileSize()), 0.85*float64(segments[0].GetFileSize()))

	delete(storage.Parts, dayfile.PlanPart)
	require.NoError(t, daybuild.Build(t.Context(), storage, dayfiletest.NewInput([]*segment.Segment{slim}, nil), options))

	require.Len(t, dayfiletest.Open(t, storage).Projections, expectedCount)
}

func TestOnlyNumberOfALogIsItsSizeUnlessDeclared(t *testing.T) {
	for _, test := range []struct {
		layout   schema.Layout
		expected []dayfile.Role
	}{
		{schema.Layout{}, []dayfile.Role{dayfile.KeyRole, dayfile.MeasureRole}},
		{schema.Layout{KeyColumn: 2}, []dayfile.Role{dayfile.ClusterRole, dayfile.KeyRole}},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		records := &batch.Batch{RowCount: 40_000, Layout: test.layout, Vectors: []batch.Vector{{Column: 1, Type: value.Text}, {Column: 2, Type: value.Bigint}}}
		// The sizes are uniform, and more than the URLs.
		for range records.RowCount {
			records.Vectors[0].AppendText(fmt.Appendf(nil, "/v/%d.ts", 100+random.IntN(300)))
			records.Vectors[1].AppendNumber(1_000_000 + 100*random.Int64N(5000))
		}
		roles := listRoles(dayfiletest.Build(t, []*segment.Segment{segmenttest.Build(t, []*batch.Batch{records}, segment.Options{})}, nil, daybuild.DefaultOptions))
		require.Equal(t, test.expected, []dayfile.Role{roles[1], roles[2]})
	}
}
