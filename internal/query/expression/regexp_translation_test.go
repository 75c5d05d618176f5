package expression

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression/pgregexp"
)

// textTestGenerator draws tests of Input 1, in and just outside the forms that TranslateToRegexp accepts.
type textTestGenerator struct {
	*rand.Rand
	Builder
}

func (g *textTestGenerator) choose(options ...string) string { return options[g.IntN(len(options))] }

func (g *textTestGenerator) drawText(maxCount int, parts ...string) (text string) {
	for range g.IntN(maxCount + 1) {
		text += g.choose(append(parts, "a", "a", "A", "b", "/", "/", ".", "é", "]")...)
	}
	return text
}

func (g *textTestGenerator) drawSubject() *Node {
	subject := NewInput(value.Text, 1)
	for range g.IntN(3) {
		switch name, number := g.choose("lower", "upper", "split_part", "split_part", "left", "right", "reverse"), int64(g.IntN(7)-3); name {
		case "split_part":
			subject = g.Call(name, subject, NewText(g.choose("/", "/", "/", ".", "]", "a", "A", "", "//", "é")), NewInteger(value.Integer, number))
		case "left", "right":
			subject = g.Call(name, subject, NewInteger(value.Integer, number))
		default:
			subject = g.Call(name, subject)
		}
	}
	return subject
}

func (g *textTestGenerator) drawTest() *Node {
	switch operator, subject := g.choose("=", "<>", "<", Like, Like, "~~*", "~", "~*", "starts_with", In, "strpos"), g.drawSubject(); operator {
	case Like, "~~*":
		return g.Call(operator, subject, NewText(g.drawText(3, "%", "%", "%", "_", `\%`, "\ufffd")))
	case "~", "~*":
		return g.Call(operator, subject, NewText(g.choose("", "", "(?i)")+g.drawText(3, "^", "$", "|", "[^A]", "[0-_]", `\x41`, `\W`, ".*")))
	case "strpos":
		return g.Call(g.choose(">", "=", "<>", ">="), g.Call(operator, subject, NewText(g.drawText(2))), NewInteger(value.Integer, int64(g.IntN(4)/3)))
	case In:
		elements := []value.Value{value.NewText(g.drawText(2)), value.NewText(g.drawText(2)), {}}
		return g.Call(In, subject, NewConstant(value.Text.GetArrayType(), value.New(value.NewArrayKey(elements[:g.IntN(4)]))))
	default:
		return g.Call(operator, subject, NewText(g.drawText(3, "\xc3")))
	}
}

func TestRegexpTestEqualsTheProgram(t *testing.T) {
	g, translatedCount, matchCount := &textTestGenerator{Rand: rand.New(rand.NewPCG(1, 3))}, 0, 0
	for range 5000 {
		condition := g.drawTest()
		require.NoError(t, g.Err)
		if len(condition.Operands) != 2 {
			continue
		}
		test, isTranslated := TranslateToRegexp(condition.Function, condition.Operands[0], condition.Operands[1].Constant)
		if !isTranslated {
			continue
		}
		table := pgregexp.MaybeCompileTable(test.Pattern)
		require.NotNil(t, table, test.Pattern)
		program, err := Compile(condition)
		require.NoError(t, err)
		translatedCount++
		for index := range 100 {
			text := g.drawText(1+index%7, "%", "\n", "\xc3", "\xa9")
			expected, err := program.Evaluate([]Datum{newText(text)})
			isMatch := table.MatchText([]byte(text))
			if err != nil || expected != newBoolean(isMatch != test.IsNegated) {
				t.Fatalf("%+v differs from %s of %s for text %q, expected %+v and error %v", test, condition.Function, condition.Operands[0].Function, text, expected, err)
			}
			if isMatch {
				matchCount++
			}
		}
	}
	require.Greater(t, translatedCount, 1500)
	require.Greater(t, matchCount, 20_000)
}
