package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxLogBytes = 1 << 20

const lastReportLine = "progress=end\n"

var (
	// A report of progress is written at once, and may fall inside another thread's line.
	reportLines = regexp.MustCompile(`frame=\d+\n(\w+=.*\n)*?progress=\w+\n`)
	decoderLine = regexp.MustCompile(`\[(h264|hevc|NULL|extract_extradata) @|while decoding|corrupt decoded frame|Invalid data found`)
	// shortageLine is about the machine, whatever else the decoder made of it.
	shortageLine = regexp.MustCompile(`(?i)allocat|out of memory|get_buffer\(\) failed`)
	// harmlessLine is about something that no picture depends on. A source that begins with an open group of pictures drops references that it never had.
	harmlessLine = regexp.MustCompile(`mmco: unref short failure|Last message repeated|^If you want to help|\bSEI\b|\bVUI\b`)
)

func complaints(log []byte) (lines [][]byte) {
	for line := range bytes.Lines(log) {
		// A decoder that has concealed whole slices says so only in a warning.
		warning := bytes.Contains(line, []byte("[warning]")) && !bytes.Contains(line, []byte("corrupt decoded frame"))
		if line = bytes.TrimSpace(line); len(line) > 0 && !warning && !harmlessLine.Match(line) {
			lines = append(lines, line)
		}
	}
	return lines
}

// A processLog reads and judges what one ffmpeg writes to its standard error.
//
// ffmpeg logs a fault before it writes a picture that the fault has spoiled, but to another pipe. So whoever has
// read pictures must then call catchUp, which reads the pipe itself and does not wait for the goroutine in follow.
type processLog struct {
	pipe syscall.RawConn
	kill context.CancelCauseFunc
	// saidEnd is called if ffmpeg says that it has written all, with no complaint.
	saidEnd func()

	mu sync.Mutex
	// text has no reports of progress. Its lines have been judged up to judged, and read counts the reports too.
	text         []byte
	judged, read int
	findings     logFindings
}

// logFindings sum up a log so far.
type logFindings struct {
	// first is its first complaint, or nil.
	first []byte
	// damage says that a decoder has complained of its input, and shortage that memory ran out.
	damage, shortage bool
}

// newProcessLog takes a pipe that Go polls, and that the caller closes.
func newProcessLog(pipe *os.File, kill context.CancelCauseFunc, saidEnd func()) *processLog {
	raw, _ := pipe.SyscallConn() // It fails only for nil.
	return &processLog{pipe: raw, kill: kill, saidEnd: sync.OnceFunc(saidEnd)}
}

// follow returns at the log's end.
func (l *processLog) follow() {
	_ = l.pipe.Read(l.drain) // It fails only if the pipe is closed.
}

// catchUp returns the findings on all that ffmpeg had logged when it was called.
func (l *processLog) catchUp() logFindings {
	_ = l.pipe.Control(func(fd uintptr) { l.drain(fd) }) // A pipe that is closed has been read to its end.
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.findings
}

// drain takes all that is in the pipe, and reports whether the log has ended.
func (l *processLog) drain(fd uintptr) (ended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var buffer [4096]byte
	for l.read <= maxLogBytes {
		n, err := unix.Read(int(fd), buffer[:])
		if n <= 0 {
			ended = !errors.Is(err, unix.EAGAIN)
			l.judge(ended)
			return ended
		}
		l.text, l.read = append(l.text, buffer[:n]...), l.read+n
	}
	l.kill(fmt.Errorf("%w: ffmpeg wrote more than %d bytes of errors for it", ErrBadSource, maxLogBytes))
	return true
}

// judge reads the new lines. A run that lacks memory is ended at once, since it would go on with wrong pictures.
func (l *processLog) judge(ended bool) {
	saidEnd := bytes.HasSuffix(l.text, []byte(lastReportLine))
	fresh := reportLines.ReplaceAll(l.text[l.judged:], nil)
	l.text = append(l.text[:l.judged], fresh...)
	if !ended {
		fresh = fresh[:bytes.LastIndexByte(fresh, '\n')+1]
	}
	l.judged += len(fresh)

	found := &l.findings
	found.shortage = found.shortage || shortageLine.Match(fresh)
	for _, line := range complaints(fresh) {
		if found.first == nil {
			found.first = line[:min(len(line), 200)]
		}
		found.damage = found.damage || decoderLine.Match(line)
		if shortageLine.Match(line) {
			l.kill(fmt.Errorf("ffmpeg reported an error: %.200q", line))
		}
	}
	if saidEnd && found.first == nil && len(complaints(l.text[l.judged:])) == 0 {
		l.saidEnd()
	}
}

// concealed reports whether the complaints are of damage in the source. Only a process that decodes it can fault that.
func (f logFindings) concealed(decodes bool) bool { return decodes && f.damage && !f.shortage }

// faulty reports whether the complaints are of anything else, so that no picture of the run can be trusted.
func (f logFindings) faulty(decodes bool) bool { return f.first != nil && !f.concealed(decodes) }
