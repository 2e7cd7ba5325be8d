package readers

import (
	"net"
	"net/http"
	"strings"
	"time"
)

// While the newest go first, one turn in patientTurn is for the oldest, if that has proved patient.
const patientTurn = 16

type role int

const (
	// roleUnknown is that of a connection that has sent nothing, or speaks HTTP/2.
	roleUnknown role = iota
	roleSender
	roleViewer
)

// A purpose is what the first bytes of a connection show.
type purpose struct {
	role    role
	channel string
}

func purposeOf(head []byte) purpose {
	method, rest, whole := strings.Cut(string(head), " ")
	path, _, _ := strings.Cut(rest, " ")
	switch {
	case !whole || method == "PRI":
		return purpose{role: roleUnknown}
	case method == http.MethodPut, method == http.MethodPost, strings.HasPrefix(path, "/live/"), strings.HasPrefix(path, "/push/"):
		return purpose{role: roleSender}
	}
	return purpose{roleViewer, liveChannel(path)}
}

// liveChannel returns "" unless the path is /hls/CHANNEL/…, with or without a token before it.
func liveChannel(path string) string {
	steps := strings.SplitN(path, "/", 6)
	if len(steps) > 3 && steps[1] == "t" {
		steps = steps[2:]
	}
	if len(steps) > 3 && steps[1] == "hls" {
		return steps[2]
	}
	return ""
}

// A line has the connections of one purpose that wait in the accept queue, oldest first. Only a crowd's has a channel.
type line struct {
	purpose
	waiting []newcomer
	turns   int
}

type newcomer struct {
	net.Conn
	since time.Time
	// patient says that it has been seen to wait for that long.
	patient bool
}

func (l *line) waited() time.Duration { return time.Since(l.waiting[0].since) }

func (l *line) pop(newest bool) (n newcomer) {
	if last := len(l.waiting) - 1; newest {
		n, l.waiting[last], l.waiting = l.waiting[last], newcomer{}, l.waiting[:last]
	} else {
		n, l.waiting[0], l.waiting = l.waiting[0], newcomer{}, l.waiting[1:]
	}
	return n
}

// oldestGaveUp is never true of a sender: ffmpeg hangs up as soon as it has sent its file.
func (l *line) oldestGaveUp() bool {
	if l.role == roleSender || l.waited() <= closedAfter {
		return false
	} else if hasLeft(l.waiting[0].Conn) {
		return true
	}
	l.waiting[0].patient = l.waited() >= patient
	return false
}

// newestIsNext counts a turn. Once callers give up, the oldest would be let in just as it leaves. Senders keep their order, which is that of their files.
func (l *line) newestIsNext(callersGiveUp bool) bool {
	if l.turns++; l.role == roleSender || l.turns%patientTurn == 0 && l.waited() >= patient {
		return false
	}
	return callersGiveUp || len(l.waiting) > 1 && hasLeft(l.waiting[0].Conn)
}
