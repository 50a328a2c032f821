package bulk

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
)

const gzipMagic = "\x1f\x8b"

// gzipReader decompresses an input that starts with gzipMagic, and passes any other through.
type gzipReader struct {
	input *bufio.Reader
	// decoder is nil until the first Read of compressed input.
	decoder *gzip.Reader
	isPlain bool
}

func newGzipReader(input io.Reader) io.Reader { return &gzipReader{input: bufio.NewReader(input)} }

func (r *gzipReader) Read(buffer []byte) (size int, err error) {
	if !r.isPlain && r.decoder == nil {
		var start []byte
		start, err = r.input.Peek(len(gzipMagic))
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		r.isPlain = string(start) != gzipMagic
		if !r.isPlain {
			r.decoder, err = gzip.NewReader(r.input)
		}
	}
	if r.isPlain {
		return r.input.Read(buffer)
	}
	if err == nil {
		size, err = r.decoder.Read(buffer)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("the gzip input is truncated or damaged: %w", err)
	}
	return size, err
}
