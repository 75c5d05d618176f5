package logformat

// HasComments is false for CSV, in which an ordinary record may begin with "#".
func (p *Parser) HasComments() bool {
	_, isCSV := p.syntax.(*csvSyntax)
	return !isCSV
}
