package daybuild

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// This file lists the projections. journal/day-file-format.md has the size of each, and the alternatives.

const (
	// shortSlotWidth is the interval by which bandwidth is billed.
	shortSlotWidth = 5 * calendar.Minute
	// heavyTierCount is the number of tiers that nearly all rankings end in.
	heavyTierCount = 5
	// The cells of values have 16 buckets between two powers of 2, and the histograms with many groups have 4.
	fineShift, coarseShift = logbucket.Bits - 4, logbucket.Bits - 2
)

// keyCellsName names the projection that has all records of a ranked column, with every column that a filter may test.
const keyCellsName = "key cells"

type columns = []dayfile.Column

var countColumn = dayfile.Column{Kind: dayfile.CountKind}

// retention states when a computed projection is kept.
type retention uint8

const (
	// optional projections are kept if they have few enough cells, and fit the disk share.
	optional retention = iota
	// large projections are optional ones that may have any number of cells, because a query reads only a range of them.
	large
	// required projections are kept together, or else their family is empty.
	required
	// temporary projections only serve as the source of others.
	temporary
)

// definition is a projection that has not been computed.
type definition struct {
	dayfile.Projection
	retention retention
	// perKey, if set, is the groups whose largest totals the projection holds.
	perKey *dayfile.Projection
	// compute, if set, replaces the derivation from an earlier table.
	compute func(*builder, dayfile.Projection) stream
}

// family is the projections of one part, with the larger ones first, so that the smaller ones can be derived from them.
type family struct {
	// subject is nil, or the identifier or the measure that the projections are about.
	subject     *dayfile.Source
	definitions []definition
}

// newProjection returns the projection of all rows with the given columns, of which the aggregates come last.
func newProjection(name string, groups ...columns) dayfile.Projection {
	all := slices.Concat(groups...)
	sortColumnCount := slices.IndexFunc(append(all, countColumn), func(column dayfile.Column) bool { return column.Kind.IsAggregate() })
	return dayfile.Projection{Name: name, Columns: all, SortColumnCount: sortColumnCount}
}

// add ignores a projection without a sort column, and one that an absent column makes equal to an earlier one.
func (f *family) add(added definition) {
	if added.SortColumnCount > 0 && !slices.ContainsFunc(f.definitions, func(other definition) bool {
		return other.retention != temporary && other.EndTier >= added.EndTier && slices.Equal(other.Columns, added.Columns)
	}) {
		f.definitions = append(f.definitions, added)
	}
}

func (f *family) addOptional(name string, groups ...columns) {
	f.add(definition{Projection: newProjection(name, groups...)})
}

// vocabulary holds the groups of columns that definitions are made of. A group is empty if the table has no such column.
type vocabulary struct {
	hour, shortSlot, cluster, key, zone, dimensions, minorDimensions columns
	// mainValue and mainSums are the value and the sums of the main measure. count precedes them where they are aggregates.
	mainValue, count, mainSums, allSums columns
}

func listColumns(kind dayfile.Kind, sources ...*dayfile.Source) (listed columns) {
	for _, source := range sources {
		listed = append(listed, dayfile.Column{Kind: kind, Source: source.ID})
	}
	return listed
}

func listSums(sources ...*dayfile.Source) (listed columns) {
	for _, source := range sources {
		if source.HasSums {
			listed = append(listed, listColumns(dayfile.SumKind, source)...)
		}
		if source.HasSums && source.HasNulls {
			listed = append(listed, listColumns(dayfile.ValueCountKind, source)...)
		}
	}
	return listed
}

func (p *plan) newVocabulary() vocabulary {
	listCodes := func(role dayfile.Role) columns { return listColumns(dayfile.CodeKind, p.listRole(role)...) }
	v := vocabulary{
		cluster: listCodes(dayfile.ClusterRole), key: listCodes(dayfile.KeyRole), count: columns{countColumn},
		dimensions: listCodes(dayfile.DimensionRole), minorDimensions: listCodes(dayfile.MinorDimensionRole), allSums: listSums(p.listRole(dayfile.MeasureRole)...),
	}
	if source := p.FindRole(dayfile.TimeRole); source != nil {
		v.hour, v.shortSlot = columns{getStoredColumn(source, calendar.Hour)}, columns{getStoredColumn(source, shortSlotWidth)}
	}
	if source := p.FindRole(dayfile.KeyRole); source != nil && source.ZoneCount > 0 {
		v.zone = listColumns(dayfile.ZoneKind, source)
	}
	if source := p.FindSource(p.MainMeasure); source != nil {
		v.mainValue, v.mainSums = listColumns(dayfile.ValueKind, source), listSums(source)
	}
	return v
}

// listFamilies returns the families in the order in which they get the disk share.
func (p *plan) listFamilies() (families []family) {
	if !slices.ContainsFunc(p.Sources, func(source dayfile.Source) bool { return source.Role > dayfile.TimeRole }) || p.RecordCount == 0 {
		return nil
	}
	v := p.newVocabulary()
	families = append(families, p.defineTotals(v))
	for _, key := range p.listRole(dayfile.KeyRole) {
		families = append(families, p.defineRankings(v, key))
	}
	if main := p.FindSource(p.MainMeasure); main != nil {
		families = append(families, p.definePercentiles(v, main))
	}
	for _, source := range p.listRole(dayfile.IdentifierRole, dayfile.MeasureRole) {
		if source.Role == dayfile.IdentifierRole {
			families = append(families, p.defineRankings(v, source))
		} else if source.ID != p.MainMeasure {
			families = append(families, p.definePercentiles(v, source))
		}
	}
	return families
}

func (p *plan) listAttributes() columns {
	return listColumns(dayfile.CodeKind, p.listRole(dayfile.MinorDimensionRole, dayfile.AttributeRole)...)
}

func (p *plan) defineTotals(v vocabulary) (f family) {
	totals := slices.Concat(v.count, v.allSums)
	f.addOptional("5-minute totals by dimensions and cluster", v.dimensions, v.cluster, v.shortSlot, totals)
	f.addOptional("5-minute totals by cluster", v.cluster, v.shortSlot, totals)
	f.addOptional("5-minute totals", v.shortSlot, v.dimensions, totals)
	f.addOptional("hourly totals by zone", v.hour, v.cluster, v.zone, v.dimensions, totals)
	f.addOptional("hourly totals by cluster", v.hour, v.cluster, v.dimensions, totals)
	f.addOptional("totals by zone", v.cluster, v.zone, v.dimensions, totals)
	f.addOptional("totals by cluster", v.cluster, v.dimensions, totals)
	if len(v.zone) > 0 && len(v.cluster) > 0 {
		// This one tells which clusters a prefix of the key selects.
		f.addOptional("clusters by zone", v.zone, v.cluster, v.count)
	}
	f.addOptional("hourly totals", v.hour, v.dimensions, totals)
	for _, attribute := range p.listAttributes() {
		f.addOptional("hourly totals by attribute", v.hour, columns{attribute}, v.dimensions, totals)
		f.addOptional("totals by attribute and cluster", v.cluster, columns{attribute}, totals)
	}
	if time := p.FindRole(dayfile.TimeRole); time != nil {
		stored := columns{getStoredColumn(time, 1)}
		for index := range p.Sources {
			if p.Sources[index].Role > dayfile.TimeRole {
				stored = append(stored, getStoredColumn(&p.Sources[index], 1))
			}
		}
		// A ranking needs the hashes of these rows' keys, which lie all over the dictionary.
		stored = append(stored, listColumns(dayfile.HashKind, p.listRole(dayfile.KeyRole, dayfile.IdentifierRole)...)...)
		outliers := newProjection("outlying rows", stored, v.count)
		outliers.Rows = dayfile.OutlyingRows
		f.add(definition{Projection: outliers, retention: required})
	}
	return f
}

func newRankedProjection(name string, ranked schema.ColumnID, endTier int, groups ...columns) dayfile.Projection {
	created := newProjection(name, groups...)
	created.Ranked, created.EndTier = ranked, endTier
	return created
}

func (p *plan) defineRankings(v vocabulary, source *dayfile.Source) family {
	f, tier, key, hash := family{subject: source}, listColumns(dayfile.TierKind, source), listColumns(dayfile.CodeKind, source), listColumns(dayfile.HashKind, source)
	add := func(name string, kept retention, endTier int, groups ...columns) {
		f.add(definition{Projection: newRankedProjection(name, source.ID, endTier, groups...), retention: kept})
	}
	// The key column's codes imply their zones. Another identifier needs the zone for a pattern on the key column.
	filtered, boundGroups := slices.Concat(v.dimensions, v.minorDimensions, v.zone, v.mainValue), []columns{nil, v.cluster}
	if source.Role == dayfile.KeyRole {
		filtered, boundGroups = slices.Concat(v.dimensions, v.minorDimensions, v.mainValue), append(boundGroups, v.zone)
	}
	var positiveSum, maxSum columns
	if p.WeightUnit > 0 {
		positiveSum, maxSum = listColumns(dayfile.PositiveSumKind, p.FindSource(p.MainMeasure)), listColumns(dayfile.MaxSumKind, p.FindSource(p.MainMeasure))
	}
	if source.Role == dayfile.KeyRole {
		add(keyCellsName, required, dayfile.TierCount, tier, v.cluster, key, filtered, v.hour, v.count)
	} else {
		// An identifier is independent of the other columns, so a selective filter leaves flat keys that lie all over its dictionary.
		// A ranking then needs all matching cells with their hashes, and this order lets it skip the others.
		add(keyCellsName, required, dayfile.TierCount, tier, v.dimensions, v.cluster, v.zone, key, v.minorDimensions, v.mainValue, v.hour, hash, v.count)
	}
	add("key by hash", required, dayfile.TierCount, hash, key, tier, listColumns(dayfile.SoleClusterKind, p.listRole(dayfile.ClusterRole)...))
	add("hash by key", required, dayfile.TierCount-1, tier, key, hash)
	add("heavy hourly key cells", optional, heavyTierCount, v.hour, tier, v.cluster, key, filtered, v.count)
	add("heavy key cells", optional, heavyTierCount, tier, v.cluster, key, filtered, v.count)
	if len(v.cluster) > 0 {
		add("key totals by cluster", temporary, dayfile.TierCount, tier, v.cluster, key, v.dimensions, v.count, v.mainSums, positiveSum)
	}
	if source.Role == dayfile.KeyRole && len(v.cluster) > 0 {
		add("leading key totals by cluster", optional, leaderTier+1, tier, v.cluster, key, v.dimensions, hash, v.count, v.mainSums)
		f.add(p.defineHashFilter(source))
		p.defineClusterLeaders(&f, v, maxSum)
	}
	add("key totals", temporary, dayfile.TierCount, tier, key, v.dimensions, v.count, v.mainSums, positiveSum)
	if source.Role != dayfile.KeyRole {
		// A key that leads on some days is light on others. Its key cells may be in any page of its tier, and these are in one.
		add("totals of all keys", required, dayfile.TierCount, tier, key, v.dimensions, v.count, v.mainSums)
	}
	add("heavy hourly key totals", optional, heavyTierCount, v.hour, tier, key, v.dimensions, v.count, v.mainSums)
	add("heavy key totals", optional, heavyTierCount, tier, key, v.dimensions, v.count, v.mainSums)
	for _, minor := range v.minorDimensions {
		add("key totals by minor dimension", temporary, dayfile.TierCount, tier, columns{minor}, key, v.count, positiveSum)
		boundGroups = append(boundGroups, columns{minor})
	}
	for _, group := range boundGroups {
		for _, dimensions := range []columns{v.dimensions, nil} {
			if len(dimensions) > 0 && len(group) > 0 && slices.Contains(v.minorDimensions, group[0]) {
				continue // Each of these would sort all key cells.
			}
			// The zone follows from the key, so it does not divide a key's records.
			divisor := slices.DeleteFunc(slices.Clone(group), func(column dayfile.Column) bool { return column.Kind == dayfile.ZoneKind })
			perKey := newRankedProjection("totals for bounds", source.ID, dayfile.TierCount, tier, divisor, key, dimensions, v.count, positiveSum)
			bounds := newRankedProjection("bounds", source.ID, dayfile.TierCount, group, dimensions, tier, columns{{Kind: dayfile.MaxCountKind}}, maxSum)
			if len(group) == 0 {
				f.add(definition{Projection: bounds, retention: required, perKey: &perKey})
			} else {
				f.add(definition{Projection: bounds, perKey: &perKey})
			}
		}
	}
	return f
}

func (p *plan) definePercentiles(v vocabulary, source *dayfile.Source) family {
	f, value := family{subject: source}, listColumns(dayfile.ValueKind, source)
	fine := columns{{Kind: dayfile.BucketKind, Source: source.ID, Shift: fineShift}}
	coarse := columns{{Kind: dayfile.BucketKind, Source: source.ID, Shift: coarseShift}}
	// A key usually determines the main measure, so their cells compress together. For another measure, the key would double the size.
	cells := newProjection("value cells", fine, v.cluster, v.zone, v.dimensions, v.minorDimensions, v.hour, value, v.mainValue, v.count)
	if source.ID == p.MainMeasure {
		cells = newProjection("value cells", fine, v.cluster, v.key, value, v.dimensions, v.minorDimensions, v.hour, v.count)
	}
	f.add(definition{Projection: cells, retention: required})
	f.addOptional("value counts", fine, v.dimensions, value, v.count)
	if source.ID != p.MainMeasure && len(v.mainValue) > 0 {
		// A bound on the main measure prunes no page of the value cells, and no other histogram can express it.
		mainBucket := columns{{Kind: dayfile.BucketKind, Source: p.MainMeasure, Shift: fineShift}}
		f.add(definition{Projection: newProjection("histogram by main measure", mainBucket, v.mainValue, v.dimensions, v.hour, fine, v.count), retention: large})
		f.addOptional("hourly histogram of both measures", v.hour, mainBucket, v.dimensions, fine, v.count)
		f.addOptional("histogram of both measures", mainBucket, v.dimensions, fine, v.count)
	}
	// The extremes show a bucket whose values are all equal, such as the size of an error page, so that nobody reads its cells.
	extremes := slices.Concat(v.count, listSums(source), listColumns(dayfile.MinKind, source), listColumns(dayfile.MaxKind, source))
	f.addOptional("hourly histogram", v.hour, v.dimensions, fine, extremes)
	f.addOptional("histogram", v.dimensions, fine, extremes)
	f.addOptional("hourly histogram by cluster", v.hour, v.cluster, fine, v.count)
	f.addOptional("histogram by cluster and dimensions", v.cluster, v.dimensions, fine, v.count)
	f.addOptional("histogram by cluster", v.cluster, fine, v.count)
	if len(v.cluster)+len(v.zone) > 0 {
		// Without this one, a cut day reads all value cells for a filter that joins a cluster and a dimension by OR.
		f.addOptional("hourly histogram by zone and dimensions", v.hour, v.cluster, v.zone, v.dimensions, coarse, v.count)
		f.addOptional("hourly histogram by zone", v.hour, v.cluster, v.zone, coarse, v.count)
	}
	if len(v.zone) > 0 {
		f.addOptional("histogram by cluster, zone and dimensions", v.cluster, v.zone, v.dimensions, coarse, v.count)
		f.addOptional("histogram by zone", v.zone, coarse, v.count)
	}
	for _, attribute := range p.listAttributes() {
		f.addOptional("histogram by attribute", columns{attribute}, v.dimensions, coarse, v.count)
	}
	return f
}
