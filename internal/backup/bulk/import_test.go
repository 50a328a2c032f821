package bulk

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// mapStore refuses a share of its writes as overloaded.
type mapStore struct {
	refusalPercent int
	mutex          sync.Mutex
	values         map[string]string
}

func newMapStore(refusalPercent int) *mapStore {
	return &mapStore{refusalPercent: refusalPercent, values: map[string]string{}}
}

func (s *mapStore) Submit(_ context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	if rand.N(100) < s.refusalPercent {
		done(request.NewRefusal(message.Id, request.NewError(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, "too many requests")))
		return
	}
	s.mutex.Lock()
	if operation := message.Operations[0]; operation.Imported.GetVersionCounter() == 0 && !message.ImportPosition.GetEndsImport() {
		s.values[string(operation.Key)] = string(operation.Value)
	}
	s.mutex.Unlock()
	done(&onelogv1.Response{Id: message.Id, Outcome: request.Applied, Results: []*onelogv1.Result{{}}})
}

// buildLines returns lines whose value is their line number.
func buildLines(lineCount, keyCount int) (lines []string, finalValues map[string]string) {
	finalValues = map[string]string{}
	for index := range lineCount {
		key, value := fmt.Sprint("key", index%keyCount), fmt.Sprint(index+1)
		lines, finalValues[key] = append(lines, fmt.Sprintf("{\"key\":%q,\"value\":%q}\n", key, value)), value
	}
	return lines, finalValues
}

func joinLines(lines []string) io.Reader { return strings.NewReader(strings.Join(lines, "")) }

func TestImport_AcceptsFilesAsPeopleSaveThem(t *testing.T) {
	const first, second = `{"key":"a","value":"é"}`, `{"key":"b","value":"2"}`
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(first + "\r\n" + second + "\r\n")
	require.NoError(t, err)
	for name, text := range map[string]string{
		"no final line end":  first + "\n" + second,
		"BOM and CRLF":       byteOrderMark + first + "\r\n" + second + "\r\n",
		"blank lines":        "\n \t\r\n" + first + " \n\n\t" + second + "\n\n ",
		"concatenated files": byteOrderMark + first + "\n" + byteOrderMark + second + "\n",
		"UTF-16":             utf16,
	} {
		store := newMapStore(0)
		summary, err := Import(t.Context(), strings.NewReader(text), ImportOptions{Store: store})
		require.NoError(t, err, name)
		require.Equal(t, ImportSummary{RecordCount: 2}, summary, name)
		require.Equal(t, map[string]string{"a": "é", "b": "2"}, store.values, name)
	}
}

func TestImport_RefusesInvalidUnicodeAndKeepsValidText(t *testing.T) {
	// The long value crosses the decoder's buffers within surrogate pairs.
	const lineEnd = "\"}\n"
	value := "\uFFFD" + strings.Repeat("x😀", 5000)
	start := byteOrderMark + `{"key":"a","value":"` + value + lineEnd + `{"key":"b","value":"`
	inputs := []string{start + `\ud800` + lineEnd, start + "\xED\xA0\x80" + lineEnd, start + "\xFF" + lineEnd}
	for _, endianness := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encodeText := func(text string) string {
			encoded, err := unicode.UTF16(endianness, unicode.IgnoreBOM).NewEncoder().String(text)
			require.NoError(t, err)
			return encoded
		}
		high, low := encodeText("😀")[:2], encodeText("😀")[2:]
		for _, end := range []string{high + encodeText(lineEnd), low + encodeText(lineEnd), low + high + encodeText(lineEnd), high, "x"} {
			inputs = append(inputs, encodeText(start)+end)
		}
	}
	for index, text := range inputs {
		for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			store := newMapStore(0)
			_, err := Import(t.Context(), input, ImportOptions{Store: store})
			require.ErrorContains(t, err, "line 2: invalid", "input %d", index)
			require.Equal(t, map[string]string{"a": value}, store.values, "input %d", index)
		}
	}
}

func TestImport_KeepsTheLastLineOfAKeyWhenWritesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines, expected := buildLines(3*chunkLineCount, 1000)
		store := newMapStore(50)
		_, err := Import(t.Context(), joinLines(lines), ImportOptions{Store: store, ShardCount: laneCount})
		require.NoError(t, err)
		require.Equal(t, expected, store.values)
	})
}

func TestImport_FailsWhenAllWritesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines, _ := buildLines(1, 1)
		startTime := time.Now()
		_, err := Import(t.Context(), joinLines(lines), ImportOptions{Store: newMapStore(100), OnProgress: func(Position) { t.Error("unexpected progress") }})
		require.ErrorIs(t, err, client.ErrOverloaded)
		require.ErrorContains(t, err, "line 1:")
		require.GreaterOrEqual(t, time.Since(startTime), DefaultTimeout)
	})
}

// pacedStore accepts one write per second, and those of starvedKey only after
// expectedCount others. A lane with many records excludes other lanes like that.
type pacedStore struct {
	*mapStore
	starvedKey    string
	expectedCount int
	nextTime      time.Time
}

func (s *pacedStore) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	s.mutex.Lock()
	isAdmitted := !time.Now().Before(s.nextTime) && (string(message.Operations[0].Key) != s.starvedKey || len(s.values) == s.expectedCount)
	if isAdmitted {
		s.nextTime = time.Now().Add(time.Second)
	}
	s.mutex.Unlock()
	if isAdmitted {
		s.mapStore.Submit(ctx, message, done)
	} else {
		newMapStore(100).Submit(ctx, message, done)
	}
}

func TestImport_WaitsWhileItsOtherLanesUseAllCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines, expected := buildLines(400, 400)
		store := &pacedStore{mapStore: newMapStore(0), starvedKey: "key0", expectedCount: len(lines) - 1}
		_, err := Import(t.Context(), joinLines(lines), ImportOptions{Store: store, ShardCount: laneCount})
		require.NoError(t, err)
		require.Equal(t, expected, store.values)
	})
}

// queuedStore finishes one write per second. One that it cannot finish by its deadline has an unknown outcome.
type queuedStore struct {
	*mapStore
	nextTime time.Time
	endCount int
}

func (s *queuedStore) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if message.ImportPosition.GetEndsImport() {
		s.endCount++
	}
	message = message.CloneVT()
	if message.Operations[0].Imported.GetVersionCounter() != 0 || message.ImportPosition.GetEndsImport() {
		go s.mapStore.Submit(ctx, message, done)
		return
	}
	if s.nextTime.Before(time.Now()) {
		s.nextTime = time.Now()
	}
	if deadline, _ := ctx.Deadline(); s.nextTime.Add(time.Second).Before(deadline) {
		s.nextTime = s.nextTime.Add(time.Second)
		time.AfterFunc(time.Until(s.nextTime), func() { s.mapStore.Submit(ctx, message, done) })
		return
	}
	context.AfterFunc(ctx, func() {
		done(&onelogv1.Response{Id: message.Id, Outcome: request.Unknown, Error: request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "timeout")})
	})
}

func TestImport_RepeatsWritesThatTimeOutWhileOthersAreAccepted(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			lines, expected := buildLines(400, 400)
			store := &queuedStore{mapStore: newMapStore(0)}
			options := ImportOptions{Store: store, ShardCount: laneCount, Timeout: 10 * time.Second}
			if hasCheckpoint {
				var err error
				options.Checkpoint, err = OpenCheckpoint(simdisk.New(1).Mount(), checkpointPath, &onelogv1.Routing{}, false)
				require.NoError(t, err)
			}
			_, err := Import(t.Context(), joinLines(lines), options)
			require.NoError(t, err)
			require.Equal(t, expected, store.values)
			require.Equal(t, laneCount, store.endCount)
		})
	}
}

func TestImport_FailsWhenAllWritesTimeOutAndEndsWithoutACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines, _ := buildLines(1, 1)
		store := &queuedStore{mapStore: newMapStore(0), nextTime: time.Now().Add(time.Hour)}
		_, err := Import(t.Context(), joinLines(lines), ImportOptions{Store: store})
		require.ErrorContains(t, err, "line 1:")
		require.Empty(t, store.values)
		require.Equal(t, 1, store.endCount)
	})
}

func TestImport_StopsExactlyAtAnInvalidLineAndResumes(t *testing.T) {
	const lineCount, invalidIndex = 3 * chunkLineCount, chunkLineCount + 10
	lines, expected := buildLines(lineCount, lineCount)
	validLine, store := lines[invalidIndex], newMapStore(0)
	lines[invalidIndex] = "{\n"
	checkpoint, err := OpenCheckpoint(simdisk.New(1).Mount(), checkpointPath, &onelogv1.Routing{}, false)
	require.NoError(t, err)
	options := ImportOptions{Store: store, Checkpoint: checkpoint}
	_, err = Import(t.Context(), joinLines(lines), options)
	require.NoError(t, checkpoint.Save())
	require.ErrorContains(t, err, fmt.Sprintf("line %d: invalid JSON", invalidIndex+1))
	require.Len(t, store.values, invalidIndex)

	lines[invalidIndex] = validLine
	for _, changed := range [][]string{lines[1:], lines[:10]} {
		_, err = Import(t.Context(), joinLines(changed), options)
		require.ErrorIs(t, err, ErrInputChanged)
	}
	summary, err := Import(t.Context(), joinLines(lines), options)
	require.NoError(t, err)
	require.Equal(t, ImportSummary{RecordCount: lineCount - invalidIndex, SkippedLineCount: invalidIndex}, summary)
	require.Equal(t, expected, store.values)
}

func TestImport_NamesTheLineOfAReadError(t *testing.T) {
	const prefix = "\r\n{\"key\":\"a\",\"value\":\"b\"}\r\n"
	_, err := Import(t.Context(), io.MultiReader(strings.NewReader(prefix), iotest.ErrReader(io.ErrClosedPipe)), ImportOptions{})
	require.EqualError(t, err, "line 3: "+io.ErrClosedPipe.Error())
	_, err = Import(t.Context(), strings.NewReader(prefix+strings.Repeat("x", maxLineSize+1)), ImportOptions{})
	require.ErrorContains(t, err, "line 3: the line is longer than")
}

func TestImport_ReturnsWhenCanceledDuringARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer writer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := Import(ctx, reader, ImportOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
