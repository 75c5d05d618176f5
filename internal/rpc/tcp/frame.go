package tcp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"strings"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/rpc"
)

// A frame is a little-endian header and a payload. The checksum is the CRC-32C of all that follows it.
//
//	0          4        8         12     13       14
//	| checksum | length | call ID | kind | method | payload (length bytes)
const headerBytes = 14

// MaxMessageBytes is the largest request or reply.
const MaxMessageBytes = 256 << 20

type frameKind uint8

// The dialing side sends hello, request and cancel frames. The accepting side
// answers each hello and each request with exactly one reply or error frame.
const (
	helloFrame frameKind = iota + 1
	requestFrame
	cancelFrame
	replyFrame
	errorFrame
)

type callID uint32

type frame struct {
	id      callID
	kind    frameKind
	method  rpc.Method
	payload []byte
	// meter, if set, is charged when the frame's first byte is written.
	meter *rpc.Meter
	// memory, if set, covers the payload. The outbox releases it once the frame is written or dropped.
	memory *memory.Reservation
}

// encode fills buffer with the header and the start of the payload. It returns
// the filled part, and the rest of the payload.
func (f *frame) encode(buffer []byte) (head, tail []byte) {
	binary.LittleEndian.PutUint32(buffer[4:], uint32(len(f.payload)))
	binary.LittleEndian.PutUint32(buffer[8:], uint32(f.id))
	buffer[12], buffer[13] = byte(f.kind), byte(f.method)
	copied := copy(buffer[headerBytes:], f.payload)
	head, tail = buffer[:headerBytes+copied], f.payload[copied:]
	binary.LittleEndian.PutUint32(buffer, crc32c.Compute(head[4:], tail))
	return head, tail
}

// peekHeader returns the next frame without its payload, and the payload's length. No checksum has verified them.
func peekHeader(reader *bufio.Reader, maxPayloadBytes uint32) (frame, int, error) {
	header, err := reader.Peek(headerBytes)
	if err != nil {
		return frame{}, 0, err
	}
	length := binary.LittleEndian.Uint32(header[4:])
	if length > maxPayloadBytes {
		return frame{}, 0, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxPayloadBytes)
	}
	return frame{id: callID(binary.LittleEndian.Uint32(header[8:])), kind: frameKind(header[12]), method: rpc.Method(header[13])}, int(length), nil
}

// readFrame reads one frame, whose payload is a new slice of at most maxPayloadBytes.
func readFrame(reader *bufio.Reader, maxPayloadBytes uint32) (frame, error) {
	received, length, err := peekHeader(reader, maxPayloadBytes)
	if err != nil {
		return frame{}, err
	}
	received.payload = make([]byte, length)
	header, _ := reader.Peek(headerBytes) // peekHeader has buffered them.
	expectedChecksum := binary.LittleEndian.Uint32(header)
	checksum := crc32c.Compute(header[4:])
	_, _ = reader.Discard(headerBytes)
	if _, err := io.ReadFull(reader, received.payload); err != nil {
		return frame{}, err
	}
	if checksum = crc32c.Extend(checksum, received.payload); checksum != expectedChecksum {
		return frame{}, fmt.Errorf("frame checksum is %#08x, expected %#08x", checksum, expectedChecksum)
	}
	return received, nil
}

// newAnswer returns the frame that carries a handler's result. An error's payload is "code message".
func newAnswer(id callID, method rpc.Method, reply []byte, err error) frame {
	if err == nil {
		err = checkMessageSize("reply", method, reply)
	}
	if err != nil {
		return frame{id: id, kind: errorFrame, method: method, payload: []byte(string(errcode.Get(err)) + " " + err.Error())}
	}
	return frame{id: id, kind: replyFrame, method: method, payload: reply}
}

// decodeAnswer is the inverse of newAnswer.
func (f *frame) decodeAnswer() ([]byte, error) {
	if f.kind == replyFrame {
		return f.payload, nil
	}
	code, message, _ := strings.Cut(string(f.payload), " ")
	return nil, errcode.New(errcode.Code(code), "%s", message)
}

func checkMessageSize(direction string, method rpc.Method, message []byte) error {
	if len(message) > MaxMessageBytes {
		return errcode.New(errcode.TooLarge, "%s of method %d has %d bytes; the limit is %d",
			direction, method, len(message), MaxMessageBytes)
	}
	return nil
}
