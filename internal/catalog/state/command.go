package state

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
)

// Command is a pointer to one of the types in commandTypes.
type Command interface {
	// apply changes nothing if it returns an error.
	apply(tx *transaction) (any, error)
}

// commandTypes is indexed by the command's number in the log. Only append to it.
var commandTypes = []reflect.Type{
	reflect.TypeFor[CommitGroups](),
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
	reflect.TypeFor[version1ExpireExtents](),
	reflect.TypeFor[DeleteExtents](),
	reflect.TypeFor[RetractBatch](),
	reflect.TypeFor[RetractLoad](),
	reflect.TypeFor[PinSnapshot](),
	reflect.TypeFor[UnpinSnapshot](),
	reflect.TypeFor[StoreReceipts](),
	reflect.TypeFor[Sweep](),
	reflect.TypeFor[StartEpoch](),
	reflect.TypeFor[RecordTime](),
	reflect.TypeFor[ResetTime](),
	reflect.TypeFor[PurgeTable](),
	reflect.TypeFor[PurgeDueData](),
	reflect.TypeFor[UndropTable](),
	reflect.TypeFor[BeginRestore](),
	reflect.TypeFor[ClearRecords](),
	reflect.TypeFor[RestoreRecords](),
	reflect.TypeFor[FinishRestore](),
	reflect.TypeFor[UpdateFollowerMark](),
	reflect.TypeFor[SettleRequest](),
	reflect.TypeFor[OfferCopies](),
	reflect.TypeFor[StoreReceiptPart](),
	reflect.TypeFor[BeginColumnCheck](),
	reflect.TypeFor[EndColumnCheck](),
	reflect.TypeFor[UpdateClaim](),
	reflect.TypeFor[SetLoadTimes](),
	reflect.TypeFor[RemoveReceiptRows](),
	reflect.TypeFor[RecordUpgradeChoice](),
	reflect.TypeFor[ConfirmExtents](),
	reflect.TypeFor[ChooseCopies](),
	reflect.TypeFor[SetReplicaCount](),
	reflect.TypeFor[SetCopysets](),
	reflect.TypeFor[RequestRebalance](),
	reflect.TypeFor[MoveExtents](),
	reflect.TypeFor[CreateView](),
	reflect.TypeFor[DropView](),
	reflect.TypeFor[DropColumn](),
	reflect.TypeFor[SetProjectionColumns](),
	reflect.TypeFor[UpdateFollower](),
	reflect.TypeFor[AcceptRejects](),
	reflect.TypeFor[KeepPurgedIDs](),
	reflect.TypeFor[RecordExpiredTime](),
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

// Proposal is one command as the log stores it.
type Proposal struct {
	// Time is the proposer's estimate of the catalog time. The command runs at that of the previous one if that is later.
	Time time.Time
	// RequestID, if nonzero, makes the command idempotent: a later one with this ID gets its result.
	RequestID catalog.RequestID
	// RequestTime, if nonzero, is the catalog time at which the request was sent, in microseconds since the Unix epoch.
	// The command fails with ErrLateRequest if that is over MaxRequestDelay ago.
	RequestTime int64
	Command     Command
	// Version is the format version of the release that proposed the command; Encode takes 0 for the current one. Other members
	// may have applied and acknowledged a command before an upgrade, so it must have the effect that it had in that release.
	Version int
}

// Encode returns varints for the format version, the time, the request's ID and time, and the command's type, then the command as CBOR.
func (p Proposal) Encode() []byte {
	var writer wire.Writer
	version := cmp.Or(p.Version, formatVersion)
	writer.PutUint(uint64(version))
	writer.PutInt(p.Time.UnixMicro())
	writer.PutUint(uint64(p.RequestID))
	if version >= version3 {
		writer.PutInt(p.RequestTime)
	}
	writer.PutCount(slices.Index(commandTypes, reflect.TypeOf(p.Command).Elem()))
	writer.PutBytes(wire.Marshal(p.Command))
	return writer.Buffer
}

func decodeProposal(encoded []byte) (Proposal, error) {
	reader := wire.NewReader(encoded)
	version := reader.ReadUint()
	if version < version1 || version > formatVersion {
		return Proposal{}, fmt.Errorf("catalog command has format version %d; this release reads version %d", version, formatVersion)
	}
	proposal := Proposal{Time: time.UnixMicro(reader.ReadInt()), RequestID: catalog.RequestID(reader.ReadUint())}
	if proposal.Version = int(version); version >= version3 {
		proposal.RequestTime = reader.ReadInt()
	}
	commandType, body := reader.ReadUint(), reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return Proposal{}, fmt.Errorf("catalog command: %w", err)
	}
	if commandType >= uint64(len(commandTypes)) {
		return Proposal{}, fmt.Errorf("catalog command has type %d, which needs a later release", commandType)
	}
	proposal.Command = reflect.New(commandTypes[commandType]).Interface().(Command)
	return proposal, wire.Unmarshal(body, proposal.Command)
}
