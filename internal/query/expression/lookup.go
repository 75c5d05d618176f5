package expression

import (
	"encoding/binary"
	"slices"
	"sort"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The functions that read a lookup. The Constant of such a call is the digest of a list, which is an attachment. SQL cannot call them.
const (
	// FindKey returns the index of its operands in a sorted list of keys, as AppendKeyPrefix and AppendLastKey encode them, or NULL.
	FindKey = "find key"
	// FindRange is FindKey for a list in which each element starts a range that ends at the next one. A NULL element starts a gap.
	FindRange = "find range"
	// GetElement returns the element of a list at the index that is its operand.
	GetElement = "get element"
)

// List is an encoded list of values, which is read in place. All numbers are 32 bits wide and little-endian:
//
//	count | per element: the offset of the end of its key, plus nullFlag | keys
//
// A NULL element has a key too.
type List string

const nullFlag = 1 << 31

// MaxListBytes is the most bytes of keys in one List.
const MaxListBytes = 128 << 20

// ListWriter encodes a List. The zero ListWriter has no elements.
type ListWriter struct{ ends, keys []byte }

// Append adds an element. It reports whether the keys are still within MaxListBytes.
func (w *ListWriter) Append(element value.Value) bool {
	w.keys = append(w.keys, element.Key...)
	w.ends = binary.LittleEndian.AppendUint32(w.ends, uint32(len(w.keys))|nullFlag*uint32(value.EncodeBoolean(!element.Valid)))
	return len(w.keys) <= MaxListBytes
}

// Finish returns the list as an attachment.
func (w *ListWriter) Finish() *attachment.Attachment {
	return attachment.New(slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(w.ends)/4)), w.ends, w.keys))
}

// NewList returns the List that a ListWriter has encoded.
func NewList(encoded *attachment.Attachment) List {
	return List(unsafe.String(unsafe.SliceData(encoded.Content), len(encoded.Content))) // An attachment never changes.
}

func (l List) readNumber(index int) int {
	return int(binary.LittleEndian.Uint32([]byte(l[4*index:][:4])))
}

// CountElements returns the length of the list.
func (l List) CountElements() int { return l.readNumber(0) }

// GetElement returns the element at index.
func (l List) GetElement(index int) value.Value {
	start, end := 0, l.readNumber(index+1)
	if index > 0 {
		start = l.readNumber(index) &^ nullFlag
	}
	return value.Value{Key: value.Key(l[4*(l.CountElements()+1):][start : end&^nullFlag]), Valid: end&nullFlag == 0}
}

// HasSameNulls reports whether both lists have the same length, and NULL at the same indexes.
func (l List) HasSameNulls(other List) bool {
	count := l.CountElements()
	for index := 1; index <= count && count == other.CountElements(); index++ {
		if (l.readNumber(index)^other.readNumber(index))&nullFlag != 0 {
			return false
		}
	}
	return count == other.CountElements()
}

// findFloor returns the index of the last element whose key is at most key, or -1. The search starts
// at the index hint, because a scan evaluates the entries of a dictionary in ascending order.
func (l List) findFloor(key []byte, hint int) int {
	isAbove := func(index int) bool { return string(l.GetElement(index).Key) > string(key) }
	start, end := 0, l.CountElements()
	if hint >= 0 && !isAbove(hint) {
		distance := 1
		for start = hint + 1; start+distance <= end && !isAbove(start+distance-1); distance *= 4 {
			start += distance
		}
		end = min(end, start+distance-1)
	}
	return start + sort.Search(end-start, func(offset int) bool { return isAbove(start + offset) }) - 1
}

// AppendKeyPrefix appends a part of a composite key other than the last. No encoding of one part is a prefix of that of another.
func AppendKeyPrefix(buffer []byte, partType value.Type, part value.Key) []byte {
	part = partType.TrimDisplaySuffix(part)
	return append(binary.AppendUvarint(buffer, uint64(len(part))), part...)
}

// LastKeyMarker precedes the last part of a composite key, so that LastKeyMarker+1 is above every such part.
const LastKeyMarker = 1

// AppendLastKey appends the last part of a composite key. Keys with equal prefixes have the order of this part.
func AppendLastKey(buffer []byte, partType value.Type, part value.Key) []byte {
	return append(append(buffer, LastKeyMarker), partType.TrimDisplaySuffix(part)...)
}

// NewLookup returns a call of FindKey, FindRange or GetElement on list.
func NewLookup(function string, resultType value.Type, list *attachment.Attachment, operands ...*Node) *Node {
	return &Node{Type: resultType, Function: function, Operands: operands, Constant: value.NewText(string(list.Digest[:])), list: list}
}

// IsLookup reports whether n is a result of NewLookup.
func (n *Node) IsLookup() bool { return n.IsCall(FindKey, FindRange, GetElement) }

// GetList returns the list that NewLookup was given. It is nil in a node that was decoded, whose list is an attachment of the context.
func (n *Node) GetList() *attachment.Attachment { return n.list }

func compileLookup(call *Node, operands []evaluator, meter *workMeter) (evaluator, error) {
	encoded := call.list
	if encoded == nil && len(call.Constant.Key) == len(attachment.Digest{}) {
		encoded = attachment.Find(meter.ctx, attachment.Digest([]byte(call.Constant.Key)))
	}
	if encoded == nil {
		return nil, errcode.New(errcode.Internal, "the lookup with digest %x is not attached to the query", call.Constant.Key)
	}
	list := NewList(encoded)
	if call.Function != GetElement {
		return compileCall(call, newKeyFinder(call, list), false, operands, meter), nil
	}
	return func(row []Datum) (Datum, error) {
		index, err := operands[0](row)
		if err != nil || !index.Valid {
			return Datum{}, err
		}
		return NewDatum(call.Type, list.GetElement(int(index.Number))), nil
	}, nil
}

func newKeyFinder(call *Node, list List) implementation {
	var key, number []byte
	index := -1
	return func(arguments []Datum) (Datum, error) {
		key = key[:0]
		for position, argument := range arguments {
			partType, part := call.Operands[position].Type, argument.getKey()
			if IsNumber(partType) {
				number = value.AppendIntKey(number[:0], argument.Number)
				part = value.Key(unsafe.String(unsafe.SliceData(number), len(number))) // It is copied before number changes.
			}
			if position < len(arguments)-1 {
				key = AppendKeyPrefix(key, partType, part)
			} else {
				key = AppendLastKey(key, partType, part)
			}
		}
		if index = list.findFloor(key, index); index < 0 {
			return Datum{}, nil
		}
		if floor := list.GetElement(index); !floor.Valid || call.Function == FindKey && string(floor.Key) != string(key) {
			return Datum{}, nil
		}
		return newNumber(int64(index)), nil
	}
}

// The functions of NewAnyElement. The Constant of both calls names the variable of the loop.
const (
	anyElement     = "any element"
	currentElement = "current element"
)

// NewAnyElement returns the condition, which is never NULL, that an element of array satisfies the result of newTest.
// The name of its variable is above those of the loops within the test, so none of them hides it. A loop that
// is substituted into the test later may have the same name, so each loop restores the variable when it ends.
func NewAnyElement(array *Node, newTest func(element *Node) *Node) *Node {
	element := &Node{Type: array.Type.GetElementType(), Function: currentElement}
	test, depth := newTest(element), int64(0)
	test.Contains(func(part *Node) bool {
		if part.IsCall(anyElement) {
			depth = max(depth, part.Constant.Key.Int()+1)
		}
		return false
	})
	element.Constant = value.NewInt(depth) // No other expression has the node yet.
	return &Node{Type: value.Boolean, Function: anyElement, Operands: []*Node{array, test}, Constant: element.Constant}
}

func compileLoop(call *Node, operands []evaluator, meter *workMeter) evaluator {
	if meter.variables[call.Constant.Key] == nil {
		if meter.variables == nil {
			meter.variables = map[value.Key]*Datum{}
		}
		meter.variables[call.Constant.Key] = new(Datum)
	}
	variable := meter.variables[call.Constant.Key]
	if call.Function == currentElement {
		return func([]Datum) (Datum, error) { return *variable, nil }
	}
	return func(row []Datum) (Datum, error) {
		array, err := operands[0](row)
		if err != nil {
			return Datum{}, err
		}
		defer func(enclosing Datum) { *variable = enclosing }(*variable)
		for _, element := range array.getKey().ListElements() {
			*variable = NewDatum(call.Operands[0].Type.GetElementType(), element)
			if truth, err := operands[1](row); err != nil || truth.isTrue() {
				return truth, err
			}
		}
		return newBoolean(false), nil
	}
}
