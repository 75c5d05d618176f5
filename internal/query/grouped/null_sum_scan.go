package grouped

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/nullsums"
)

// nullSumHandler lists the keys that have no value. A subrequest is a nullsums.PageRequest, and a section is a nullsums.Page.
type nullSumHandler struct{ memory *bufferMemory }

func (h nullSumHandler) reportSections(scan *partScan) error {
	var nullCodes []uint32
	for position, asked := range scan.subrequests {
		body := wire.NewReader(asked.body)
		request := readPageRequest(body)
		if err := body.Finish(); err != nil {
			return err
		}
		codes, weightCodes := scan.part.ReadRuns(asked.group)
		nullCodes = nullCodes[:0]
		for start, end := 0, 0; start < len(codes); start = end {
			end = findRunEnd(codes, start)
			if _, isValid := scan.part.SumWeights(weightCodes[start:end]); !isValid {
				nullCodes = append(nullCodes, codes[start])
			}
		}
		page := h.listPage(scan.part, nullCodes, request)
		page.Write(&scan.section)
		scan.finishSection(asked.index)
		if err := cmp.Or(h.memory.err, maybeYield(scan.ctx, position, len(codes))); err != nil {
			return err
		}
	}
	return nil
}

// listPage returns the page of request among the keys of codes. It is incomplete if h.memory has refused them.
func (h nullSumHandler) listPage(part Part, codes []uint32, request nullsums.PageRequest) (page nullsums.Page) {
	after := aggregate.GroupKey(request.After.Key)
	var end aggregate.GroupKey
	var pageBytes int64
	part.ScanKeys(codes, func(_ int, key aggregate.GroupKey) {
		if request.After.Valid && key.Compare(after) <= 0 || page.End.Valid && key.Compare(end) > 0 {
			return
		}
		pageBytes += int64(len(key)) + listedKeyBytes
		if !h.memory.coverKeys(pageBytes) {
			return
		}
		page.Keys = append(page.Keys, value.Key(key))
		if len(page.Keys) > 2*request.Size {
			page.Normalize(compareGroupKeys, request.Size)
			end, pageBytes = aggregate.GroupKey(page.End.Key), countPageBytes(page)
		}
	})
	page.Normalize(compareGroupKeys, request.Size)
	return page
}

func (h nullSumHandler) mergeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	var page nullsums.Page
	var pageBytes int64
	for index := range sections {
		initialCount, sectionBytes := len(page.Keys), sections[index].CountRemainingBytes()
		page.AddEncoded(compareGroupKeys, &sections[index])
		pageBytes += int64(sectionBytes + (len(page.Keys)-initialCount)*listedKeyBytes)
		if !h.memory.coverKeys(pageBytes) {
			return
		}
	}
	page.Normalize(compareGroupKeys, readPageRequest(body).Size)
	page.Write(output)
}

func (h nullSumHandler) finalizeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	h.mergeSections(output, body, sections)
}

// IsForNullSums reports whether the request asks for the keys that have no value. A task answers it through ReportNullSums.
func (r *Request) IsForNullSums() bool { return r.Kind == kindNullSums }

// TaskReporter answers the request of operator for one task, and also returns the number of its records before any filter.
type TaskReporter func(operator *Operator) (report []byte, recordCount uint64, _ error)

// ReportNullSums returns a task's pages. Each part lists the keys for which it has no value,
// and a verification within the task removes those for which another part has one.
func (o *Operator) ReportNullSums(reportTask TaskReporter, hashKey KeyHasher) (_ []byte, recordCount uint64, _ error) {
	subrequests, err := new(subrequestList).decodeSubrequests(o.Subrequests)
	if err != nil {
		return nil, 0, err
	}
	local := *o
	local.Request = Request{Kind: kindNullSums, Subrequests: o.Subrequests, HashBytes: o.HashBytes}
	listed, recordCount, err := reportTask(&local)
	if err != nil {
		return nil, 0, err
	}
	pages, allowance := make([]nullsums.Page, len(subrequests)), memory.NewAllowance(o.Context)
	defer allowance.Release()
	for reader := newReportReader(listed); reader.section != nil; reader.advance() {
		if pages[reader.index], err = decodePage(reader.section, allowance); err != nil {
			return nil, 0, err
		}
	}
	if err := local.removeKeysWithValues(subrequests, pages, reportTask, hashKey); err != nil {
		return nil, 0, err
	}
	var report reportWriter
	report.reset(false)
	for index := range pages {
		if page := &pages[index]; len(page.Keys) > 0 || page.End.Valid {
			var section wire.Writer
			page.Normalize(compareGroupKeys, readPageRequest(wire.NewReader(subrequests[index].body)).TaskSize)
			page.Write(&section)
			report.putSection(o.FirstIndex+index, section.Buffer)
		}
	}
	joined, err := o.JoinParts([][]byte{report.Buffer}, recordCount)
	return joined, recordCount, err
}

// removeKeysWithValues turns o into a verification of pages, which has an element for each of subrequests, and runs that on the task.
func (o *Operator) removeKeysWithValues(subrequests []subrequest, pages []nullsums.Page, reportTask TaskReporter, hashKey KeyHasher) error {
	var checks []subrequest
	var checkedPages []*nullsums.Page
	for index := range pages {
		if page := &pages[index]; len(page.Keys) > 0 {
			checks = append(checks, subrequest{group: subrequests[index].group, body: o.encodeCandidates(page.Keys, hashKey)})
			checkedPages = append(checkedPages, page)
		}
	}
	if len(checks) == 0 {
		return nil
	}
	o.Kind, o.Subrequests = kindVerify, encodeSubrequests(checks)
	verified, _, err := reportTask(o)
	if err != nil {
		return err
	}
	totals, allowance := make([][]keyed.KeyTotal, len(checks)), memory.NewAllowance(o.Context)
	defer allowance.Release()
	for reader := newReportReader(verified); reader.section != nil; reader.advance() {
		if totals[reader.index], err = decodeLeaders(reader.section, allowance); err != nil {
			return err
		}
	}
	for index, page := range checkedPages {
		// If hashKey differed from the hashes of a scan, no task would return a key's value, and its sum would count as NULL.
		slices.SortFunc(totals[index], func(a, b keyed.KeyTotal) int { return a.Key.Compare(b.Key) })
		for _, key := range page.Keys {
			if _, isFound := slices.BinarySearchFunc(totals[index], aggregate.GroupKey(key), compareTotalWithKey); !isFound {
				return fmt.Errorf("the verification of hash %x has not found its key", hashKey(aggregate.GroupKey(key)))
			}
		}
		page.RemoveKeys(listKeysWithValues(totals[index]))
	}
	return nil
}

func compareTotalWithKey(total keyed.KeyTotal, key aggregate.GroupKey) int {
	return total.Key.Compare(key)
}
