package logformat

import (
	"errors"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// A JSON record names its own fields, so a misspelled --map looks like a field that the record omits. Unless
// --ignore names the column, two rules keep that from becoming NULL:
//
//  1. Each record needs the mapped fields of the time, the object and the size. A line without one is not a request.
//  2. Each other mapped field must occur at the beginning of a file, or in a request body. With quarantine, each record of a body needs it.

// requiredColumn is a column for which each record must have a field.
type requiredColumn struct {
	column      schema.Column
	cellIndexes []int
}

// initRequiredColumns applies rule 1. The log of a CDN needs those fields even if they are not mapped.
func (s *jsonSyntax) initRequiredColumns() {
	timeColumn, _ := s.binder.table.FindTimeColumn()
	standardColumns := s.binder.listRequiredColumns()
	for _, column := range s.binder.table.Columns {
		isStandard := slices.ContainsFunc(standardColumns, func(standard schema.Column) bool { return standard.ID == column.ID })
		if isStandard && column.ID != timeColumn.ID {
			s.requestCellIndexes = append(s.requestCellIndexes, s.listCellIndexes(column)...)
		}
		if (isStandard && s.isAccessLog) || (s.binder.isMappingRequired(column) && (isStandard || column.ID == timeColumn.ID)) {
			s.requiredColumns = append(s.requiredColumns, requiredColumn{column, s.listCellIndexes(column)})
		}
	}
}

func (s *jsonSyntax) listCellIndexes(column schema.Column) (cellIndexes []int) {
	for _, field := range s.binder.listColumnFields(column) {
		cellIndexes = append(cellIndexes, slices.Index(s.fields, field))
	}
	return cellIndexes
}

func (b *binder) isMappingRequired(column schema.Column) bool {
	_, isMapped := b.options.FieldByColumn[column.Name]
	return isMapped && b.listColumnFields(column) != nil && findName(b.options.IgnoredFields, column.Name) < 0
}

func (s *jsonSplitter) checkRequiredColumns() error {
	for index := range s.requiredColumns {
		required := &s.requiredColumns[index]
		if !hasAnyCell(s.hasCell, required.cellIndexes) && !s.hasNullParent(s.fields[required.cellIndexes[0]]) {
			return s.newMissingFieldError(required.column)
		}
	}
	return nil
}

func (s *jsonSplitter) newMissingFieldError(column schema.Column) error {
	return &recordError{cells: s.cells, cause: lazyError(func() string { return "the record " + s.binder.describeMissingField(column) })}
}

func (s *jsonSplitter) hasNullParent(field string) bool {
	return slices.ContainsFunc(s.nullParents, func(parent *jsonObject) bool {
		return strings.HasPrefix(normalizeName(field), normalizeName(parent.prefix))
	})
}

// hasRequestField reports whether the current record has a field for the object or the size.
func (s *jsonSplitter) hasRequestField() bool { return hasAnyCell(s.hasCell, s.requestCellIndexes) }

func hasAnyCell(hasCell []bool, cellIndexes []int) bool {
	return slices.ContainsFunc(cellIndexes, func(index int) bool { return hasCell[index] })
}

// findPresentCells returns the fields that some record of head has, also as null or before an error. It is nil if head has no record
// with any field. It stops reading once isComplete is true of the result.
func (p *Parser) findPresentCells(objects *jsonSyntax, head []byte, isComplete func(isPresent []bool) bool) (isPresent []bool) {
	splitter := objects.newObjectSplitter()
	splitter.omitsPartition = true
	for data := head[p.headerLength:]; isPresent == nil || !isComplete(isPresent); {
		start, end := objects.findRecord(data, true)
		if end == 0 {
			break
		}
		cells, err := splitter.splitRecord(getMessage(trimTerminator(data[start:end])))
		if data = data[end:]; (cells == nil && err == nil) || !slices.Contains(splitter.hasCell, true) || splitter.checkDiscardedArrays() != nil {
			continue
		}
		if isPresent == nil {
			isPresent = make([]bool, len(objects.fields))
		}
		for index, hasCell := range splitter.hasCell {
			isPresent[index] = isPresent[index] || hasCell
		}
	}
	return isPresent
}

// findAbsentColumns returns those of columns for which no record of head has a field. ok is false if head has no record.
func (p *Parser) findAbsentColumns(objects *jsonSyntax, head []byte, columns []schema.Column) (absent []schema.Column, ok bool) {
	if len(columns) == 0 {
		return nil, true
	}
	cellIndexesByColumn := map[schema.ColumnID][]int{}
	for _, column := range columns {
		cellIndexesByColumn[column.ID] = objects.listCellIndexes(column)
	}
	absent = slices.Clone(columns)
	isPresent := p.findPresentCells(objects, head, func(isPresent []bool) bool {
		absent = slices.DeleteFunc(absent, func(column schema.Column) bool { return hasAnyCell(isPresent, cellIndexesByColumn[column.ID]) })
		return len(absent) == 0
	})
	return absent, isPresent != nil
}

// listUnverifiedColumns returns the columns to which rule 2 applies. objects is nil if there can be none:
// if unknown fields are errors, the correctly spelled field is reported as one instead.
func (p *Parser) listUnverifiedColumns() (objects *jsonSyntax, _ []schema.Column) {
	objects, isJSON := p.syntax.(*jsonSyntax)
	if !isJSON || (!objects.isAccessLog && len(p.options.IgnoredFields) == 0) {
		return nil, nil
	}
	return objects, slices.DeleteFunc(slices.Clone(objects.binder.table.Columns), func(column schema.Column) bool {
		_, isPartitioned := objects.binder.findPartitionKey(column)
		return !objects.binder.isMappingRequired(column) || isPartitioned || p.options.verifiedMappings.contains(column.Name)
	})
}

// requireAbsentFields applies rule 2 to a request body. It makes the records bad ones, so that quarantine keeps them if the field is
// only optional, because many shippers drop a batch that fails. Whether a record is quarantined must not depend on the others of its body.
func (p *Parser) requireAbsentFields(body []byte) {
	objects, absent := p.listUnverifiedColumns()
	if !p.options.Quarantine {
		absent, _ = p.findAbsentColumns(objects, body, absent)
	}
	for _, column := range absent {
		objects.requiredColumns = append(objects.requiredColumns, requiredColumn{column, objects.listCellIndexes(column)})
	}
}

// checkMappedFields applies rule 2 to a file.
func (p *Parser) checkMappedFields(head []byte) error {
	objects, unverified := p.listUnverifiedColumns()
	absent, hasRecord := p.findAbsentColumns(objects, head, unverified)
	if !hasRecord {
		p.isProvisional = true
		return nil
	}
	for _, column := range unverified {
		if !slices.ContainsFunc(absent, func(other schema.Column) bool { return other.ID == column.ID }) {
			p.options.verifiedMappings.add(column.Name)
		}
	}
	if len(absent) == 0 {
		return nil
	}
	return absentFieldError{newInputError("--map fills column %q from field %q, which is not in the first %d bytes; if that field is optional, also pass --ignore %s",
		absent[0].Name, p.options.FieldByColumn[absent[0].Name], len(head), absent[0].Name)}
}

type absentFieldError struct{ error }

func (e absentFieldError) Unwrap() error { return e.error }

// IsAbsentFieldError reports whether err refuses a file for lack of a mapped field. It ends once another file with the same Options has had that field.
func IsAbsentFieldError(err error) bool {
	_, isAbsent := errors.AsType[absentFieldError](err)
	return isAbsent
}

// partitionCell is the value of a field in the records that omit it.
type partitionCell struct {
	// cellIndexes lists the fields of the column.
	cellIndexes []int
	cell
}

// initPartition is bindPartition for JSON, where every column has a binding.
func (p *Parser) initPartition(objects *jsonSyntax, head []byte) {
	var columns []schema.Column
	for _, column := range objects.binder.table.Columns {
		if key, found := objects.binder.findPartitionKey(column); found {
			value := newJoinedCell([]byte(p.options.Partition[key]))
			columns, objects.partitionCells = append(columns, column), append(objects.partitionCells, partitionCell{objects.listCellIndexes(column), value})
		}
	}
	absent, _ := p.findAbsentColumns(objects, head, columns)
	for _, column := range absent {
		key, _ := objects.binder.findPartitionKey(column)
		p.usePartitionKey(key)
	}
}

func (s *jsonSplitter) addPartitionCells() {
	for _, partition := range s.partitionCells {
		if index := partition.cellIndexes[0]; !s.omitsPartition && !hasAnyCell(s.hasCell, partition.cellIndexes) {
			s.cells[index], s.hasCell[index] = partition.cell, true
		}
	}
}
