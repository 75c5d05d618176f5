package operation

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// maybeReadStepReports returns the result of ReportParts from a scratch file, which the first round of a grouped.Step writes. Section i
// has a page for each part's report in round i. The file is only a cache: after any failure, the caller reads source for its own round.
func (o *groupedOperator) maybeReadStepReports(
	ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange, source grouped.Source,
) (reports [][]byte, isRead bool) {
	if spiller := o.executor.Spiller; len(o.Step.Rounds) == 0 || spiller == nil || spiller.Store == nil {
		return nil, false
	}
	key := "step" + newCacheKey(o.kind, o.encodedScope, ranges) + string(o.EncodeStepKey())
	file, unpin, err := collective.LoadFile(ctx, session, key, func() (*pagefile.Reader, func(), error) {
		written, remove, err := o.executor.Spiller.Store.WriteScratchFile(func(output *pagefile.Writer) error { return o.writeStepReports(ctx, source, output) })
		if err != nil {
			return nil, nil, ctx.Err() // The later rounds do not try again.
		}
		return written, remove, nil
	})
	defer unpin()
	if err != nil || file == nil {
		return nil, false
	}
	section := file.FindSection(pagefile.Tag(o.Step.RoundIndex))
	if section.CountPages() != source.CountParts() {
		return nil, false
	}
	// A read of several pages would include those of the other rounds that lie between them.
	for index := 0; index < section.CountPages() && err == nil; index++ {
		err = section.StreamPages(pagecache.GetAccess(ctx), []int{index}, func(_ int, page []byte) error {
			reports = append(reports, bytes.Clone(page))
			return nil
		})
	}
	return reports, err == nil
}

func (o *groupedOperator) writeStepReports(ctx context.Context, source grouped.Source, output *pagefile.Writer) error {
	output.SkipBuffering()
	var mu sync.Mutex
	sections := map[int]*pagefile.SectionWriter{}
	err := o.ReportStep(ctx, source, func(roundIndex int, report []byte) error {
		cpu.Lock(ctx, &mu)
		defer mu.Unlock()
		if sections[roundIndex] == nil {
			sections[roundIndex] = output.AddSection(pagefile.Tag(roundIndex))
		}
		sections[roundIndex].AddPage(report)
		return cmp.Or(output.Err(), ctx.Err())
	})
	// A scan whose context has ended may have omitted rows.
	return cmp.Or(err, ctx.Err())
}
