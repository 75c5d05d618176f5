package postgres

import "strings"

// The methods in this file draw patterns, and texts of so few characters that most patterns match them in several ways.

// repeatDrawn returns a generator that joins from minCount to maxCount results of draw.
func (g *generator) repeatDrawn(minCount, maxCount int, separator string, draw func() string) func() string {
	return func() string {
		texts := make([]string, minCount+g.IntN(maxCount-minCount+1))
		for index := range texts {
			texts[index] = draw()
		}
		return strings.Join(texts, separator)
	}
}

// drawValues returns a generator of a FROM item with the one column v.
func (g *generator) drawValues(draw func() string) func() string {
	return format("(VALUES (%s)) samples (v)", g.repeatDrawn(30, 30, "), (", draw))
}

func (g *generator) drawSubject() string {
	return quote(g.choose(g.repeatDrawn(0, 8, "", g.oneOf("a", "a", "b")),
		g.repeatDrawn(0, 10, "", g.oneOf("a", "a", "a", "b", "b", "c", "/", "/", "A", "1", " ", ".", "_", "é", "É", "ſ", "\u212a", "\n", "\v", "\u0085", "]", "-"))))
}

func (g *generator) drawBracket() string {
	class := format("[:%s:]", g.oneOf("alpha", "alnum", "upper", "lower", "digit", "xdigit", "space", "blank", "punct", "cntrl", "graph", "print", "word", "ascii"))
	element := g.oneOf("a", "b", "/", "é", "a-c", "A-Z", "0-9", " -a", "_", "%", `\w`, `\W`, `\s`, `\D`, `\]`, "[=a=]", "[...]", "[.space.]", "[.hyphen.]-9")
	return format("[%s%s%s]", g.oneOf("", "", "^", "]", "^]", "-"), g.repeatDrawn(1, 2, "", func() string { return g.choose(class, element, element) }),
		g.oneOf("", "", "", "-"))()
}

func (g *generator) drawQuantifier() string {
	return g.pick("*", "*", "+", "+", "?", "?", "{2}", "{1}", "{0}", "{1,1}", "{0,2}", "{0,3}", "{1,3}", "{2,}") + g.pick("", "", "?")
}

func (g *generator) drawRegexpItem() string {
	if g.IntN(10) == 0 {
		return g.pick("^", "$", "^", "$", `\y`, `\Y`, `\A`, `\Z`)
	}
	frequent := g.oneOf("a", "a", "b", ".", "[ab]", "[^/]")
	atom := g.choose(frequent, frequent, frequent, frequent, g.drawBracket, g.oneOf("/", "c", "k", "s", "é", `\.`, `\w`, `\W`, `\d`, `\s`, `\S`, `\x61`, `\n`, "b{,2}"))
	if g.depth > 0 && g.IntN(2) == 0 {
		g.depth--
		atom = g.pick("(", "(", "(?:") + g.drawRegexpBranches() + ")"
		g.depth++
	}
	return atom + g.choose(g.oneOf(""), g.drawQuantifier)
}

func (g *generator) drawRegexpBranches() string {
	return g.choose(g.repeatDrawn(1, 4, "", g.drawRegexpItem), g.repeatDrawn(1, 3, "|", g.repeatDrawn(0, 2, "", g.drawRegexpItem)))
}

func (g *generator) drawRegexpQuery() string {
	return format(`SELECT v, v ~ '%[1]s', v ~* '%[1]s', substring(v FROM '%[1]s'), regexp_match(v, '%[1]s'), regexp_substr(v, '%[1]s'), regexp_count(v, '%[1]s'), `+
		`regexp_split_to_array(v, '%[1]s'), regexp_replace(v, '%[1]s', '<\&,\1,\2,\3>', '%[2]s') FROM %[3]s`,
		g.drawRegexpBranches, g.oneOf("g", "g", "gi", ""), g.drawValues(g.drawSubject))()
}

func (g *generator) drawSimilarQuery() string {
	atom := func() string {
		frequent := g.oneOf("a", "b", "%", "%", "_", "(a|ab)", "(a|b)*", "b+", "a{1,2}")
		return g.choose(frequent, frequent, frequent, g.drawBracket, g.oneOf("|", ".", "^", "$", `\_`, `\d`, `\"`, "[[]", "[^^]", "é"))
	}
	return format("SELECT v, v SIMILAR TO '%s%s' FROM %s", g.repeatDrawn(0, 4, "", atom), g.oneOf("", "", "", `\`), g.drawValues(g.drawSubject))()
}
