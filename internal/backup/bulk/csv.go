package bulk

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxHeaderOffset bounds the search for the delimiter.
const maxHeaderOffset = 256

var csvColumns = []string{"key", "key_base64", "value", "value_base64", "ttl", "expires_at", "version"}

// csvConverter converts CSV to JSON Lines, so that both formats share their validation and checkpoints. Each
// record keeps the number of its first line: the header and the further lines of a record become blank lines.
type csvConverter struct {
	input io.Reader
	// quota bounds the memory of a record, whose quote may never end.
	quota  io.LimitedReader
	reader *csv.Reader
	source csvSource
	// columns has the header's names in lower case. An unnamed column has "".
	columns   []string
	output    bytes.Buffer
	lineCount int
	// err follows output.
	err error
}

func (c *csvConverter) Read(buffer []byte) (int, error) {
	for c.output.Len() == 0 && c.err == nil {
		c.err = c.convertRecord()
	}
	if c.output.Len() == 0 {
		return 0, c.err
	}
	return c.output.Read(buffer)
}

// crlfPreserver doubles the CR of each CRLF within quotes, because encoding/csv removes
// one. In a file whose lines end in LF, as PostgreSQL writes it, that CR is part of the value.
type crlfPreserver struct {
	input               *bufio.Reader
	isQuoted, isAfterCR bool
}

func (p *crlfPreserver) Read(buffer []byte) (size int, err error) {
	// Only the first byte may wait for input.
	for ; size < len(buffer) && (size == 0 || p.input.Buffered() > 0); size++ {
		character, err := p.input.ReadByte()
		if err != nil {
			return size, err
		}
		if character == '\n' && p.isAfterCR && p.isQuoted {
			_ = p.input.UnreadByte() // It cannot fail after ReadByte.
			buffer[size], p.isAfterCR = '\r', false
			continue
		}
		buffer[size], p.isAfterCR, p.isQuoted = character, character == '\r', p.isQuoted != (character == '"')
	}
	return size, nil
}

// createReader takes the delimiter from the header, whose names contain none.
func (c *csvConverter) createReader() error {
	buffered := bufio.NewReader(c.input)
	start, err := buffered.Peek(maxHeaderOffset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	c.quota.R = buffered
	firstLine, _, _ := bytes.Cut(start, []byte("\n"))
	if !bytes.HasSuffix(firstLine, []byte("\r")) {
		c.quota.R = &crlfPreserver{input: buffered}
	}
	c.reader = csv.NewReader(io.TeeReader(&c.quota, &c.source.unread))
	c.reader.FieldsPerRecord, c.reader.ReuseRecord = -1, true
	index := bytes.IndexAny(start, ",;\t|")
	if index >= 0 {
		c.reader.Comma = rune(start[index])
	}
	return nil
}

func (c *csvConverter) convertRecord() error {
	if c.reader == nil {
		err := c.createReader()
		if err != nil {
			return err
		}
	}
	c.quota.N = maxLineSize
	fields, err := c.reader.Read()
	c.source.advanceTo(c.reader.InputOffset())
	parseError, isParseError := errors.AsType[*csv.ParseError](err)
	switch {
	case isParseError:
		c.skipToLine(parseError.StartLine)
		err = fmt.Errorf("invalid CSV: %w; put the whole field in quotes, and double each quote in it", parseError.Err)
	case err == nil:
		lineNumber, _ := c.reader.FieldPos(0)
		c.skipToLine(lineNumber)
	}
	switch {
	case c.quota.N <= 0:
		return fmt.Errorf("the record is longer than %d bytes, or lacks a closing quote", maxLineSize)
	case errors.Is(err, io.EOF) && c.columns == nil:
		return errors.New("the input is empty, expected a header such as key,value")
	case err != nil:
		return err
	case !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" }):
		return nil
	case c.columns == nil:
		return c.parseHeader(fields)
	}
	return c.writeLine(fields)
}

func (c *csvConverter) skipToLine(lineNumber int) {
	for ; c.lineCount < lineNumber-1; c.lineCount++ {
		c.output.WriteByte('\n')
	}
}

func (c *csvConverter) parseHeader(fields []string) error {
	for _, field := range fields {
		name := strings.ToLower(field)
		switch {
		case name != strings.TrimSpace(name):
			return fmt.Errorf("column name %.40q has surrounding spaces, which would be part of each field: remove them from all lines", field)
		case strings.Contains(name, "\r"):
			return errors.New("the lines end in CR, expected LF or CRLF")
		case name != "" && !slices.Contains(csvColumns, name):
			return fmt.Errorf("unknown column %.40q: the first line must be a header with names from %s", field, strings.Join(csvColumns, ", "))
		case name != "" && slices.Contains(c.columns, name):
			return fmt.Errorf("the header has column %q twice", name)
		}
		c.columns = append(c.columns, name)
	}
	for _, name := range []string{"key", "value"} {
		if !slices.Contains(c.columns, name) && !slices.Contains(c.columns, name+"_base64") {
			return fmt.Errorf("the header has no column %s or %[1]s_base64", name)
		}
	}
	return nil
}

// writeLine omits empty fields. If that leaves no value, the value is empty.
func (c *csvConverter) writeLine(fields []string) (err error) {
	switch {
	case isHeader(fields):
		return errors.New("the header is repeated: import each file separately")
	case len(fields) != len(c.columns):
		return fmt.Errorf("the record has %d fields, and the header has %d: put a field that contains %q in quotes", len(fields), len(c.columns), c.reader.Comma)
	}
	line, hasValue := append(c.output.AvailableBuffer(), '{'), false
	for index, field := range fields {
		name := c.columns[index]
		if field == "" {
			continue
		}
		if name == "" {
			return fmt.Errorf("column %d has a field, but no name in the header", index+1)
		}
		if cause := findFileSyntax(name, field, c.reader.Comma); cause != "" && !c.source.isQuoted(c.reader.FieldPos(index)) {
			return fmt.Errorf("column %s %s, or put the field in quotes to store it as written", name, cause)
		}
		line = append(append(append(line, '"'), name...), `":`...)
		line, err = jsontext.AppendQuote(line, field)
		if err != nil {
			return fmt.Errorf("column %s is not valid UTF-8: save the file as UTF-8, or use key_base64 or value_base64 for bytes that are not text", name)
		}
		line, hasValue = append(line, ','), hasValue || strings.HasPrefix(name, "value")
	}
	if !hasValue {
		line = append(line, `"value":"",`...)
	}
	c.output.Write(append(line[:len(line)-1], "}\n"...))
	c.lineCount++
	return nil
}
