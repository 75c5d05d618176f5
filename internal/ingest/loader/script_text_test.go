package loader

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// In a script, the text of a file is a list of terms:
//
//	A..B       the requests with the sizes A to B-1. Request N is N seconds after firstRequestTime.
//	"text"     a Go string. "text"*N repeats it.
//	@name      the content of testdata/name
//	random     16 KiB of random bytes
//	banner     a comment line
//	header     the header of the rows of :bill
//
// A range takes the modifiers of applyModifier, as in 0..100:masked:crlf.

const (
	logBanner  = "# edge access log\n"
	billHeader = "customer,response_bytes\n"
	// requestIDLayout is that of the lines of :id.
	requestIDLayout = `$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent" $request_id`
	// checkSize is the size of every health check.
	checkSize = 2
)

var (
	firstRequestTime = time.Date(2024, time.January, 31, 0, 0, 0, 0, time.UTC)
	rangePattern     = regexp.MustCompile(`^(\d+)\.\.(\d+)((?::[^:]+)*)$`)
)

// request is one line of an access log. The table stores neither client nor the line's form.
type request struct {
	time           time.Time
	client, target string
	size           int
}

func (r request) formatLine() string {
	return fmt.Sprintf("%s - - [%s] \"GET %s HTTP/1.1\" 200 %d\n", r.client, r.time.Format("02/Jan/2006:15:04:05 -0700"), r.target, r.size)
}

// requestRange is a term A..B.
type requestRange struct {
	requests   []request
	formatLine func(request) string
	editText   func(string) string
}

// parseRange returns nil for any other term.
func parseRange(t *testing.T, term string) *requestRange {
	match := rangePattern.FindStringSubmatch(term)
	if match == nil {
		return nil
	}
	parsed := &requestRange{formatLine: request.formatLine, editText: func(text string) string { return text }}
	for size := parseNumber(t, match[1]); size < parseNumber(t, match[2]); size++ {
		parsed.requests = append(parsed.requests, request{firstRequestTime.Add(time.Duration(size) * time.Second), "192.0.2.1", "/a", size})
	}
	for _, modifier := range strings.Split(match[3], ":")[1:] {
		name, argument, _ := strings.Cut(modifier, "=")
		parsed.applyModifier(t, name, argument)
	}
	return parsed
}

func (r *requestRange) editRequests(edit func(*request)) {
	for index := range r.requests {
		edit(&r.requests[index])
	}
}

func (r *requestRange) applyModifier(t *testing.T, name, argument string) {
	switch name {
	case "masked":
		r.editRequests(func(edited *request) { edited.client = "192.0.2.0" })
	case "client": // Another machine has served equal requests to another client.
		r.editRequests(func(edited *request) { edited.client = "198.51.100." + argument })
	case "checks":
		r.editRequests(func(edited *request) { edited.target, edited.size = "/health", checkSize })
	case "plus":
		r.editRequests(func(edited *request) { edited.size += parseNumber(t, argument) })
	case "at": // All requests are of this second.
		r.editRequests(func(edited *request) {
			edited.time = firstRequestTime.Add(time.Duration(parseNumber(t, argument)) * time.Second)
		})
	case "ago": // All requests are this long before the present. A negative duration is ahead of every file time.
		age, err := time.ParseDuration(argument)
		require.NoError(t, err)
		r.editRequests(func(edited *request) { edited.time = processStartTime.Add(-age) })
	case "every":
		r.requests = slices.DeleteFunc(r.requests, func(kept request) bool { return kept.size%parseNumber(t, argument) != 0 })
	case "reversed":
		slices.Reverse(r.requests)
	case "bill": // A CSV row without a time.
		r.formatLine = func(line request) string { return fmt.Sprintf("www.example.com,%d\n", line.size) }
	case "id":
		r.formatLine = func(line request) string {
			return fmt.Sprintf("%s \"-\" \"curl\" %032x\n", strings.TrimSpace(line.formatLine()), line.size)
		}
	case "swapped":
		r.formatLine = func(line request) string { return fmt.Sprintf("%d;www.example.com\n", line.size) }
	case "json":
		r.formatLine = func(line request) string {
			return fmt.Sprintf(`{"ts":%d,"response_bytes":%d}`+"\n", line.time.Unix(), line.size)
		}
	case "crlf":
		r.editText = func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") }
	case "cut": // The last bytes are missing.
		r.editText = func(text string) string { return text[:len(text)-parseNumber(t, argument)] }
	case "utf16":
		r.editText = func(text string) string {
			encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(text)
			require.NoError(t, err)
			return encoded
		}
	default:
		require.Fail(t, "unknown modifier "+name)
	}
}

// processStartTime is the origin of :ago, so that one term always gives the same lines.
var processStartTime = time.Now().UTC()

func formatTerms(t *testing.T, terms []string) string {
	var text strings.Builder
	for _, term := range terms {
		text.WriteString(formatTerm(t, term))
	}
	return text.String()
}

func formatTerm(t *testing.T, term string) string {
	if parsed := parseRange(t, term); parsed != nil {
		var text strings.Builder
		for _, line := range parsed.requests {
			text.WriteString(parsed.formatLine(line))
		}
		return parsed.editText(text.String())
	}
	switch {
	case term == "banner":
		return logBanner
	case term == "header":
		return billHeader
	case term == "random":
		content := make([]byte, 4*guardBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		return string(content)
	case strings.HasPrefix(term, "@"):
		content, err := os.ReadFile("testdata/" + term[1:])
		require.NoError(t, err)
		return string(content)
	}
	quoted, err := strconv.QuotedPrefix(term)
	require.NoError(t, err, "term %s", term)
	text, _ := strconv.Unquote(quoted) // QuotedPrefix has checked it.
	if count, isRepeated := strings.CutPrefix(term[len(quoted):], "*"); isRepeated {
		return strings.Repeat(text, parseNumber(t, count))
	}
	return text
}

// listSizes returns the sizes of the ranges among terms, in their order.
func listSizes(t *testing.T, terms []string) (sizes []int) {
	for _, term := range terms {
		if parsed := parseRange(t, term); parsed != nil {
			for _, line := range parsed.requests {
				sizes = append(sizes, line.size)
			}
		}
	}
	return sizes
}

func formatParquet(t *testing.T, sizes []int) string {
	type row struct {
		Size int `parquet:"response_bytes"`
	}
	var file bytes.Buffer
	rows := make([]row, len(sizes))
	for index, size := range sizes {
		rows[index].Size = size
	}
	require.NoError(t, parquet.Write(&file, rows))
	return file.String()
}

// formatRuns keeps the message of a failed comparison short.
func formatRuns(numbers []int) string {
	var runs []string
	countByNumber := map[int]int{}
	for _, number := range numbers {
		countByNumber[number]++
	}
	numbers = slices.Sorted(maps.Keys(countByNumber))
	for start, end := 0, 1; start < len(numbers); end++ {
		if count := countByNumber[numbers[start]]; end == len(numbers) || numbers[end] != numbers[end-1]+1 || countByNumber[numbers[end]] != count {
			runs, start = append(runs, fmt.Sprintf("%d..%d*%d", numbers[start], numbers[end-1]+1, count)), end
		}
	}
	return strings.Join(runs, " ")
}
