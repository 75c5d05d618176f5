package choice

// The rewrites and strategies that a test can forbid, through Allow.
var (
	MoveFilter           = newPoint("move a filter before a step")
	BucketKey            = newPoint("group by a time bucket")
	MonotonicArgument    = newPoint("move a function out of an aggregate")
	SeparateModes        = newPoint("compute weighted modes separately")
	GrandTotal           = newPoint("compute a grand total as a subquery")
	ProbeWithGroups      = newPoint("probe a lookup with groups")
	JoinSeries           = newPoint("join a series in the plan")
	PadGrid              = newPoint("pad the groups of a grid")
	MergeJoinedGroupings = newPoint("merge two groupings across a join")
	AggregateBeforeJoin  = newPoint("aggregate before a join")
	LiftProduct          = newPoint("multiply after a sum")
	KeySetFilter         = newPoint("filter by the keys of a lookup")
	MissTest             = newPoint("test a group key for a miss of a lookup")
	RemoveSetDuplicates  = newPoint("remove the duplicates of a set")
	TopK                 = newPoint("search for the leading groups")
	RankLimit            = newPoint("bound a rank")
	SeparateSearches     = newPoint("separate searches from a call with DISTINCT")
	MergeOuterGroups     = newPoint("merge the outer groups of verifiers")
	CheaperSegments      = newPoint("leave day files if the segments cost less")
)

// The strategies that a test can force, through Force. Sizes, estimates, a lack of memory or an error select them otherwise.
var (
	SwapJoinSides      = newPoint("swap the sides of a join")
	JoinOnCoordinator  = newPoint("join records on the coordinator")
	DeferLookupColumn  = newPoint("evaluate a column of a lookup after the join")
	FilterNullableSide = newPoint("filter the nullable side of a join by WHERE")
	ManyEarlyGroups    = newPoint("aggregate before a join despite many groups")
	LateKeySetFilter   = newPoint("test the keys of a lookup after an aggregation")
	DistinctKeys       = newPoint("remove the duplicates of EXISTS")
	SetLookup          = newPoint("probe a lookup for IN")
	PlanExpansion      = newPoint("expand the records of an export in its pages")
	TooManyGroups      = newPoint("refuse the groups in the tree")
	HashAllKeys        = newPoint("exchange by a hash of all keys")
	LargeGroups        = newPoint("search the large groups separately")
	OuterSlices        = newPoint("merge the outer groups in slices")
	ExchangeLeaders    = newPoint("exchange all keys instead of a search for leaders")
	RankNullSums       = newPoint("rank NULL sums by bounds instead of a search of their own")
	SingleGroups       = newPoint("search for the leaders of single groups")
)

// The sizes that a test can reduce, through Limit.
var (
	PageRows          = newPoint("rows of a page")
	LargeGroupRecords = newPoint("records of a large group")
	NodeBytes         = newPoint("bytes of a round on one node")
	ChunkBytes        = newPoint("bytes of groups that are expanded at once")
	VisitBytes        = newPoint("bytes of the partitions that a task reads at once")
	HistogramBytes    = newPoint("bytes of the driver's histograms")
)
