package dayfile

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

var roleNames = [...]string{
	UnusedRole: "unused", TimeRole: "time", MeasureRole: "measure", KeyRole: "key", IdentifierRole: "identifier",
	ClusterRole: "cluster", DimensionRole: "dimension", MinorDimensionRole: "minor dimension", AttributeRole: "attribute",
}

// WriteReport describes the columns, the parts and the projections, for a person. It reads, and so verifies, every page of the projections.
func (f *File) WriteReport(ctx context.Context, output io.Writer) (err error) {
	defer segment.RecoverReadError(&err)
	table, recordCount := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), float64(max(f.RecordCount, 1))
	fmt.Fprintf(table, "%d records in %d spans of batches\n\nCOLUMN\tROLE\tVALUES\tZONES\tKEYS AND RECORDS PER TIER\n", f.RecordCount, len(f.Spans))
	for _, source := range f.Sources {
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t", source.ID, roleNames[source.Role], source.DistinctCount, source.ZoneCount)
		for _, tier := range source.Tiers {
			fmt.Fprintf(table, "%d/%d ", tier.KeyCount, tier.RecordCount)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprint(table, "\nBATCHES\tPUNCTUAL FROM\tTO\n")
	for _, span := range f.RowSpans {
		fmt.Fprintf(table, "%d-%d\t%s\t%s\n", span.Span.Start, span.Span.End, formatTime(span.PunctualStart), formatTime(span.PunctualEnd))
	}
	fmt.Fprint(table, "\nPART\tBYTES\tPER RECORD\n")
	for _, part := range f.Parts {
		size := f.openPart(part.Index).GetSize()
		fmt.Fprintf(table, "%d\t%d\t%.3f\n", part.Index, size, float64(size)/recordCount)
	}
	fmt.Fprint(table, "\nPART\tPROJECTION\tTIERS\tCELLS\tBYTES PER RECORD\tCOLUMNS WITH THEIR BITS PER CELL\n")
	for index := range f.Projections {
		listed := &f.Projections[index]
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%.3f\t%s\n",
			listed.Part, listed.Name, listed.EndTier, listed.CellCount, float64(listed.ByteCount)/recordCount, f.describeColumns(ctx, listed))
	}
	return table.Flush()
}

func (f *File) describeColumns(ctx context.Context, listed *Projection) string {
	byteCounts := make([]int, len(listed.Columns))
	f.OpenProjection(listed).FindPages(ctx, nil).WithoutCache().Scan(ctx, func(page *projection.Page) bool {
		for column := range byteCounts {
			byteCounts[column] += page.CountColumnBytes(column)
		}
		return true
	})
	var descriptions []string
	for index, column := range listed.Columns {
		descriptions = append(descriptions, fmt.Sprintf("%v %.1f", column, 8*float64(byteCounts[index])/float64(max(listed.CellCount, 1))))
	}
	return strings.Join(descriptions, ", ")
}

func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format(time.DateTime)
}
