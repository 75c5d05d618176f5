package syntax

import (
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func (p *parser) parseSessionStatement() Statement {
	switch {
	case p.accept("set", "transaction"):
		return p.parseSetTransaction("transaction_read_only", true)
	case p.accept("set", "session", "characteristics", "as", "transaction"):
		return p.parseSetTransaction("default_transaction_read_only", false)
	case p.accept("set"):
		return p.parseSet()
	case p.accept("discard", "all"):
		return &DiscardAll{}
	case p.accept("reset", "all"):
		return &Set{Name: "all", IsDefault: true, IsReset: true}
	case p.accept("reset"):
		return &Set{Name: p.parseSettingName(), IsDefault: true, IsReset: true}
	case p.accept("show"):
		return &Show{Name: p.parseSettingName()}
	case p.accept("start", "transaction"):
		return &Transaction{Tag: "BEGIN", ReadOnly: p.parseTransactionModes(), IsStartTransaction: true}
	case p.accept("begin"):
		return p.parseTransaction("BEGIN")
	case p.accept("commit"), p.accept("end"):
		return p.parseTransaction("COMMIT")
	case p.accept("rollback"), p.accept("abort"):
		return p.parseTransaction("ROLLBACK")
	case p.accept("savepoint"):
		return &Savepoint{Tag: "SAVEPOINT", Name: p.parseIdentifier("a savepoint")}
	case p.accept("release"):
		return p.parseSavepointReference("RELEASE")
	case p.accept("close", "all"):
		return &CloseAll{}
	case p.accept("unlisten"):
		if !p.accept("*") {
			p.parseIdentifier("a channel")
		}
		return &Unlisten{}
	case p.accept("deallocate"):
		if p.accept("prepare"); p.accept("all") {
			return &Deallocate{}
		}
		return &Deallocate{Name: p.parseIdentifier("a prepared statement")}
	}
	p.failExpected("a statement")
	return nil
}

func (p *parser) parseSettingName() string {
	switch {
	case p.accept("time", "zone"):
		return "timezone"
	case p.accept("transaction", "isolation", "level"):
		return "transaction_isolation"
	}
	name := p.parseIdentifier("a setting")
	if p.accept(".") {
		name += "." + p.parseIdentifier("a setting")
	}
	return strings.ToLower(name)
}

func (p *parser) parseSet() *Set {
	statement := &Set{IsLocal: !p.accept("session") && p.accept("local")}
	isTimeZone := p.isAt("time")
	statement.Name = p.parseSettingName()
	if !isTimeZone && !p.accept("to") {
		p.expect("=")
	}
	if statement.IsDefault = p.accept("default") || isTimeZone && p.accept("local"); !statement.IsDefault {
		statement.Value = strings.Join(parseList(p, MaxListLength, p.parseSettingValue), ", ")
	}
	return statement
}

func (p *parser) parseSettingValue() string {
	sign := ""
	if p.accept("-") {
		sign = "-"
	}
	if p.token.kind == endToken || p.token.kind == symbolToken || p.token.kind == parameterToken {
		p.failExpected("a value")
	}
	return sign + p.advance().text
}

func (p *parser) parseTransaction(tag string) Statement {
	if !p.accept("work") {
		p.accept("transaction")
	}
	statement := &Transaction{Tag: tag}
	if tag == "BEGIN" {
		statement.ReadOnly = p.parseTransactionModes()
	} else if tag == "ROLLBACK" && p.accept("to") {
		return p.parseSavepointReference(tag)
	}
	return statement
}

func (p *parser) parseSavepointReference(tag string) *Savepoint {
	p.accept("savepoint")
	return &Savepoint{Tag: tag, Name: p.parseIdentifier("a savepoint")}
}

// parseTransactionModes returns "on" for READ ONLY, "off" for READ WRITE, and "" if neither is given.
func (p *parser) parseTransactionModes() (readOnly string) {
	for {
		switch {
		case p.accept("isolation", "level"):
			if !p.accept("read", "committed") && !p.accept("read", "uncommitted") {
				p.fail(errcode.New(errcode.Unsupported, "isolation level %s is not supported: every statement reads a fresh snapshot",
					strings.ToUpper(p.token.text)))
			}
		case p.accept("read", "only"):
			readOnly = "on"
		case p.accept("read", "write"):
			readOnly = "off"
		case !p.accept(",") && !p.accept("deferrable") && !p.accept("not", "deferrable"):
			return readOnly
		}
	}
}

// parseSetTransaction returns the change of the setting name that a list of transaction modes stands for.
func (p *parser) parseSetTransaction(name string, isLocal bool) *Set {
	if readOnly := p.parseTransactionModes(); readOnly != "" {
		return &Set{Name: name, Value: readOnly, IsLocal: isLocal}
	}
	return &Set{Name: "transaction_isolation", IsDefault: true, IsLocal: isLocal}
}
