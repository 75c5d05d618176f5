package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Rule names one requirement on a history.
type Rule string

// The rules. docs/internals/testing.md maps them to the promises.
const (
	RuleAcknowledgement Rule = "acknowledgement"
	RuleRefusal         Rule = "refusal"
	RuleErrorCode       Rule = "error-code"
	RuleMissingBatch    Rule = "missing-batch"
	RuleUnexpectedBatch Rule = "unexpected-batch"
	RuleExactlyOnce     Rule = "exactly-once"
	RuleReplay          Rule = "replay"
	RuleAnswer          Rule = "answer"
	RuleCutoff          Rule = "cutoff"
	RuleNetworkBytes    Rule = "network-bytes"
	RuleReceipt         Rule = "receipt"
	RuleTableContents   Rule = "table-contents"
	RuleRejects         Rule = "rejects"
	RuleWriteStall      Rule = "write-stall"
	RuleCondition       Rule = "condition"
)

// never is later than every event.
const never = time.Duration(math.MaxInt64)

// maxExamples limits the violations of one rule that a Report describes.
const maxExamples = 5

// Report is the result of Check.
type Report struct {
	// Violations describes each violation, by rule. It is empty for a correct history.
	Violations map[Rule][]string
	// Counts says how much was checked.
	Counts map[string]int
	// LongestStalls is the longest time without an acknowledgement on an
	// unaffected worker, for each single failure.
	LongestStalls map[string]time.Duration
	// MaxNetworkShare is the largest network_bytes / raw_bytes on Zipfian data.
	MaxNetworkShare float64
}

func (r *Report) addViolation(rule Rule, format string, arguments ...any) {
	r.Violations[rule] = append(r.Violations[rule], fmt.Sprintf(format, arguments...))
}

func (r *Report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%8d %s\n", r.Counts[name], name)
	}
	for _, fault := range slices.Sorted(maps.Keys(r.LongestStalls)) {
		fmt.Fprintf(&text, "%7.2fs longest write stall: %s\n", r.LongestStalls[fault].Seconds(), fault)
	}
	fmt.Fprintf(&text, "%7.3f%% largest share of raw bytes sent on Zipfian data\n", 100*r.MaxNetworkShare)
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		violations := r.Violations[rule]
		for _, violation := range violations[:min(maxExamples, len(violations))] {
			fmt.Fprintf(&text, "VIOLATION %s (%d in all): %.600s\n", rule, len(violations), violation)
		}
	}
	if len(r.Violations) == 0 {
		text.WriteString("no violation\n")
	}
	return text.String()
}

// checker holds what the checks derive from a history.
type checker struct {
	*Report
	history   *History
	lifetimes map[Batch]*lifetime
	contents  map[tableSnapshot][]BatchRun
}

// tableSnapshot identifies one table in one snapshot.
type tableSnapshot struct {
	table    Table
	snapshot string
}

// Check tests a history against every rule. After a single failure, an
// unaffected worker may acknowledge nothing for at most stallLimit; 0 means no limit.
func Check(history *History, stallLimit time.Duration) *Report {
	c := checker{
		Report:    &Report{Violations: map[Rule][]string{}, Counts: map[string]int{}, LongestStalls: map[string]time.Duration{}},
		history:   history,
		lifetimes: map[Batch]*lifetime{},
		contents:  map[tableSnapshot][]BatchRun{},
	}
	c.checkWrites()
	c.checkRetractions()
	c.checkReadErrors()
	c.collectContents()
	c.checkSnapshots()
	c.checkAnswers()
	c.checkCutoffs()
	c.checkReceipts()
	c.checkSteps()
	c.checkStalls(stallLimit)
	c.checkConditions()
	return c.Report
}

func (c *checker) checkConditions() {
	for _, description := range c.history.Damage {
		c.Counts["damaged reads: "+description]++
	}
	for _, kind := range c.history.LoaderFaults {
		c.Counts[kind]++
	}
	for _, condition := range c.history.Conditions {
		c.Counts["conditions"]++
		if condition.Failure != "" {
			c.addViolation(RuleCondition, "[%.3fs, %.3fs] %s: %s",
				condition.Start.Seconds(), condition.End.Seconds(), condition.Name, condition.Failure)
		}
	}
}
