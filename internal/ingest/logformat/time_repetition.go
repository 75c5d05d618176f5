package logformat

// nameByRepeatableComponent has the components whose repetitions are compared. Fractions and zones have several spellings of one value.
var nameByRepeatableComponent = map[timeComponent]string{
	yearComponent: "year", yearOfCenturyComponent: "year", monthComponent: "month (%m)", dayComponent: "day",
	hourComponent: "hour", minuteComponent: "minute (%M)", secondComponent: "second",
}

// elementPosition locates one conversion among the time patterns of a layout.
type elementPosition struct {
	pattern                  *timePattern
	fieldIndex, elementIndex int
}

// timeRepetition is two conversions of one component, which must have equal values. They differ after a mistake such as %H:%m.
type timeRepetition struct{ first, second elementPosition }

// listRepetitions returns the repetitions within each pattern, and those of a date's components between patterns.
// Two patterns that each have a whole date may describe different events, and so may two times of day.
func (d *declaredTime) listRepetitions(fields []layoutField) (repetitions []timeRepetition) {
	var positions []elementPosition
	for _, fieldIndex := range d.fieldIndexes {
		pattern := fields[fieldIndex].pattern
		for elementIndex, element := range pattern.elements {
			if nameByRepeatableComponent[element.component] != "" {
				positions = append(positions, elementPosition{pattern: pattern, fieldIndex: fieldIndex, elementIndex: elementIndex})
			}
		}
	}
	for index, second := range positions {
		for _, first := range positions[:index] {
			component := first.getElement().component
			if component != second.getElement().component {
				continue
			}
			isOneDate := component < hourComponent && (!first.pattern.hasWholeDate() || !second.pattern.hasWholeDate())
			if first.fieldIndex == second.fieldIndex || isOneDate {
				repetitions = append(repetitions, timeRepetition{first: first, second: second})
				break
			}
		}
	}
	return repetitions
}

func (p *timePattern) hasWholeDate() bool {
	return newDeclaredTime([]layoutField{{pattern: p}}, p.isEnd).findMissingDatePart() == ""
}

func (p elementPosition) getElement() *timeElement { return &p.pattern.elements[p.elementIndex] }

// readNumber returns the value of the conversion in the cells of a line that matches the layout.
func (p elementPosition) readNumber(cells []cell) int64 {
	text := cells[p.fieldIndex].text
	preceding := timePattern{elements: p.pattern.elements[:p.elementIndex]}
	text = trimLeadingSpaces(text[preceding.scanValue(text, nil):])
	element := p.getElement()
	if element.names != nil {
		number, _ := element.findName(text)
		return number
	}
	return parseDigits(text[:element.measureValue(text)])
}

// checkTimeRepetitions refuses a line whose time contradicts itself.
func (s *accessLogSplitter) checkTimeRepetitions() error {
	for _, repetition := range s.timeRepetitions {
		firstNumber := repetition.first.readNumber(s.cells)
		secondNumber := repetition.second.readNumber(s.cells)
		if firstNumber != secondNumber {
			name := nameByRepeatableComponent[repetition.first.getElement().component]
			return newRecordError("the time in --log-format has the %s twice, and the line gives it as %d and %d; correct the format", name, firstNumber, secondNumber)
		}
	}
	return nil
}
