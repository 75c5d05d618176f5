package limits

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// request sends statements to a coordinator, and discards their rows. It calls measure while it holds state there.
// The end of ctx closes its connections.
type request func(ctx context.Context, coordinator localcluster.Node, measure func()) error

// generateRequest returns a request, and the text of its main statement.
func (g *generator) generateRequest() (request, string) {
	kind := g.chooseText("HTTP", "HTTP", "HTTP", "HTTP", "HTTP", "HTTP", "PostgreSQL", "PostgreSQL", "export", "parameters", "sessions")
	g.choices = append(g.choices, kind)
	switch kind {
	case "parameters":
		return g.generateParameterRequest()
	case "sessions":
		return g.generateSessionRequest()
	}
	text := g.generateQuery()
	switch kind {
	case "HTTP":
		return newHTTPRequest("/v1/query", map[string]any{"sql": text, "no_cache": true}), text
	case "export":
		return newHTTPRequest("/v1/export", map[string]any{"sql": text, "format": g.chooseText("csv", "parquet")}), text
	default:
		return newPostgresRequest(text, nil, nil), text
	}
}

func newHTTPRequest(path string, fields map[string]any) request {
	return func(ctx context.Context, coordinator localcluster.Node, _ func()) error {
		body, err := json.Marshal(fields)
		if err != nil {
			return err
		}
		return callHTTP(ctx, http.MethodPost, coordinator.HTTP+path, body, io.Discard)
	}
}

func callHTTP(ctx context.Context, method, url string, body []byte, output io.Writer) error {
	call, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(call)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, err := io.ReadAll(response.Body)
		return errors.Join(fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(message)), err)
	}
	_, err = io.Copy(output, response.Body)
	return err
}

func connectPostgres(ctx context.Context, coordinator localcluster.Node) (*pgconn.PgConn, error) {
	return pgconn.Connect(ctx, "postgres://check@"+coordinator.Postgres+"/shardstat?sslmode=disable")
}

// newPostgresRequest sends parameters in the binary format.
func newPostgresRequest(text string, parameters [][]byte, types []uint32) request {
	return func(ctx context.Context, coordinator localcluster.Node, _ func()) error {
		connection, err := connectPostgres(ctx, coordinator)
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		formats := slices.Repeat([]int16{pgtype.BinaryFormatCode}, len(parameters))
		_, err = connection.ExecParams(ctx, text, parameters, types, formats, nil).Close()
		return err
	}
}

func (g *generator) generateParameterRequest() (request, string) {
	elementType, arrayType := uint32(pgtype.NumericOID), uint32(pgtype.NumericArrayOID)
	// A numeric has its digit count, its weight, its sign, its scale and its digits.
	element, _ := binary.Append(nil, binary.BigEndian, []int16{1, int16(g.chooseSize("weight", math.MaxInt16) - 1), 0, int16(g.chooseSize("scale", math.MaxInt16/2) - 1), 1})
	if g.random.IntN(4) == 0 {
		elementType, arrayType = pgtype.TextOID, pgtype.TextArrayOID
		element = bytes.Repeat([]byte{'"'}, g.chooseSize("text bytes", 1000))
	}
	maxCount, source := (maxMessageBytes-1000)/(len(element)+12), g.chooseTable()
	column := map[uint32]string{pgtype.NumericOID: "size", pgtype.TextOID: "url"}[elementType]
	if g.random.IntN(2) == 0 {
		count := g.chooseSize("scalars", min(maxCount, maxParameterCount))
		text := fmt.Sprintf("SELECT count(*) FROM %s WHERE %s IN (%s)", source, column, formatList(count, "$#", ","))
		return newPostgresRequest(text, slices.Repeat([][]byte{element}, count), slices.Repeat([]uint32{elementType}, count)), text
	}
	count := g.chooseSize("elements", min(maxCount, maxListLength))
	// An array has its dimension count, its NULL flag, its element type, its length and its lower bound.
	array, _ := binary.Append(nil, binary.BigEndian, []uint32{1, 0, elementType, uint32(count), 1})
	for range count {
		array = append(binary.BigEndian.AppendUint32(array, uint32(len(element))), element...)
	}
	text := fmt.Sprintf("SELECT count(*) FROM %s WHERE %s = ANY ($1)", source, column)
	return newPostgresRequest(text, [][]byte{array}, []uint32{arrayType}), text
}

// generateSessionRequest returns a request that leaves state in many sessions, each inside a transaction.
func (g *generator) generateSessionRequest() (request, string) {
	const maxSessionCount = 100
	sessionCount, repeatCount := g.chooseSize("sessions", maxSessionCount), 1
	text := g.chooseClause([]clause{
		{"insert", func() string {
			return "INSERT INTO tiny (size) VALUES " + g.generateList("rows", maxListLength, "(1+1+#)", ",")
		}},
		{"view", func() string {
			return "CREATE VIEW v AS SELECT 1 WHERE 0 IN (" + g.generateList("values", maxListLength, "1+#", ",") + ")"
		}},
		{"savepoints", func() string {
			repeatCount = g.chooseSize("savepoints", maxSavepointCount)
			return "SET application_name = '" + strings.Repeat("x", g.chooseSize("setting bytes", maxSQLBytes-100)) + "'; SAVEPOINT s"
		}},
	})
	return func(ctx context.Context, coordinator localcluster.Node, measure func()) error {
		var connections []*pgconn.PgConn
		defer func() {
			measure()
			for _, connection := range connections {
				connection.Close(ctx)
			}
		}()
		for range sessionCount {
			connection, err := connectPostgres(ctx, coordinator)
			if err != nil {
				return err
			}
			connections = append(connections, connection)
			for _, statement := range append([]string{"BEGIN"}, slices.Repeat([]string{text}, repeatCount)...) {
				if err := connection.Exec(ctx, statement).Close(); err != nil {
					return err
				}
			}
		}
		return nil
	}, text
}
