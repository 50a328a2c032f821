package security

import (
	"bytes"
	"log/slog"
	"math/big"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAccessLog_LimitsEachCertificateSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log := NewAccessLog(slog.New(slog.NewTextHandler(&output, nil)))
		noisy, quiet := &Principal{Name: "two\nlines", SerialNumber: big.NewInt(1)}, &Principal{Name: "quiet", SerialNumber: big.NewInt(2)}
		for range accessBurstSize + 70 {
			log.LogEvent("request denied", noisy, "address")
		}
		require.Equal(t, accessBurstSize, strings.Count(output.String(), "\n"))
		log.LogEvent("request denied", quiet, "address")
		require.Contains(t, output.String(), "principal=quiet")
		time.Sleep(accessInterval + time.Second)
		log.LogEvent("request denied", noisy, "address")
		require.Contains(t, output.String(), "serial_number=01 suppressed_count=70")

		for index := range 2 * maxAccessKeyCount {
			log.admitEvent(accessKey{serialNumber: strconv.Itoa(index)}, time.Now())
		}
		require.Len(t, log.limiters, maxAccessKeyCount+1)
	})
}
