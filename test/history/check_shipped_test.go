package history

import "testing"

func TestShippedWritesAreChecked(t *testing.T) {
	recordCount := lateBatch.CountRecords()
	stored, repeated := WriteReply{BatchID: "1.0", RecordCount: recordCount}, WriteReply{Duplicate: true, DuplicateCount: recordCount}
	for name, test := range map[string]struct {
		replies []WriteReply
		isValid bool
	}{
		"stored, then repeated":  {[]WriteReply{stored, repeated}, true},
		"stored twice":           {[]WriteReply{stored, stored}, false},
		"repeated before stored": {[]WriteReply{repeated, stored}, false},
		"a record is missing":    {[]WriteReply{{BatchID: "1.0", RecordCount: recordCount - 1}}, false},
	} {
		h := &History{Version: FormatVersion, Seed: testSeed}
		for second, reply := range test.replies {
			h.Writes = append(h.Writes, Write{Outcome: newOutcome(second), Kind: ShippedWrite, Batch: lateBatch, Reply: reply, RequestRecordCount: recordCount})
		}
		if report := Check(h, 0); (len(report.Violations[RuleAcknowledgement]) == 0) != test.isValid {
			t.Errorf("%s: expected a violation: %t, but the report is:\n%s", name, !test.isValid, report)
		}
	}
}
