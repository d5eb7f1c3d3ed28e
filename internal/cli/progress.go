package cli

import (
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// progressDisplay shows the current stage of a long command on a terminal, and
// nothing elsewhere. It is safe for concurrent use.
type progressDisplay struct {
	terminal io.Writer
	mutex    sync.Mutex
	stage    string
	bar      *progressbar.ProgressBar
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	if isTerminal(output) {
		return &progressDisplay{terminal: output}
	}
	return &progressDisplay{}
}

func isTerminal(output io.Writer) bool {
	if wrapper, isWrapped := output.(*interruptibleWriter); isWrapped {
		return isTerminal(wrapper.output)
	}
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// showBulkProgress also shows the rows and bytes so far.
func (p *progressDisplay) showBulkProgress(progress bulk.Progress) {
	// A bar that reaches its total stops drawing, and the last ranges may hold all the rows.
	completed := progress.CompletedWork
	if progress.TotalWork > 0 {
		completed = min(completed, progress.TotalWork-1)
	}
	p.showProgress(progress.Stage, int(completed), int(progress.TotalWork))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bar != nil {
		p.bar.Describe(progress.Stage + ": " + formatTotals(progress.Totals))
	}
}

// showProgress shows a spinner if total is 0.
func (p *progressDisplay) showProgress(stage string, completed, total int) {
	if p.terminal == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stage != p.stage {
		p.removeBar()
		if total == 0 {
			total = -1
		}
		p.stage = stage
		p.bar = progressbar.NewOptions(total, progressbar.OptionSetWriter(p.terminal), progressbar.OptionSetDescription(stage),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish(), progressbar.OptionSetRenderBlankState(true))
	}
	// A failed write to the terminal must not fail the command.
	_ = p.bar.Set(completed)
}

// clearProgress must precede any other output.
func (p *progressDisplay) clearProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeBar()
}

func (p *progressDisplay) removeBar() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
	p.stage, p.bar = "", nil
}
