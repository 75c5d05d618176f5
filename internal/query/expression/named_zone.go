package expression

import (
	"strings"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// AnyFixedOffset is the Builder.AcceptedFixedOffset that accepts every zone such as GMT+02:00.
const AnyFixedOffset = "*"

// loadNamedZone loads a zone that an argument or the text of a time names. There PostgreSQL reads
// CET and the like as fixed offsets, whereas the zones of those names have summer time.
func loadNamedZone(name, acceptedFixedOffset string) (calendar.Zone, error) {
	switch upper := strings.ToUpper(name); {
	case upper == "Z" || upper == "UTC" || upper == "GMT":
		return calendar.Zone{}, nil
	case len(name) <= 3:
		return calendar.Zone{}, newUnsupportedError(
			"time zone abbreviation %q is not supported: use an IANA name such as Europe/Paris", name)
	}
	if err := checkFixedOffset(name, acceptedFixedOffset); err != nil {
		return calendar.Zone{}, err
	}
	return calendar.LoadZone(name[:findOffset(name, 80)])
}

// checkFixedOffset refuses a name such as GMT+02:00, whose sign PostgreSQL inverts, unless acceptedFixedOffset covers it.
func checkFixedOffset(name, acceptedFixedOffset string) error {
	if acceptedFixedOffset == AnyFixedOffset || strings.EqualFold(name, acceptedFixedOffset) {
		return nil
	}
	return calendar.CheckNoFixedOffset(name)
}

// zoneArgumentIndexes has the index of the argument that names a zone, by function.
var zoneArgumentIndexes = map[string]int{"timezone": 0, "date_trunc": 2, "make_timestamptz": 6}

// setAcceptedFixedOffset sets that field only where it can matter, so that other calls stay equal to those of generated columns.
// It refuses a constant argument at once, even if no row evaluates call.
func (b *Builder) setAcceptedFixedOffset(call *Node) {
	switch index, hasZone := zoneArgumentIndexes[call.Function]; {
	case call.IsCall(Cast) && isTextType(call.Operands[0].Type.GetElementType()) && call.Type.GetElementType() == value.Timestamp:
	case !hasZone || index >= len(call.Operands):
		return
	case call.Operands[index].IsConstant():
		name := strings.TrimSpace(string(call.Operands[index].Constant.Key))
		if calendar.CheckNoFixedOffset(name) == nil {
			return
		}
		b.Fail(checkFixedOffset(name, b.AcceptedFixedOffset))
	}
	call.AcceptedFixedOffset = b.AcceptedFixedOffset
}
