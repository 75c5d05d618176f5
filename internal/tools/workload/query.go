package workload

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Kind is what a Query computes.
type Kind string

// The query kinds. Mode and TopK rank object_id; Percentile and Sum read response_bytes.
const (
	Mode       Kind = "mode"
	TopK       Kind = "top-k"
	Percentile Kind = "percentile"
	Count      Kind = "count"
	Sum        Kind = "sum"
)

// Query is one query on a dataset.
type Query struct {
	Kind Kind
	// K is the row limit of a TopK.
	K int
	// Permille is the fraction of a Percentile, in thousandths.
	Permille int
	Filter   Filter
}

// Filter is a conjunction of conditions. The zero value of a field is no condition.
type Filter struct {
	// StartTime <= ts < EndTime, in Unix microseconds.
	StartTime, EndTime int64
	// Customers lists the customers that match.
	Customers []uint16
	// MinValue <= response_bytes.
	MinValue int64
	// Section is 1 + the GetSection of the keys that match. It needs URLKeys.
	Section int
}

// FormatSQL returns query as a statement that shardstat and PostgreSQL both accept.
func (d *Dataset) FormatSQL(query Query) string {
	source := " FROM " + d.TableName
	if conditions := d.formatConditions(query.Filter); len(conditions) > 0 {
		source += " WHERE " + strings.Join(conditions, " AND ")
	}
	switch query.Kind {
	case Mode:
		return "SELECT mode() WITHIN GROUP (ORDER BY object_id)" + source
	case TopK:
		return "SELECT object_id, count(*)" + source + " GROUP BY object_id ORDER BY count(*) DESC, object_id LIMIT " + strconv.Itoa(query.K)
	case Percentile:
		return fmt.Sprintf("SELECT percentile_disc(%g) WITHIN GROUP (ORDER BY response_bytes)%s", float64(query.Permille)/1000, source)
	case Sum:
		return "SELECT sum(response_bytes)" + source
	}
	return "SELECT count(*)" + source
}

func (d *Dataset) formatConditions(filter Filter) []string {
	var conditions, customers []string
	if filter.StartTime != 0 {
		conditions = append(conditions, "ts >= '"+FormatTime(filter.StartTime)+"'")
	}
	if filter.EndTime != 0 {
		conditions = append(conditions, "ts < '"+FormatTime(filter.EndTime)+"'")
	}
	for _, customer := range filter.Customers {
		customers = append(customers, d.FormatCustomerLiteral(customer))
	}
	if len(customers) == 1 {
		conditions = append(conditions, "customer = "+customers[0])
	} else if len(customers) > 1 {
		conditions = append(conditions, "customer IN ("+strings.Join(customers, ", ")+")")
	}
	if filter.MinValue != 0 {
		conditions = append(conditions, "response_bytes >= "+strconv.FormatInt(filter.MinValue, 10))
	}
	if filter.Section != 0 {
		conditions = append(conditions, "object_id LIKE '"+sectionPrefixes[filter.Section-1]+"%'")
	}
	return conditions
}

// FormatCustomerLiteral returns customer as a SQL literal.
func (d *Dataset) FormatCustomerLiteral(customer uint16) string {
	literal := string(d.AppendCustomer(nil, customer))
	if d.Spec.KeyType == URLKeys {
		return "'" + literal + "'"
	}
	return literal
}

// FormatTime returns Unix microseconds as RFC 3339 in UTC.
func FormatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano)
}
