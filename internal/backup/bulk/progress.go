package bulk

import (
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// lineInterval separates the progress lines of an output that is not a terminal.
const lineInterval = 5 * time.Second

// Progress draws a bar on a terminal, and otherwise prints a line now and then.
// A failure to report progress is ignored.
type Progress struct {
	output *os.File
	total  int64
	unit   string
	// bar is nil without a terminal.
	bar      *progressbar.ProgressBar
	lineTime time.Time
}

// NewProgress takes -1 for an unknown total.
func NewProgress(output *os.File, total int64, unit string) *Progress {
	p := &Progress{output: output, total: total, unit: unit, lineTime: time.Now()}
	if term.IsTerminal(int(output.Fd())) {
		p.bar = progressbar.NewOptions64(total, progressbar.OptionSetWriter(output), progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionSetWidth(20), progressbar.OptionShowCount(), progressbar.OptionShowBytes(unit == "bytes"),
			progressbar.OptionSetDescription(unit), progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
	}
	return p
}

// SetCount reports the finished amount.
func (p *Progress) SetCount(count int64) {
	if p.bar != nil {
		_ = p.bar.Set64(count)
		return
	}
	if time.Since(p.lineTime) < lineInterval {
		return
	}
	p.lineTime = time.Now()
	if p.total > 0 {
		fmt.Fprintf(p.output, "%d%%: %s of %s %s\n", 100*count/p.total, humanize.Comma(count), humanize.Comma(p.total), p.unit)
	} else {
		fmt.Fprintf(p.output, "%s %s\n", humanize.Comma(count), p.unit)
	}
}

// Close removes the bar.
func (p *Progress) Close() {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
}
