package expression

import (
	"math/rand/v2"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestDecidingPrefixHasTheValueOfItsExtensions(t *testing.T) {
	g, decidedCount := &textTestGenerator{Rand: rand.New(rand.NewPCG(1, 4))}, 0
	drawSlice := func() *Node {
		input, first, second := NewInput(value.Text, 1), NewInteger(value.Integer, int64(g.IntN(6)-2)), NewInteger(value.Integer, int64(g.IntN(5)-1))
		return []*Node{
			g.Call("substr", input, first, second), g.Call("substr", input, first), g.Call("substring", input, NewText("a.*")), g.Call("left", input, first),
			g.Call("split_part", input, NewText(g.choose("/", "aa", "")), first), g.drawSubject(),
		}[g.IntN(6)]
	}
	for range 4000 {
		node := drawSlice()
		if g.IntN(2) == 0 {
			node = g.Call("strpos", node, drawSlice())
		}
		require.NoError(t, g.Err)
		isDeciding := MaybeNewPrefixTest(node)
		program, err := Compile(node)
		require.NoError(t, err)
		for index := 0; index < 40 && isDeciding != nil; index++ {
			text := g.drawText(12, "𝄞", "𝄞", "\xf0")
			if prefix := text[:g.IntN(len(text)+1)]; isDeciding(prefix) {
				expected, expectedError := program.Evaluate([]Datum{newText(text)})
				actual, err := program.Evaluate([]Datum{newText(prefix)})
				if decidedCount++; expected != actual || (err == nil) != (expectedError == nil) {
					t.Fatalf("%s is %+v for prefix %q of text %q, expected %+v", node.Function, actual, prefix, text, expected)
				}
			}
		}
	}
	require.Greater(t, decidedCount, 5000)
}

func TestCharactersAreCountedAsByPackageUTF8(t *testing.T) {
	g := &textTestGenerator{Rand: rand.New(rand.NewPCG(1, 5))}
	for range 3000 {
		text := g.drawText(9, "01234567", "01234567", "\xc3", "\xa9")
		require.Equal(t, utf8.RuneCountInString(text), countCharacters(text), text)
		count := int64(0)
		for offset := range text + "." {
			require.Equal(t, offset, findOffset(text, count), text)
			count++
		}
		require.Equal(t, []int{0, len(text)}, []int{findOffset(text, -1), findOffset(text, count)})
	}
}
