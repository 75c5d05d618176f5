package httpapi

import (
	"bytes"
	"encoding/json"
	"io"

	"github.com/shardstat/shardstat/client"
)

// writeJSON writes body and a newline. Reflection takes about 100 ns per cell, so it writes the rows of a query's response itself.
func writeJSON(output io.Writer, body any) error {
	response, isQuery := body.(*client.QueryResponse)
	if !isQuery || len(response.Rows) == 0 {
		return newEncoder(output).Encode(body)
	}
	var envelope, buffer bytes.Buffer
	withoutRows := *response
	withoutRows.Rows = nil
	if err := newEncoder(&envelope).Encode(&withoutRows); err != nil {
		return err
	}
	// A quote in a column's name is escaped, so the first match is the field.
	head, tail, _ := bytes.Cut(envelope.Bytes(), []byte(`"rows":null`))
	buffer.Write(head)
	buffer.WriteString(`"rows":`)
	const flushBytes = 64 << 10
	separator, encoder := byte('['), newEncoder(&buffer)
	for _, row := range response.Rows {
		buffer.WriteByte(separator)
		if writeRow(&buffer, encoder, row); buffer.Len() >= flushBytes {
			if _, err := buffer.WriteTo(output); err != nil {
				return err
			}
		}
		separator = ','
	}
	buffer.WriteByte(']')
	buffer.Write(tail)
	_, err := buffer.WriteTo(output)
	return err
}

func newEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
}

// writeRow leaves a row with a NULL, or with a text that may need an escape, to encoder, which writes to buffer.
func writeRow(buffer *bytes.Buffer, encoder *json.Encoder, row []*string) {
	encoded, separator := buffer.AvailableBuffer(), byte('[')
	for _, text := range row {
		if text == nil || !isPlainASCII(*text) {
			separator = '['
			break
		}
		encoded, separator = append(append(append(encoded, separator, '"'), *text...), '"'), ','
	}
	if separator == ',' {
		buffer.Write(append(encoded, ']'))
		return
	}
	_ = encoder.Encode(row) // Texts always encode, and a bytes.Buffer does not fail.
	buffer.Truncate(buffer.Len() - len("\n"))
}

func isPlainASCII(text string) bool {
	for index := range len(text) {
		if char := text[index]; char < ' ' || char > '~' || char == '"' || char == '\\' {
			return false
		}
	}
	return true
}
