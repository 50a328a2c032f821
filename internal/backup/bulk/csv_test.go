package bulk

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func compressText(t *testing.T, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func TestImport_ReadsCSVAsPeopleSaveIt(t *testing.T) {
	const clean = "key,value\na,\"é,\"\"\n;\"\nb,\n"
	for name, text := range map[string]string{
		"clean":                    clean,
		"gzip":                     compressText(t, byteOrderMark+clean),
		"two gzip members":         compressText(t, clean[:12]) + compressText(t, clean[12:]),
		"BOM and CRLF":             byteOrderMark + strings.ReplaceAll(clean, "\n", "\r\n"),
		"semicolons, other order":  "\nValue;KEY\n\"é,\"\"\n;\";a\n;b",
		"empty rows and columns":   ",,\nkey,value,\na,\"é,\"\"\n;\",\n,,\n \nb,,\n",
		"tabs and optional fields": "key\tvalue\tvalue_base64\tttl\na\t\tw6ksIgo7\t\nb\t\t\t1h\n",
	} {
		store := newMapStore(0)
		summary, err := Import(t.Context(), strings.NewReader(text), ImportOptions{Store: store, IsCSV: true})
		require.NoError(t, err, name)
		require.Equal(t, ImportSummary{RecordCount: 2}, summary, name)
		require.Equal(t, map[string]string{"a": "é,\"\n;", "b": ""}, store.values, name)
	}
}

func TestImport_KeepsQuotedCRLFInCSVWhoseLinesEndInLF(t *testing.T) {
	const text = "key,value\na,\"1\r\n\"\"\r\r\n2\r\"\nb,3\r\nc,\"\r\n\"\n"
	for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		store := newMapStore(0)
		_, err := Import(t.Context(), input, ImportOptions{Store: store, IsCSV: true})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"a": "1\r\n\"\r\r\n2\r", "b": "3", "c": "\r\n"}, store.values)
	}
}

func TestImport_StoresQuotedFieldsAndOrdinaryNumbersAsWritten(t *testing.T) {
	text, expected := "key,value\n", map[string]string{}
	for index := range 500 {
		for _, value := range []string{"9.00012E+14", `\N`, byteOrderMark + "1", "1\r", "1\x1a"} {
			key := fmt.Sprint(index, "\r\n", len(expected))
			text, expected[key] = text+"\n\""+key+"\",\""+value+"\"\n", value
		}
	}
	for _, value := range []string{"100.0", "1e5", "123E+4", "value", `C:\new`} {
		text, expected[value+"/"] = text+value+"/,"+value+"\n", value
	}
	for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		store := newMapStore(0)
		_, err := Import(t.Context(), input, ImportOptions{Store: store, IsCSV: true})
		require.NoError(t, err)
		require.Equal(t, expected, store.values)
	}
}

func TestImport_NamesTheLineAndCauseOfInvalidCSV(t *testing.T) {
	const start = "key,value\na,\"1\n2\"\n\n"
	for _, test := range []struct{ text, expected string }{
		{"", "the input is empty"},
		{"a,1\n", `line 1: unknown column "a"`},
		{"\nkey\na\n", "line 2: the header has no column value"},
		{"key,value,Key\n", "twice"},
		{"key, value\n", "surrounding spaces"},
		{"key,value\ra,1\r", "end in CR"},
		{"key,value,\na,1,2\n", "line 2: column 3 has a field, but no name"},
		{start + "b,1,000\n", "line 5: the record has 3 fields"},
		{start + ",1\n", "line 5: key or key_base64 is missing"},
		{start + "b,\xe9\n", "line 5: column value is not valid UTF-8"},
		{start + "b,\"1\nc,2\n", "line 5: invalid CSV"},
		{start + "b,\"" + strings.Repeat("x\n", maxLineSize), "line 5: the record is longer"},
		{start + "b," + strings.Repeat("x", 2*maxLineSize), "line 5: the record is longer"},
		{start + start, "line 5: the header is repeated"},
		{start + "VALUE,Key\n", "line 5: the header is repeated"},
		{start + byteOrderMark + "key,value,ttl\n", "line 5: the header is repeated"},
		{start + byteOrderMark + "b,1\n", "line 5: column key has a byte order mark"},
		{start + "{acct:" + byteOrderMark + "7}/balance,1\n", "line 5: column key has a byte order mark"},
		{start + "{acct:9.00012E+14}/balance,1\n", `line 5: column key is "{acct:9.00012E+14}/balance"`},
		{start + "b,1\r\r\n", "line 5: column value has a CR"},
		{start + "b,1\x1a", "line 5: column value ends in Ctrl-Z"},
		{start + "9.00012E+14,\"1\"\n", `line 5: column key is "9.00012E+14"`},
		{start + "\"b\nc\",1e+16\n", `line 5: column value is "1e+16"`},
		{"key;value\r\na;-1,23457E+11\r\n", `line 2: column value is "-1,23457E+11"`},
		{"key,value,version\na,1,1.79958E15\n", `line 2: column version is "1.79958E15"`},
		{start + "b,\\N\n", `line 5: column value is \N`},
		{"key\tvalue\na\tC:\\\\dir\n", "line 2: column value has a backslash escape"},
	} {
		_, err := Import(t.Context(), strings.NewReader(test.text), ImportOptions{IsCSV: true})
		require.ErrorContains(t, err, test.expected)
	}
}

func TestImport_ResumesTruncatedCompressedCSV(t *testing.T) {
	const recordCount = 2 * chunkLineCount
	text, expected := bytes.NewBufferString("key,value\n"), map[string]string{}
	for index := range recordCount {
		key, value := fmt.Sprint("key", index), fmt.Sprint(index, "\nend")
		fmt.Fprintf(text, "%s,\"%s\"\n", key, value)
		expected[key] = value
	}
	compressed, store := compressText(t, text.String()), newMapStore(0)
	checkpoint, err := OpenCheckpoint(simdisk.New(1).Mount(), checkpointPath, &onelogv1.Routing{}, false)
	require.NoError(t, err)
	options := ImportOptions{Store: store, Checkpoint: checkpoint, IsCSV: true}
	first, err := Import(t.Context(), strings.NewReader(compressed[:len(compressed)/2]), options)
	require.ErrorContains(t, err, "the gzip input is truncated")
	require.NoError(t, checkpoint.Save())
	require.Positive(t, first.RecordCount)

	_, err = Import(t.Context(), strings.NewReader(strings.Replace(text.String(), "key0,", "key_,", 1)), options)
	require.ErrorIs(t, err, ErrInputChanged)
	second, err := Import(t.Context(), strings.NewReader(compressed), options)
	require.NoError(t, err)
	require.EqualValues(t, recordCount, first.RecordCount+second.RecordCount)
	require.Equal(t, expected, store.values)
}

func TestParseExpiry_ReadsPostgreSQLTimestamps(t *testing.T) {
	noonMs := uint64(time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC).UnixMilli())
	for text, expected := range map[string]uint64{
		"2030-01-31 12:00:00+00": noonMs, "2030-01-31 04:00:00.123456-08": noonMs + 124,
		"2030-01-31 17:30:00+05:30": noonMs, "2030-01-31 12:19:32+00:19:32": noonMs, "2030-01-31 17:30:00+0530": noonMs, "infinity": 0,
	} {
		actual, err := parseExpiry(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"2030-01-31 12:00:00", "-infinity", "01/02/2030 12:00:00 CST"} {
		_, err := parseExpiry(text)
		require.ErrorContains(t, err, "with a zone")
	}
}
