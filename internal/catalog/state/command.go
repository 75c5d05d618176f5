package state

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/wire"
)

// requestLifetime is how long a repeated RequestID gets the first result.
const requestLifetime = 24 * time.Hour

// Command is a pointer to one of the types in commandTypes.
type Command interface {
	// apply changes nothing if it returns an error.
	apply(tx *transaction) (any, error)
}

// commandTypes is indexed by the command's number in the log. Only append to it.
var commandTypes = []reflect.Type{
	reflect.TypeFor[Commit](),
	reflect.TypeFor[TakeSnapshot](),
	reflect.TypeFor[OpenExtent](),
	reflect.TypeFor[SealExtents](),
	reflect.TypeFor[RegisterWorker](),
	reflect.TypeFor[SetWorkerHealth](),
	reflect.TypeFor[SetDraining](),
	reflect.TypeFor[RemoveWorker](),
	reflect.TypeFor[ReportCopies](),
	reflect.TypeFor[RepairExtents](),
	reflect.TypeFor[CreateTable](),
	reflect.TypeFor[AddColumn](),
	reflect.TypeFor[DropTable](),
	reflect.TypeFor[SetRetention](),
	reflect.TypeFor[ExpireExtents](),
	reflect.TypeFor[PurgeExtents](),
	reflect.TypeFor[RetractBatch](),
	reflect.TypeFor[RetractLoad](),
	reflect.TypeFor[PinSnapshot](),
	reflect.TypeFor[UnpinSnapshot](),
	reflect.TypeFor[StoreReceipt](),
	reflect.TypeFor[Sweep](),
}

// Result is the outcome of one command.
type Result struct {
	value any
	// encoded replaces value if the command's RequestID was applied before.
	encoded []byte
	err     error
}

// GetValue returns the result as the type that the command documents. Use any for a command without a result.
func GetValue[Value any](result Result) (value Value, err error) {
	switch {
	case result.err != nil:
		return value, result.err
	case result.encoded != nil:
		err = wire.Unmarshal(result.encoded, &value)
	case result.value != nil:
		value = result.value.(Value)
	}
	return value, err
}

// EncodeCommand returns one element of an entry. A nonzero requestID makes a successful command idempotent.
func EncodeCommand(requestID catalog.RequestID, command Command) []byte {
	var writer wire.Writer
	writer.PutCount(slices.Index(commandTypes, reflect.TypeOf(command).Elem()))
	writer.PutUint(uint64(requestID))
	writer.PutBytes(wire.Marshal(command))
	return writer.Buffer
}

// EncodeEntry returns a log entry that applies commands in order, at time now.
//
//	entry   = version, now, count, command...
//	command = type, request ID, length, CBOR
func EncodeEntry(now time.Time, commands [][]byte) []byte {
	var writer wire.Writer
	writer.PutUint(formatVersion)
	writer.PutInt(now.UnixMicro())
	writer.PutCount(len(commands))
	for _, command := range commands {
		writer.Buffer = append(writer.Buffer, command...)
	}
	return writer.Buffer
}

type proposal struct {
	requestID catalog.RequestID
	command   Command
}

func decodeEntry(entry []byte) (now int64, proposals []proposal, err error) {
	reader := wire.NewReader(entry)
	if version := reader.ReadUint(); version != formatVersion {
		return 0, nil, fmt.Errorf("catalog log entry has format version %d; this release reads version %d", version, formatVersion)
	}
	now = reader.ReadInt()
	proposals = make([]proposal, reader.ReadCount())
	for index := range proposals {
		commandType := reader.ReadUint()
		if commandType >= uint64(len(commandTypes)) {
			return 0, nil, fmt.Errorf("catalog log entry has command type %d, which needs a later release", commandType)
		}
		command := reflect.New(commandTypes[commandType]).Interface().(Command)
		proposals[index] = proposal{requestID: catalog.RequestID(reader.ReadUint()), command: command}
		if err := wire.Unmarshal(reader.ReadBytes(), command); err != nil {
			return 0, nil, err
		}
	}
	return now, proposals, reader.Finish()
}

// requestRecord is the result of a command with a RequestID.
type requestRecord struct {
	_      struct{} `cbor:",toarray"`
	Time   int64
	Result []byte
}

func (tx *transaction) applyOnce(p proposal) Result {
	var key []byte
	if p.requestID != 0 {
		key = newKey(requestPrefix, uint64(p.requestID))
		if record := getRecord[requestRecord](tx.store, key); record != nil {
			return Result{encoded: record.Result}
		}
	}
	value, err := p.command.apply(tx)
	if key != nil && err == nil {
		tx.store.Put(key, wire.Marshal(requestRecord{Time: tx.now, Result: wire.Marshal(value)}))
	}
	return Result{value: value, err: err}
}
