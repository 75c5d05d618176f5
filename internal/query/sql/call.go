package sql

import (
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// ServerVersion is the PostgreSQL release whose dialect and protocol this package follows, and ServerVersionNumber is the same as one number.
const (
	ServerVersion       = "15.0"
	ServerVersionNumber = "150000"
)

// internalFunctions are for the planner alone, because they take or return values that are not valid for their SQL types.
var internalFunctions = []string{
	expression.ComparisonKey, expression.ExactNumeric, expression.ExactProduct, expression.ExactDeterminant,
	expression.RoundedQuotient, expression.RoundedQuotientRoot, expression.ComposeFractionalInterval,
}

func (s *scope) bindCall(node *syntax.Node) *expression.Node {
	switch modifiers := node.Modifiers; {
	case modifiers.Window != nil:
		return s.bindWindowCall(node)
	case isAggregateFunction(node.Name) || modifiers.WithinGroup != nil && isHypotheticalFunction(node.Name):
		return s.bindGroupAggregate(node)
	case modifiers.IsDistinct || modifiers.Order != nil || modifiers.WithinGroup != nil || modifiers.Filter != nil:
		return s.Fail(newUnsupportedError("aggregate function %s is not supported", syntax.Abbreviate(node.Name)))
	case windowFunctions[node.Name] != windowFunction{}:
		return s.Fail(newInvalidError("window function %s requires an OVER clause", node.Name))
	case node.IsCall(syntax.RowConstructor):
		return s.Fail(newUnsupportedError("a row constructor is not supported outside a comparison, an IN list, GROUP BY and count"))
	case node.IsCall(internalFunctions...):
		return s.Fail(newUnsupportedError("function %q is not supported", node.Name))
	case node.IsCall("regexp_matches"):
		return s.bindRegexpMatches(node)
	case node.IsCall(groupingFunction) && s.grouping != nil && (s.grouping.hasSets || s.grouping.hasKeys) && len(node.Operands) > 0:
		return s.bindGroupingCall(node)
	case node.IsCall(expression.Array) && len(node.Operands) == 0:
		return expression.NewConstant(expression.Unknown, value.NewText("{}"))
	}
	arguments := s.bindArguments(node)
	if node.IsCall("substring") {
		s.checkSubstringArguments(arguments)
	}
	if node.IsCall("format") && len(arguments) > 0 {
		return s.bindFormat(arguments[0], arguments[1:])
	}
	if bound := s.bindSystemFunction(node.Name, arguments); bound != nil {
		return bound
	}
	if bound := s.bindSessionFunction(node.Name); bound != nil && len(arguments) == 0 {
		s.UsesSession = true
		return bound
	}
	// The name of a type is a cast, as in date(ts).
	if target := findValueType(node.Name); target != expression.Unknown && len(arguments) == 1 {
		// PostgreSQL casts only a literal directly. For an undeclared parameter, it chooses the function date(timestamptz).
		if target == value.Date && arguments[0].Type == expression.Unknown && node.Operands[0].Kind == syntax.Parameter {
			arguments[0] = s.Cast(arguments[0], value.Timestamp)
		}
		return s.Cast(arguments[0], target)
	}
	return s.Call(node.Name, arguments...)
}

// checkSubstringArguments refuses a start and a count that are both untyped, for which PostgreSQL selects substring(text, text, text).
func (b *binder) checkSubstringArguments(arguments []*expression.Node) {
	isUntyped := func(node *expression.Node) bool { return node.Type == expression.Unknown && !isNullConstant(node) }
	if len(arguments) == 3 && isUntyped(arguments[1]) && isUntyped(arguments[2]) {
		b.Fail(newUnsupportedError("substring with two untyped arguments, which are a pattern and an escape character, is not supported: " +
			"cast a position to integer, or use substr"))
	}
}

// bindFormat expresses format as a concatenation.
func (b *binder) bindFormat(format *expression.Node, arguments []*expression.Node) *expression.Node {
	constant := b.evaluateConstant(b.Coerce(format, value.Text, "the format"), "a format")
	if !constant.Valid {
		return expression.NewNull(value.Text)
	}
	var parts []*expression.Node
	for rest := string(constant.Key); ; rest = rest[1:] {
		literal, after, hasSpecifier := strings.Cut(rest, "%")
		parts, rest = append(parts, expression.NewText(literal)), after
		switch {
		case !hasSpecifier:
			return b.Call("concat", parts...)
		case strings.HasPrefix(rest, "%"):
			parts = append(parts, expression.NewText("%"))
		case !strings.HasPrefix(rest, "s"):
			return b.Fail(newUnsupportedError("the specifier %%%.1s of format is not supported", rest))
		case len(arguments) == 0:
			return b.Fail(newInvalidError("the format %.80q has too few arguments", constant.Key))
		default:
			parts, arguments = append(parts, arguments[0]), arguments[1:]
		}
	}
}

func (b *binder) bindSystemFunction(name string, arguments []*expression.Node) *expression.Node {
	if b.System == nil || b.Err != nil {
		return nil
	}
	return b.System.BindFunction(b.Builder, name, arguments)
}

// bindSessionFunction returns the value of a function without arguments that is constant in a statement, or nil.
func (b *binder) bindSessionFunction(name string) *expression.Node {
	now := expression.NewInteger(value.Timestamp, b.Environment.Now.UnixMicro())
	switch name {
	case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp":
		return now
	case "current_date":
		return b.Cast(now, value.Date)
	case "localtimestamp":
		return b.Cast(now, value.LocalTimestamp)
	case "localtime":
		return b.Cast(now, value.TimeOfDay)
	case "version":
		return expression.NewText("PostgreSQL " + ServerVersion + " (shardstat)")
	case "current_database", "current_catalog", "current_user", "session_user", "user":
		return expression.NewText("shardstat")
	case "current_schema":
		return expression.NewText("public")
	}
	return nil
}

// bindArguments binds the operands of a call. As in PostgreSQL, a subquery that a constant condition of CASE excludes does not run.
func (s *scope) bindArguments(node *syntax.Node) (arguments []*expression.Node) {
	if !node.IsCall(expression.Case) {
		return mapSlice(node.Operands, s.bindExpression)
	}
	wasUnreachable := s.isUnreachable
	isDecided := wasUnreachable
	for index, operand := range node.Operands {
		bound := s.bindExpression(operand)
		isConstantCondition := index%2 == 0 && bound.IsConstant() && bound.Type == value.Boolean
		isTrue := bound.Equal(expression.NewBoolean(true))
		arguments, s.isUnreachable = append(arguments, bound), isDecided || isConstantCondition && !isTrue
		isDecided = isDecided || isConstantCondition && isTrue
	}
	s.isUnreachable = wasUnreachable
	return arguments
}
