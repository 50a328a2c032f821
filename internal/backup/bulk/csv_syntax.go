package bulk

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// roundedNumber needs a fraction or a sign in the exponent, so it matches no hexadecimal ID such as 1e5.
	roundedNumber = regexp.MustCompile(`^ *[-+]?\d([.,]\d+[eE][-+]?|[eE][-+])\d+ *$`)
	// embeddedNumber is the form of spreadsheets within a key that a script has built, such as {acct:9.00012E+14}/balance.
	embeddedNumber = regexp.MustCompile(`\b\d([.,]\d+)?[eE]\+\d\d\b`)
	// copyEscape matches the escapes that the text formats of PostgreSQL and MySQL write.
	copyEscape = regexp.MustCompile(`\\[\\nrt]`)
)

// findFileSyntax returns "", or what shows that the program which wrote the file has changed a field or added to it, and the remedy.
func findFileSyntax(column, field string, delimiter rune) string {
	switch {
	case strings.HasPrefix(field, byteOrderMark), column == "key" && strings.Contains(field, byteOrderMark):
		return "has a byte order mark, which marks the start of another file: remove it"
	case strings.IndexByte(field, '\r') >= 0:
		return "has a CR, as in a line that ends in CR CR LF: end all lines in LF or CRLF"
	case field[len(field)-1] == '\x1a':
		return "ends in Ctrl-Z, which marks the end of a file on Windows: remove it"
	case field == `\N`:
		return `is \N, which is NULL in a database's text format: write the file as CSV`
	case delimiter == '\t' && strings.IndexByte(field, '\\') >= 0 && copyEscape.MatchString(field):
		return "has a backslash escape of a database's text format: write the file as CSV"
	case strings.ContainsAny(field[max(len(field)-8, 0):], "eE") && !strings.HasSuffix(column, "_base64") && roundedNumber.MatchString(field),
		column == "key" && strings.IndexByte(field, '+') >= 0 && embeddedNumber.MatchString(field):
		return fmt.Sprintf("is %.40q, whose number a spreadsheet has rounded: write the column again as text", field)
	}
	return ""
}

// isHeader reports whether a record could be the header of another file.
func isHeader(fields []string) bool {
	var hasKey, hasValue bool
	for _, field := range fields {
		name := strings.TrimSpace(strings.TrimPrefix(field, byteOrderMark))
		index := slices.IndexFunc(csvColumns, func(column string) bool { return strings.EqualFold(column, name) })
		if index >= 0 {
			hasKey, hasValue = hasKey || strings.HasPrefix(csvColumns[index], "key"), hasValue || strings.HasPrefix(csvColumns[index], "value")
		} else if name != "" {
			return false
		}
	}
	return hasKey && hasValue
}

// csvSource has the text of the current record, because encoding/csv does not report whether a field was in quotes.
type csvSource struct {
	// unread receives the reader's input, and starts at offset.
	unread bytes.Buffer
	offset int64
	// record is valid until the reader's next call. It has any empty lines before the record, and follows lineCount lines.
	record                     []byte
	lineCount, recordLineCount int
}

// advanceTo takes the offset of the end of the next record.
func (s *csvSource) advanceTo(offset int64) {
	s.record, s.offset = s.unread.Next(int(offset-s.offset)), offset
	s.lineCount, s.recordLineCount = s.lineCount+s.recordLineCount, bytes.Count(s.record, []byte("\n"))
}

// isQuoted takes the results of csv.Reader.FieldPos.
func (s *csvSource) isQuoted(lineNumber, column int) bool {
	line := s.record
	for range lineNumber - s.lineCount - 1 {
		_, line, _ = bytes.Cut(line, []byte("\n"))
	}
	return line[column-1] == '"'
}
