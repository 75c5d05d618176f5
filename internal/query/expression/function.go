package expression

import (
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// implementation computes a call from its arguments, which it must not retain.
type implementation func(arguments []Datum) (Datum, error)

// callSite is what an implementation may depend on besides its arguments.
type callSite struct {
	*Node
	zone calendar.Zone
	// meter is set in a Program. An implementation whose work is not linear in its arguments reports to it.
	meter *workMeter
	// cache is set in a Program.
	cache *callCache
}

type traits uint8

const (
	// neverFails states that no arguments cause an error, so the planner may move the call across conditions.
	neverFails traits = 1 << iota
	// acceptsNull passes NULL arguments to the implementation, instead of making the result NULL.
	acceptsNull
	// usesZone states that the result depends on the session's time zone.
	usesZone
)

// definition is one overload of a function.
type definition struct {
	parameters []value.Type
	result     value.Type
	traits     traits
	// instantiate returns the implementation for one Program, which may therefore hold a cache.
	instantiate func(callSite) implementation
}

// signature is the types of the parameters, followed by the type of the result.
type signature []value.Type

// library maps the name of each function and operator to its overloads.
type library map[string][]definition

// getLibrary builds the library at first use, so that an idle worker does not pay for it.
var getLibrary = sync.OnceValue(func() library {
	functions := library{}
	functions.addArithmetic()
	functions.addDoubleFunctions()
	functions.addNumericArithmetic()
	functions.addNumericFunctions()
	functions.addRankedDividend()
	functions.addTextFunctions()
	functions.addTextSlicing()
	functions.addPatternMatching()
	functions.addTimeArithmetic()
	functions.addTimeOfDayArithmetic()
	functions.addTimeConstructors()
	functions.addTimeFunctions()
	functions.addTimeFields()
	functions.addInetFunctions()
	functions.addMomentFunctions()
	functions.addNumberFormatting() // A first argument of unknown type chooses the earlier overloads, which are those for times.
	return functions
})

// addFactory defines an overload under each of the space-separated names.
func (l library) addFactory(names string, types signature, traits traits, instantiate func(callSite) implementation) {
	for name := range strings.FieldsSeq(names) {
		l[name] = append(l[name], definition{types[:len(types)-1], types[len(types)-1], traits, instantiate})
	}
}

// addFunction is addFactory for an implementation that has no state and may fail.
func (l library) addFunction(names string, types signature, implement implementation) {
	l.addFactory(names, types, 0, func(callSite) implementation { return implement })
}

// addTotalFunction is addFunction for an implementation that never fails.
func (l library) addTotalFunction(names string, types signature, implement func(arguments []Datum) Datum) {
	l.addFactory(names, types, neverFails, func(callSite) implementation {
		return func(arguments []Datum) (Datum, error) { return implement(arguments), nil }
	})
}

// findDefinition returns the overload that a call names by the types of its operands.
func findDefinition(call *Node) (definition, bool) {
	if generic, found := findGenericDefinition(call); found {
		return generic, true
	}
	for _, candidate := range getLibrary()[call.Function] {
		if slices.EqualFunc(candidate.parameters, call.Operands, func(parameter value.Type, operand *Node) bool { return parameter == operand.Type }) {
			return candidate, true
		}
	}
	return definition{}, false
}

// canCallFail reports whether node itself, apart from its operands, can cause an error.
func canCallFail(node *Node) bool {
	if node.IsCall("", And, Or, Case, Coalesce, placeholder, anyElement, currentElement) || node.IsLookup() {
		return false
	}
	if node.IsCall(Like, "~~*", "~", "~*", "date_trunc", "date_bin", "timezone", "extract", "split_part",
		"regexp_like", "regexp_count", "regexp_substr", "regexp_match", "regexp_split_to_array") ||
		node.IsCall("substr", "substring") && (len(node.Operands) == 3 || node.Operands[1].Type == value.Text) {
		return !hasValidConstantArguments(node)
	}
	if node.IsCall("replace", "translate") && node.Operands[1].IsConstant() && node.Operands[2].IsConstant() { // Only a text that grows can exceed the limit.
		replacement := string(node.Operands[2].Constant.Key)
		if node.IsCall("translate") {
			return utf8.RuneCountInString(replacement) < len(replacement)
		}
		return len(replacement) > len(node.Operands[1].Constant.Key)
	}
	if node.IsCall("/", "%") && node.Type.IsInteger() && node.Operands[1].IsConstant() {
		return node.Operands[1].Constant.Valid && node.Operands[1].Constant.Key.Int() <= 0
	}
	definition, _ := findDefinition(node)
	return definition.traits&neverFails == 0
}

// hasValidConstantArguments tests a function that fails only for an invalid pattern, unit, stride or zone.
// It requires that those are constants, and tries them on a sample of the remaining operand.
func hasValidConstantArguments(call *Node) bool {
	subjectIndex := 0
	if call.IsCall("date_trunc", "date_bin", "timezone", "extract") {
		subjectIndex = 1
	}
	operands := slices.Clone(call.Operands)
	switch subjectType := operands[subjectIndex].Type; {
	case subjectType == value.Text:
		operands[subjectIndex] = NewText("")
	case IsNumber(subjectType):
		operands[subjectIndex] = NewInteger(subjectType, 0)
	}
	if slices.ContainsFunc(operands, func(operand *Node) bool { return !operand.IsConstant() }) {
		return false
	}
	_, err := EvaluateConstant(call.WithOperands(operands...))
	return err == nil
}
