package jsonapi

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"unicode/utf8"
)

// textPieceSize bounds the text that is escaped at once, which can grow sixfold.
const textPieceSize = 2 << 10

// Reply is the body of an HTTP reply.
type Reply interface {
	// WriteJSON writes a document that is equivalent to that of json.Marshal, with
	// memory that does not depend on the values. The caller checks w for errors.
	WriteJSON(w *bufio.Writer)
}

// marshalPart encodes a part of a reply, which cannot fail.
func marshalPart[Part Error | Record | Transaction | Page | Resolution | string](part Part) []byte {
	encoded, _ := json.Marshal(part)
	return encoded
}

// WriteJSON implements Reply.
func (r Record) WriteJSON(w *bufio.Writer) {
	rest := r
	rest.Value, rest.ValueBase64 = nil, nil
	r.writeObject(w, marshalPart(rest))
}

// WriteJSON implements Reply.
func (e Error) WriteJSON(w *bufio.Writer) {
	var record Record
	if e.Record != nil {
		record, e.Record = *e.Record, new(*e.Record)
		e.Value, e.ValueBase64 = nil, nil
	}
	record.writeObject(w, marshalPart(e))
}

// WriteJSON implements Reply.
func (t Transaction) WriteJSON(w *bufio.Writer) {
	writeList(w, t.Results, marshalPart(Transaction{Results: []Record{}}))
}

// WriteJSON implements Reply.
func (p Page) WriteJSON(w *bufio.Writer) {
	records := p.Records
	p.Records = []Record{}
	writeList(w, records, marshalPart(p))
}

// WriteJSON implements Reply.
func (r Resolution) WriteJSON(w *bufio.Writer) {
	results := r.Results
	r.Results = []Record{}
	writeList(w, results, marshalPart(r))
}

// writeList writes envelope, with records in the empty list of its first member.
func writeList(w *bufio.Writer, records []Record, envelope []byte) {
	start := bytes.IndexByte(envelope, '[') + 1
	_, _ = w.Write(envelope[:start])
	for index, record := range records {
		if index > 0 {
			_ = w.WriteByte(',')
		}
		record.WriteJSON(w)
	}
	_, _ = w.Write(envelope[start:])
}

// writeObject writes the object rest, with the record's value as its last member.
func (r Record) writeObject(w *bufio.Writer, rest []byte) {
	_, _ = w.Write(rest[:len(rest)-1])
	switch {
	case r.Value != nil:
		_, _ = w.WriteString(`,"value":"`)
		for text := *r.Value; text != ""; {
			size := min(len(text), textPieceSize)
			for size < len(text) && !utf8.RuneStart(text[size]) {
				size++
			}
			quoted := marshalPart(text[:size])
			_, _ = w.Write(quoted[1 : len(quoted)-1])
			text = text[size:]
		}
		_ = w.WriteByte('"')
	case len(r.ValueBase64) > 0:
		_, _ = w.WriteString(`,"value_base64":"`)
		encoder := base64.NewEncoder(base64.StdEncoding, w)
		_, _ = encoder.Write(r.ValueBase64)
		_ = encoder.Close()
		_ = w.WriteByte('"')
	}
	_ = w.WriteByte('}')
}
