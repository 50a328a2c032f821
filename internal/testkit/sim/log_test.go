package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// eventLog merges the logs of all nodes and of the fault schedule.
type eventLog struct {
	mutex     sync.Mutex
	startTime time.Time
	text      bytes.Buffer
}

func (l *eventLog) appendLine(source string, line []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	start := l.text.Len()
	fmt.Fprintf(&l.text, "%10.6f %-6s %s\n", time.Since(l.startTime).Seconds(), source, bytes.TrimSpace(line))
	if *streamFlag {
		_, _ = os.Stdout.Write(l.text.Bytes()[start:])
	}
}

func (l *eventLog) getText() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.String()
}

// sourceWriter is the output of one process's logger.
type sourceWriter struct {
	log     *eventLog
	source  string
	isMuted *atomic.Bool
}

func (w sourceWriter) Write(line []byte) (int, error) {
	if !w.isMuted.Load() {
		w.log.appendLine(w.source, line)
	}
	return len(line), nil
}

func (l *eventLog) newLogger(source string, isMuted *atomic.Bool) *slog.Logger {
	options := &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}}
	if *debugFlag {
		options.Level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(sourceWriter{log: l, source: source, isMuted: isMuted}, options))
}

// findLoggedUserKey returns a line that a node has logged with a key of the workload or of putRecord, or "".
func (l *eventLog) findLoggedUserKey() string {
	for line := range strings.Lines(l.getText()) {
		if strings.Contains(line, " level=") && (strings.Contains(line, "{history-") || strings.Contains(line, `"stored-`)) {
			return line
		}
	}
	return ""
}
