package expression

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Builder makes well-typed Nodes by PostgreSQL's rules, and folds constants. It keeps
// its first error and then returns NULLs, so a caller can check Err once per expression.
type Builder struct {
	// Zone is the session's time zone, and Now is the instant of the literals 'now' and 'today'.
	Zone calendar.Zone
	Now  int64
	// LiteralZone, unless it is nil, replaces Zone for the text of a quoted literal.
	LiteralZone *calendar.Zone
	// UsesSession is set once an expression depends on Zone or Now.
	UsesSession bool
	Err         error
	// Context, unless it is nil, ends the folding of constants, and its reservation covers them.
	Context context.Context
	// AcceptedFixedOffset is the only zone of the form GMT+02:00 that an expression may name, or AnyFixedOffset, or empty.
	AcceptedFixedOffset string

	constantMemory *memory.Allowance
	constantBytes  int64
}

// Fail records err, unless it is nil or an earlier error exists, and returns a NULL.
func (b *Builder) Fail(err error) *Node {
	if b.Err == nil {
		b.Err = err
	}
	return NewNull(Unknown)
}

// Call returns a call of the function or operator that fits operands best.
func (b *Builder) Call(name string, operands ...*Node) *Node {
	if b.Err != nil {
		return NewNull(Unknown)
	}
	if bind := findGenericBinder(name, len(operands)); bind != nil {
		if call := bind(b, name, operands); call != nil {
			return call
		}
	}
	best, found := chooseOverload(name, operands)
	if !found {
		return b.Fail(newUnsupportedError("%s is not supported", describeSignature(name, operands)))
	}
	arguments := make([]*Node, len(operands))
	for index, operand := range operands {
		arguments[index] = b.Cast(operand, best.parameters[index])
	}
	return b.newCall(name, best.result, arguments...)
}

// newCall returns a call whose operands have their final types. A constant call that fails
// is left unfolded, because an enclosing CASE, AND or OR may yet drop it.
func (b *Builder) newCall(name string, resultType value.Type, operands ...*Node) *Node {
	call := &Node{Type: resultType, Function: name, Operands: operands}
	if b.Err != nil {
		return NewNull(resultType)
	}
	b.setAcceptedFixedOffset(call)
	definition, found := findDefinition(call)
	isNull := func(operand *Node) bool { return operand.IsConstant() && !operand.Constant.Valid }
	if found && definition.traits&acceptsNull == 0 && slices.ContainsFunc(operands, isNull) {
		return NewNull(resultType)
	}
	if definition.traits&usesZone != 0 {
		call.Zone, b.UsesSession = b.Zone.GetReference(), true
	}
	if slices.ContainsFunc(operands, func(operand *Node) bool { return !operand.IsConstant() }) {
		return call
	}
	if folded, err := EvaluateConstantContext(b.getContext(), call); err == nil {
		b.ReserveConstant(len(folded.Key))
		return NewConstant(resultType, folded)
	}
	b.Fail(b.getContext().Err())
	return call
}

// Cast returns operand converted to target, as by CAST.
func (b *Builder) Cast(operand *Node, target value.Type) *Node {
	switch {
	case operand.Type == target:
		return operand
	case operand.Type == Unknown && operand.Function == placeholder:
		if *operand.inferredType == Unknown {
			*operand.inferredType = target
		}
		typed := *operand
		typed.Type = target
		return &typed
	case operand.Type == Unknown && !operand.Constant.Valid:
		return NewNull(target)
	case operand.Type == Unknown:
		return b.ParseConstant(string(operand.Constant.Key), target, *cmp.Or(b.LiteralZone, &b.Zone))
	}
	if _, found := findCast(operand.Type, target); !found {
		return b.Fail(newInvalidError("cannot cast type %s to %s", operand.Type, target))
	}
	return b.newCall(Cast, target, operand)
}

// ParseConstant returns the constant of type target that text denotes. A time without an offset is in zone.
func (b *Builder) ParseConstant(text string, target value.Type, zone calendar.Zone) *Node {
	if target == Unknown {
		return NewConstant(Unknown, value.NewText(text))
	}
	b.UsesSession = b.UsesSession || isRelativeTime(target, text)
	parsed, err := textParser{zone: zone, now: &b.Now, acceptedFixedOffset: b.AcceptedFixedOffset}.parseText(target, text)
	b.Fail(err)
	return NewConstant(target, parsed.ToValue(target))
}

// Coerce converts operand to target where PostgreSQL does so without a cast. role names the operand in an error.
func (b *Builder) Coerce(operand *Node, target value.Type, role string) *Node {
	if !isImplicitCast(operand.Type, target) {
		return b.Fail(newInvalidError("%s must be of type %s, not %s", role, target, operand.Type))
	}
	return b.Cast(operand, target)
}

// FindCommonType returns the type that all of operands convert to implicitly, as for CASE or UNION.
func FindCommonType(operands ...*Node) (value.Type, bool) {
	common := Unknown
	for _, operand := range operands {
		switch {
		case isImplicitCast(operand.Type, common) && common != Unknown:
		case isImplicitCast(common, operand.Type):
			common = operand.Type
		default:
			return common, false
		}
	}
	if common == Unknown {
		return value.Text, true
	}
	return common, true
}

// Unify converts operands to their common type. construct names them in an error.
func (b *Builder) Unify(construct string, operands ...*Node) []*Node {
	common, found := FindCommonType(operands...)
	unified := make([]*Node, len(operands))
	for index, operand := range operands {
		if !found && !isImplicitCast(operand.Type, common) {
			b.Fail(newInvalidError("%s types %s and %s cannot be matched", construct, common, operand.Type))
		}
		unified[index] = b.Cast(operand, common)
	}
	return unified
}

// implicitCastChains lists types of which each converts implicitly to the later ones. The last is the preferred type.
var implicitCastChains = [][]value.Type{
	{value.Smallint, value.Integer, value.Bigint, value.Numeric, value.Real, value.Double},
	{value.Smallint, value.Integer, value.Bigint, value.OID},
	{value.Date, value.LocalTimestamp, value.Timestamp},
	{value.TimeOfDay, value.Interval},
	{value.Varchar, value.Text},
	{value.Cidr, value.Inet},
}

func isImplicitCast(source, target value.Type) bool {
	if source == target || source == Unknown || source == value.Text && target == value.Varchar {
		return true
	}
	if source.IsArray() && target.IsArray() {
		return isImplicitCast(source.GetElementType(), target.GetElementType())
	}
	return slices.ContainsFunc(implicitCastChains, func(chain []value.Type) bool {
		index := slices.Index(chain, source)
		return index >= 0 && slices.Contains(chain[index:], target)
	})
}

// chooseOverload follows "Type Conversion" in PostgreSQL's manual. It prefers the most exact
// matches, then the most conversions to a preferred type, and then the earliest definition.
func chooseOverload(name string, operands []*Node) (best definition, found bool) {
	bestScore := -1
	for _, candidate := range getLibrary()[name] {
		if !slices.EqualFunc(operands, candidate.parameters, func(operand *Node, parameter value.Type) bool {
			return isImplicitCast(operand.Type, parameter)
		}) {
			continue
		}
		score := 0
		for index, parameter := range candidate.parameters {
			switch operandType := operands[index].Type; {
			case operandType == parameter:
				score += 1000
			case operandType == Unknown && isOperator(name) && len(operands) == 2 && operands[1-index].Type == parameter:
				score += 100 // An operator's unknown operand takes the type of the other one.
			case parameter == value.Double || parameter == value.Timestamp || parameter == value.Inet || parameter == value.Interval:
				score++
			case parameter == value.Text:
				score += 10
			}
		}
		if score > bestScore {
			best, bestScore = candidate, score
		}
	}
	return best, bestScore >= 0
}

func isOperator(name string) bool { return !strings.ContainsFunc(name, unicode.IsLetter) }

func describeSignature(name string, operands []*Node) string {
	typeNames := make([]string, len(operands))
	for index, operand := range operands {
		typeNames[index] = operand.Type.String()
	}
	if isOperator(name) && len(operands) > 0 {
		return "operator " + strings.Join(slices.Insert(typeNames, len(operands)-1, name), " ")
	}
	return "function " + name + "(" + strings.Join(typeNames, ", ") + ")"
}
