package httpapi

import (
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func parseLoadRange(encoded string) (*catalog.LoadRange, error) {
	var load client.LoadRange
	if err := unmarshalStrictly([]byte(encoded), &load); err != nil {
		return nil, errcode.New(errcode.InvalidInput, "malformed %s header: %w", client.HeaderLoad, err)
	}
	parsed := &catalog.LoadRange{
		ID: load.ID, Name: load.Name, Pipeline: load.Pipeline, Attributes: parseLoadAttributes(load.Attributes),
		StartOffset: load.StartOffset, StartDigest: load.StartDigest, EndOffset: load.EndOffset, EndDigest: load.EndDigest,
		AbsentTags: load.AbsentTags, MaxReplacedOffset: load.MaxReplacedOffset, Partition: parsePartitionUpdate(load.Partition),
	}
	if load.RejectsOfTable != 0 {
		parsed.ID, parsed.IsRejects = catalog.GetRejectsLoadID(schema.TableID(load.RejectsOfTable), load.ID), true
	}
	var err error
	if load.Claim != "" {
		if parsed.Claim, err = parseClaimID(load.Claim); err != nil {
			return nil, err
		}
	}
	if load.Rejects != "" {
		parsed.Rejects, err = catalog.ParseBatchID(load.Rejects)
	}
	return parsed, err
}

func parseLoadAttributes(attributes *client.LoadAttributes) *catalog.LoadAttributes {
	if attributes == nil {
		return nil
	}
	return &catalog.LoadAttributes{
		Source: attributes.Source, State: attributes.State, Options: attributes.Options, Tags: attributes.Tags, Replaces: attributes.Replaces,
		Sample: attributes.Sample, IsLeased: attributes.IsLeased, Feed: attributes.Feed, Provenance: catalog.Provenance(attributes.Provenance),
	}
}

func convertLoadAttributes(attributes catalog.LoadAttributes) client.LoadAttributes {
	return client.LoadAttributes{
		Source: attributes.Source, State: attributes.State, Options: attributes.Options, Tags: attributes.Tags, Replaces: attributes.Replaces,
		Sample: attributes.Sample, IsLeased: attributes.IsLeased, Feed: attributes.Feed, Provenance: client.Provenance(attributes.Provenance),
	}
}

func parseTimeRange(times *client.TimeRange) *catalog.TimeRange {
	if times == nil {
		return nil
	}
	return &catalog.TimeRange{Oldest: times.Oldest, Newest: times.Newest}
}

func convertTimeRange(times *catalog.TimeRange) *client.TimeRange {
	if times == nil {
		return nil
	}
	return &client.TimeRange{Oldest: times.Oldest, Newest: times.Newest}
}

func convertLoad(load catalog.Load) client.Load {
	return client.Load{
		ID: load.ID, Name: load.Name, Offset: load.Offset, Digest: load.Digest, Records: load.RecordCount,
		HashedRecords: load.HashedRecordCount, Times: convertTimeRange(load.Times), IsTimeRangeEstimated: load.IsTimeRangeEstimated,
		LoadAttributes: convertLoadAttributes(load.Attributes), Freshness: convertFreshness(load.Freshness),
		RejectCount: load.RejectCount, AcceptedRejectCount: load.AcceptedRejectCount, Partition: convertPartition(load.Partition),
	}
}

func convertIncompleteLoad(incomplete catalog.IncompleteLoad) client.IncompleteLoad {
	return client.IncompleteLoad{Table: incomplete.Table, Load: convertLoad(incomplete.Load)}
}

// listActiveSources omits the sources that have only a gap or a failed load, which the incomplete loads show.
func listActiveSources(status *catalog.Status) []*catalog.SourceSummary {
	return slices.DeleteFunc(status.SummarizeSources(), func(source *catalog.SourceSummary) bool {
		return source.Freshness.CommitTime == 0 && source.PartitionCount == 0
	})
}

func convertSource(source *catalog.SourceSummary) client.SourceStatus {
	converted := client.SourceStatus{
		Table: source.Table, Source: source.Source, Freshness: convertFreshness(source.Freshness),
		RejectCount: source.RejectCount, AcceptedRejectCount: source.AcceptedRejectCount, GapCount: source.GapCount,
	}
	if source.PartitionCount > 0 {
		converted.Topic = &client.TopicStatus{
			PartitionCount: source.PartitionCount, StoppedCount: source.StoppedCount, Lag: source.Lag, CaughtUpTime: convertKnownTime(source.CaughtUpTime),
		}
	}
	return converted
}

func convertFreshness(freshness catalog.Freshness) client.Freshness {
	return client.Freshness{NewestRecordTime: convertKnownTime(freshness.NewestTime), LastCommitTime: convertKnownTime(freshness.CommitTime)}
}
