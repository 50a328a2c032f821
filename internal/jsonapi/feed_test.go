package jsonapi

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestAppendChangeLines_RoundTripsAnyBytesAndTimesInOneLine(t *testing.T) {
	anyBytes := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rapid.Check(t, func(t *rapid.T) {
		change := &onelogv1.Change{Type: onelogv1.Change_TYPE_PUT, Key: anyBytes.Draw(t, "key"), Value: anyBytes.Draw(t, "value"), Version: 1}
		set := &onelogv1.ChangeSet{TimeMs: rapid.Uint64Range(0, 1<<44).Draw(t, "time"), Changes: []*onelogv1.Change{change}}
		line := AppendChangeLines(nil, &onelogv1.ChangeBatch{ChangeSets: []*onelogv1.ChangeSet{set}}, false)
		require.NotRegexp(t, `[\x00-\x1F\x7F-\x9F\x{2028}\x{2029}]`, string(line[:len(line)-1]))
		var decoded struct {
			Time    time.Time `json:"time"`
			Changes []Record  `json:"changes"`
		}
		require.NoError(t, json.Unmarshal(line, &decoded))
		expected := Record{Version: new(uint64(1))}
		expected.Key, expected.KeyBase64 = encodeBytes(change.Key)
		expected.Value, expected.ValueBase64 = encodeBytes(change.Value)
		require.Equal(t, []Record{expected}, decoded.Changes)
		require.EqualValues(t, set.TimeMs, decoded.Time.UnixMilli())
	})
}

func TestIsPlainText_AgreesWithItsCharactersAtEachOffset(t *testing.T) {
	for _, filler := range []string{" ", "!", "#", "]", "~"} {
		for offset := range 18 {
			for character := range 256 {
				text := bytes.Repeat([]byte(filler), 18)
				text[offset] = byte(character)
				require.Equal(t, isPlainCharacter(text[offset]), isPlainText(text), "%q", text)
			}
		}
	}
}
