package tcp

import (
	"fmt"
	"io"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Each side first sends the preamble: magic and its wire version in one byte.
// The preamble is the same in every version. The dialing side follows it with a
// hello frame, and the accepting side with an empty reply or a refusal.
const (
	magic       = "shst"
	wireVersion = 6

	handshakeTimeout  = 5 * time.Second
	maxHandshakeBytes = 4096
)

type hello struct {
	Cluster string `cbor:"1,keyasint"`
	// Recipient is empty if any node of the cluster will do.
	Recipient    string       `cbor:"2,keyasint"`
	Lane         rpc.Lane     `cbor:"3,keyasint"`
	ClientAccess ClientAccess `cbor:"4,keyasint,omitempty"`
}

// ClientAccess is what a node asks of its clients. A node that is open to all would show them the
// data that the others protect, so two nodes of which one is OpenToAll and one TokensRequired do not connect.
type ClientAccess uint8

// The values of ClientAccess.
const (
	// AnyAccess is that of a program without clients, and of a node whose operator accepts the mixture.
	AnyAccess ClientAccess = iota
	OpenToAll
	TokensRequired
)

func (h *hello) checkRecipient(config *Config) error {
	if h.Cluster != config.Cluster {
		return errcode.New(errcode.Unreachable, "it belongs to cluster %q, expected %q", config.Cluster, h.Cluster)
	}
	if h.Recipient != "" && h.Recipient != config.Name {
		return errcode.New(errcode.Unreachable, "it is node %q, expected %q", config.Name, h.Recipient)
	}
	if h.ClientAccess != config.ClientAccess && h.ClientAccess != AnyAccess && config.ClientAccess != AnyAccess {
		return errcode.New(errcode.Unreachable, "only one of the two nodes has --tokens-file: give it to all nodes or to none, or start the other with --insecure")
	}
	return nil
}

// sendHello performs the dialing side's handshake.
func (s *stream) sendHello(greeting *hello) error {
	defer s.limitHandshake()()
	if err := s.writeHandshake(frame{kind: helloFrame, payload: wire.Marshal(greeting)}); err != nil {
		return err
	}
	answer, err := s.readHandshake()
	if err == nil {
		_, err = answer.decodeAnswer()
	}
	return err
}

// receiveHello performs the handshake of the accepting node, which config describes.
func (s *stream) receiveHello(config *Config) error {
	defer s.limitHandshake()()
	var greeting hello
	received, refusal := s.readHandshake()
	if refusal == nil {
		refusal = wire.Unmarshal(received.payload, &greeting)
	}
	if refusal == nil {
		refusal = greeting.checkRecipient(config)
	}
	err := s.writeHandshake(newAnswer(0, 0, nil, refusal))
	if refusal != nil {
		return refusal
	}
	s.socket.SetClass(getLinkClass(greeting.Lane))
	return err
}

// limitHandshake sets a deadline, and returns the function that removes it. Both fail only on a closed connection.
func (s *stream) limitHandshake() (removeDeadline func()) {
	_ = s.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	return func() { _ = s.socket.SetDeadline(time.Time{}) }
}

func (s *stream) writeHandshake(f frame) error {
	encoded, _ := f.encode(make([]byte, headerBytes+len(f.payload)))
	_, err := s.connection.Write(append(append([]byte(magic), wireVersion), encoded...))
	return err
}

func (s *stream) readHandshake() (frame, error) {
	var preamble [len(magic) + 1]byte
	if _, err := io.ReadFull(s.reader, preamble[:]); err != nil {
		return frame{}, fmt.Errorf("handshake: %w", err)
	}
	if string(preamble[:len(magic)]) != magic {
		return frame{}, fmt.Errorf("handshake starts with %q, expected %q: not a node's --listen port, or only one side uses TLS",
			preamble[:len(magic)], magic)
	}
	if version := preamble[len(magic)]; version != wireVersion {
		return frame{}, fmt.Errorf("peer has wire version %d; this release has version %d", version, wireVersion)
	}
	return readFrame(s.reader, maxHandshakeBytes)
}
