package expression

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
)

// findGenericDefinition returns the definition of a call that a genericBinder, Cast or NewCallback made.
func findGenericDefinition(call *Node) (definition, bool) {
	if call.callback != nil {
		return definition{traits: acceptsNull, instantiate: newCallbackImplementation}, true
	}
	switch call.Function {
	case Cast:
		return findCast(call.Operands[0].Type, call.Type)
	case "=", "<>", "<", "<=", ">", ">=":
		return definition{traits: neverFails, instantiate: newComparison}, true
	case Failure:
		return definition{instantiate: newFailureImplementation}, true
	case Not:
		return definition{traits: neverFails, instantiate: newTotalFactory(func(arguments []Datum) Datum { return newBoolean(!arguments[0].isTrue()) })}, true
	case IsNull:
		isNull := func(arguments []Datum) Datum { return newBoolean(!arguments[0].Valid) }
		return definition{traits: neverFails | acceptsNull, instantiate: newTotalFactory(isNull)}, true
	case ComparisonKey:
		trimKey := func(arguments []Datum) Datum {
			operandType := call.Operands[0].Type
			return newText(operandType.TrimDisplaySuffix(arguments[0].ToValue(operandType).Key))
		}
		return definition{traits: neverFails, instantiate: newTotalFactory(trimKey)}, true
	case NumericScale:
		getScale := func(arguments []Datum) Datum { return newNumber(-int64(arguments[0].getNumeric().Exponent)) }
		return definition{traits: neverFails, instantiate: newTotalFactory(getScale)}, true
	case "is distinct from", "nullif":
		return definition{traits: neverFails | acceptsNull, instantiate: newNullSafeComparison}, true
	case "greatest", "least":
		return definition{traits: neverFails | acceptsNull, instantiate: newExtremum}, true
	case "||":
		return definition{instantiate: newConcatenation}, true
	case "concat", "concat_ws":
		return definition{traits: acceptsNull, instantiate: newConcatenation}, true
	case "output":
		return definition{traits: neverFails | getZoneTrait(call.Operands[0].Type), instantiate: newOutputFunction}, true
	case In:
		return definition{traits: neverFails | acceptsNull, instantiate: newMembershipTest}, true
	case Array:
		return definition{traits: neverFails | acceptsNull, instantiate: newArrayConstructor}, true
	case "array_cat": // The key of an array is a sequence of its elements.
		concatenate := func(arguments []Datum) Datum {
			return Datum{Text: arguments[0].Text + arguments[1].Text, Valid: arguments[0].Valid || arguments[1].Valid}
		}
		return definition{traits: acceptsNull, instantiate: newTotalFactory(concatenate)}, true
	case "subscript", "cardinality", "array_length", "array_upper", "array_lower":
		return definition{traits: neverFails, instantiate: newArrayAccessor}, true
	case Slice:
		return definition{traits: neverFails, instantiate: newTotalFactory(sliceArray)}, true
	case "array_to_string":
		return definition{traits: getZoneTrait(call.Operands[0].Type), instantiate: newArrayJoiner}, true
	}
	return definition{}, false
}

func sliceArray(arguments []Datum) Datum {
	elements := arguments[0].getKey().ListElements()
	end := max(min(arguments[2].Number, int64(len(elements))), 0)
	return newText(value.NewArrayKey(elements[min(max(arguments[1].Number-1, 0), end):end]))
}

func newTotalFactory(implement func([]Datum) Datum) func(callSite) implementation {
	return func(callSite) implementation {
		return func(arguments []Datum) (Datum, error) { return implement(arguments), nil }
	}
}

func listValues(site callSite, arguments []Datum) []value.Value {
	cells := make([]value.Value, len(arguments))
	for index, argument := range arguments {
		cells[index] = argument.ToValue(site.Operands[index].Type)
	}
	return cells
}

func newCallbackImplementation(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		result, err := (*site.callback)(listValues(site, arguments))
		return NewDatum(site.Type, result), err
	}
}

func newFailureImplementation(site callSite) implementation {
	return func([]Datum) (Datum, error) { return Datum{}, newInvalidError("%s", string(site.Constant.Key)) }
}

// newComparator returns the order of the non-NULL values of a type.
func newComparator(operandType value.Type) func(a, b Datum) int {
	if IsNumber(operandType) {
		return func(a, b Datum) int { return cmp.Compare(a.Number, b.Number) }
	}
	return func(a, b Datum) int {
		return strings.Compare(string(operandType.TrimDisplaySuffix(a.getKey())), string(operandType.TrimDisplaySuffix(b.getKey())))
	}
}

// listComparisonResults returns the results of operator for a smaller, an equal and a greater left operand.
// The name of each operator has the symbols of the orders that satisfy it.
func listComparisonResults(operator string) (results [3]Datum) {
	for index, symbol := range []string{"<", "=", ">"} {
		results[index] = newBoolean(strings.Contains(operator, symbol))
	}
	return results
}

func newComparison(site callSite) implementation {
	compare, results := newComparator(site.Operands[0].Type), listComparisonResults(site.Function)
	return func(arguments []Datum) (Datum, error) { return results[1+compare(arguments[0], arguments[1])], nil }
}

func newNullSafeComparison(site callSite) implementation {
	compare, isNullIf := newComparator(site.Operands[0].Type), site.Function == "nullif"
	return func(arguments []Datum) (Datum, error) {
		left, right := arguments[0], arguments[1]
		switch isDistinct := left.Valid != right.Valid || left.Valid && compare(left, right) != 0; {
		case !isNullIf:
			return newBoolean(isDistinct), nil
		case isDistinct:
			return left, nil
		}
		return Datum{}, nil
	}
}

func newExtremum(site callSite) implementation {
	compare, betterOrder := newComparator(site.Type), 1
	if site.Function == "least" {
		betterOrder = -1
	}
	return func(arguments []Datum) (best Datum, _ error) {
		for _, argument := range arguments {
			if argument.Valid && (!best.Valid || compare(argument, best) == betterOrder) {
				best = argument
			}
		}
		return best, nil
	}
}

func newConcatenation(site callSite) implementation {
	var texts []string
	return func(arguments []Datum) (Datum, error) {
		separator := newText("")
		if site.Function == "concat_ws" {
			if separator, arguments = arguments[0], arguments[1:]; !separator.Valid {
				return Datum{}, nil
			}
		}
		texts = texts[:0]
		for _, argument := range arguments {
			if argument.Valid {
				texts = append(texts, argument.Text)
			}
		}
		return joinTexts(texts, separator.Text)
	}
}

// joinTexts checks the size of the result before it allocates it.
func joinTexts(texts []string, separator string) (Datum, error) {
	byteCount := int64(len(texts)-1) * int64(len(separator))
	for _, text := range texts {
		byteCount += int64(len(text))
	}
	if err := checkTextSize(byteCount); err != nil {
		return Datum{}, err
	}
	return newText(strings.Join(texts, separator)), nil
}

// estimateSetBytes allows for the key of an array, its unescaped elements, and a slot of a half-empty map for each.
func estimateSetBytes(key string) int {
	const bytesPerElement = 96
	return 2*len(key) + bytesPerElement*value.Key(key).CountValidElements()
}

// newMembershipTest is true if an element is equal, and otherwise NULL if a comparison is.
func newMembershipTest(site callSite) implementation {
	elementType := site.Operands[0].Type
	normalize := func(element Datum) Datum {
		if element.Valid {
			element.Text = string(elementType.TrimDisplaySuffix(element.getKey()))
		}
		return element
	}
	getSet := memoize(site, estimateSetBytes, func(key string) (map[Datum]bool, error) {
		set := map[Datum]bool{}
		for _, element := range value.Key(key).ListElements() {
			set[normalize(NewDatum(elementType, element))] = true
		}
		return set, nil
	})
	if site.Operands[1].TrimRelabeling().IsConstant() {
		getSet = keepFirstResult(getSet)
	}
	return func(arguments []Datum) (Datum, error) {
		switch set, err := getSet(arguments[1].Text); {
		case err != nil:
			return Datum{}, err
		case arguments[0].Valid && set[normalize(arguments[0])]:
			return newBoolean(true), nil
		case !arguments[1].Valid || len(set) > 0 && (!arguments[0].Valid || set[Datum{}]):
			return Datum{}, nil
		}
		return newBoolean(false), nil
	}
}

func newArrayConstructor(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		return newText(value.NewArrayKey(listValues(site, arguments))), nil
	}
}

func newArrayAccessor(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		switch elements := arguments[0].getKey().ListElements(); {
		case site.Function == "cardinality":
			return newNumber(int64(len(elements))), nil
		case arguments[1].Number < 1 || arguments[1].Number > int64(len(elements)):
		case site.Function == "subscript":
			return NewDatum(site.Type, elements[arguments[1].Number-1]), nil
		case arguments[1].Number > 1: // An array has only one dimension.
		case site.Function == "array_lower":
			return newNumber(1), nil
		default:
			return newNumber(int64(len(elements))), nil
		}
		return Datum{}, nil
	}
}

func newArrayJoiner(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		if err := checkExpansion(site.Operands[0].Type, arguments[0].getKey()); err != nil {
			return Datum{}, err
		}
		var texts []string
		for _, element := range slices.DeleteFunc(arguments[0].getKey().ListElements(), func(element value.Value) bool { return !element.Valid }) {
			texts = append(texts, site.formatKey(site.Operands[0].Type.GetElementType(), element.Key))
		}
		return joinTexts(texts, arguments[1].Text)
	}
}
