package expression

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/value"
)

// MaybeNewPrefixTest returns nil unless node reads its only input through split_part, left and substr with constant bounds, as
// split_part(url, '/', 3) does. The result reports whether node has the same value, or error, for a prefix and for all texts that start with it.
func MaybeNewPrefixTest(node *Node) func(prefix string) bool {
	var tests []func(prefix string) bool
	remainder := node.Rewrite(func(call *Node) *Node {
		test := maybeNewSliceTest(call)
		if test == nil {
			return nil
		}
		tests = append(tests, test)
		return NewNull(value.Text)
	})
	if len(remainder.ListInputs()) > 0 {
		return nil
	}
	return func(prefix string) bool {
		return !slices.ContainsFunc(tests, func(test func(string) bool) bool { return !test(prefix) })
	}
}

func maybeNewSliceTest(call *Node) func(prefix string) bool {
	if !call.IsCall("split_part", "left", "substr", "substring") || slices.ContainsFunc(call.Operands[1:], func(bound *Node) bool { return !isValidConstant(bound) }) {
		return nil
	}
	subject, last := call.Operands[0].TrimRelabeling(), call.Operands[len(call.Operands)-1]
	if subject.Input == 0 || subject.Type != value.Text || last.Type != value.Integer || last.Constant.Key.Int() < 0 {
		return nil
	}
	count := last.Constant.Key.Int()
	switch delimiter := string(call.Operands[1].Constant.Key); {
	case call.IsCall("split_part"):
		return func(prefix string) bool { return delimiter != "" && int64(strings.Count(prefix, delimiter)) >= count }
	case call.IsCall("left"):
	case len(call.Operands) == 3 && call.Operands[1].Type == value.Integer:
		count += call.Operands[1].Constant.Key.Int() - 1
	default:
		return nil
	}
	// The bytes of a character within which the prefix ends count as one character each.
	return func(prefix string) bool { return int64(countCharacters(prefix)) >= count+utf8.UTFMax-1 }
}
