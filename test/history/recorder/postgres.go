package recorder

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/shardstat/shardstat/test/history"
)

const postgresProtocolVersion = 3 << 16

// statusesBySQLState gives the HTTP status that means the same. Any other state is recorded as 500.
var statusesBySQLState = map[string]int{
	"72000": http.StatusGone,
	"53000": http.StatusTooManyRequests,
	"58000": http.StatusServiceUnavailable,
	"57P01": http.StatusServiceUnavailable,
	"57014": http.StatusGatewayTimeout,
}

// callPostgres runs request with the simple query protocol on a new connection. It ignores request.Method.
func (r *Recorder) callPostgres(ctx context.Context, url, token string, request queryRequest, response *queryResponse) history.Outcome {
	outcome := history.Outcome{URL: url, Span: history.Span{Start: r.GetTime()}}
	if err := r.exchangeMessages(ctx, token, request, response, &outcome); err != nil {
		outcome.Status, outcome.Message = 0, err.Error()
	}
	outcome.End = r.GetTime()
	return outcome
}

// exchangeMessages returns an error if the connection ends before CommandComplete or ErrorResponse.
func (r *Recorder) exchangeMessages(ctx context.Context, token string, request queryRequest, response *queryResponse, outcome *history.Outcome) error {
	address := strings.TrimPrefix(outcome.URL, history.PostgresScheme)
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	connection := socket
	if r.tlsConfig != nil {
		if connection, err = startPostgresTLS(socket, address, r.tlsConfig); err != nil {
			return err
		}
	}
	if _, err := connection.Write(encodeMessages(token, request)); err != nil {
		return err
	}
	for reader := bufio.NewReader(connection); ; {
		messageType, body, err := readMessage(reader)
		if err != nil {
			return err
		}
		switch messageType {
		case 'D':
			response.Rows = append(response.Rows, decodeDataRow(body))
		case 'N':
			// After a malformed notice the response has no snapshot, which the caller reports.
			notice := findField(body, 'M')
			if _, err := fmt.Sscanf(notice, "snapshot=%s receipt=%s", &response.Snapshot, &response.Receipt); err != nil { // That is the notice for a restricted token.
				_, _ = fmt.Sscanf(notice, "snapshot=%s network_bytes=%d raw_bytes=%d receipt=%s",
					&response.Snapshot, &response.Stats.NetworkBytes, &response.Stats.RawBytes, &response.Receipt)
			}
		case 'C':
			outcome.Status = http.StatusOK
			return nil
		case 'E':
			outcome.Code, outcome.Message = findField(body, 'C'), findField(body, 'M')
			outcome.Status = cmp.Or(statusesBySQLState[outcome.Code], http.StatusInternalServerError)
			return nil
		}
	}
}

// encodeMessages returns a StartupMessage with the request's settings, a PasswordMessage unless token is empty, and the request's Query.
func encodeMessages(token string, request queryRequest) []byte {
	appendBody := func(messages, body []byte) []byte {
		return append(binary.BigEndian.AppendUint32(messages, uint32(4+len(body))), body...)
	}
	startup := fmt.Appendf(binary.BigEndian.AppendUint32(nil, postgresProtocolVersion),
		"user\x00history\x00statement_timeout\x00%d\x00shardstat.snapshot\x00%s\x00shardstat.no_cache\x00%t\x00\x00",
		request.TimeoutMS, request.Snapshot, request.NoCache)
	messages := appendBody(nil, startup)
	if token != "" {
		messages = appendBody(append(messages, 'p'), []byte(token+"\x00"))
	}
	return appendBody(append(messages, 'Q'), []byte(request.SQL+"\x00"))
}

func readMessage(reader io.Reader) (messageType byte, body []byte, err error) {
	var header [5]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	body = make([]byte, binary.BigEndian.Uint32(header[1:])-4)
	_, err = io.ReadFull(reader, body)
	return header[0], body, err
}

// decodeDataRow returns the values of a DataRow in text format, with nil for NULL.
func decodeDataRow(body []byte) []*string {
	values := make([]*string, binary.BigEndian.Uint16(body))
	body = body[2:]
	for index := range values {
		length := int32(binary.BigEndian.Uint32(body))
		if body = body[4:]; length >= 0 {
			values[index], body = new(string(body[:length])), body[length:]
		}
	}
	return values
}

// findField returns one field of an ErrorResponse or a NoticeResponse, or "".
func findField(body []byte, fieldType byte) string {
	for field := range bytes.SplitSeq(body, []byte{0}) {
		if len(field) > 0 && field[0] == fieldType {
			return string(field[1:])
		}
	}
	return ""
}
