package whip

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// This file answers at sessions' URLs. After a hand-over, a session stays in a process that no longer has the port.
// So its id begins with a name of that process, which then takes such requests from its successors, on a socket of that name.

const (
	// causeKeptFor is how long a sender can still ask why its session ended.
	causeKeptFor = 10 * time.Second
	// maxCauseBytes bounds what another process may answer.
	maxCauseBytes = 4 << 10
)

var sessionID = regexp.MustCompile(`^([A-Z2-7]{26})-[A-Z2-7]{26}$`)

// A sessionHandle is as much of a session as its URL reaches.
type sessionHandle struct {
	ctx context.Context
	end func(cause error)
}

// sessionURLs is safe for concurrent use.
type sessionURLs struct {
	process string
	// causes counts the ended sessions whose senders may yet ask why.
	causes sync.WaitGroup

	mu       sync.Mutex
	sessions map[string]sessionHandle
}

func newSessionURLs() *sessionURLs {
	return &sessionURLs{process: rand.Text(), sessions: map[string]sessionHandle{}}
}

// add returns an id that is as secret as the stream key.
func (u *sessionURLs) add(one sessionHandle) (id string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	id = u.process + "-" + rand.Text()
	u.sessions[id] = one
	return id
}

// keepCause follows a session's end.
func (u *sessionURLs) keepCause(id string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	ended, answered := u.sessions[id].ctx, func() {}
	u.sessions[id] = sessionHandle{ended, func(error) {}}
	if !errors.Is(context.Cause(ended), ingest.ErrFinished) {
		u.causes.Add(1)
		answered = u.causes.Done
	}
	time.AfterFunc(causeKeptFor, func() {
		defer answered()
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.sessions, id)
	})
}

func (u *sessionURLs) route(mux *http.ServeMux) {
	mux.HandleFunc("GET "+sessionsPath+"{id}", u.serve)
	mux.HandleFunc("DELETE "+sessionsPath+"{id}", u.serve)
}

// serve ends a session, or says why it has ended.
func (u *sessionURLs) serve(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("id")
	if parts := sessionID.FindStringSubmatch(id); parts != nil && parts[1] != u.process {
		passOn(w, r, parts[1])
		return
	}
	u.mu.Lock()
	one, found := u.sessions[id]
	u.mu.Unlock()
	switch {
	case !found:
		answerUnknown(w)
	case r.Method == http.MethodDelete:
		one.end(ingest.ErrFinished)
		w.WriteHeader(http.StatusOK)
	case one.ctx.Err() == nil, errors.Is(context.Cause(one.ctx), ingest.ErrFinished):
		w.WriteHeader(http.StatusNoContent)
	default:
		ingest.WriteRefusal(w, context.Cause(one.ctx), "")
	}
}

func answerUnknown(w http.ResponseWriter) {
	http.Error(w, "this machine has no such session", http.StatusNotFound)
}

// socketOf names an abstract socket. Only Linux has those, as only it has hand-overs.
func socketOf(process string) string { return "@tombola/whip/" + process }

// answerSuccessors follows a hand-over. Call stop once all sessions have ended: it returns when no cause is kept any more.
func (u *sessionURLs) answerSuccessors() (stop func()) {
	listener, err := net.Listen("unix", socketOf(u.process))
	if err != nil {
		slog.Warn("the URLs of this process's WHIP sessions no longer answer", "error", err)
		return func() {}
	}
	mux := http.NewServeMux()
	u.route(mux)
	web := &http.Server{Handler: mux, ReadTimeout: requestLimit, WriteTimeout: requestLimit, ErrorLog: crash.ServerLog()}
	go web.Serve(listener) //nolint:errcheck // It returns when it is closed.
	return func() {
		u.causes.Wait()
		_ = web.Shutdown(context.Background()) // The answer to the last DELETE may be on its way.
	}
}

// predecessors takes a process's name for a host.
var predecessors = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
	process, _, _ := net.SplitHostPort(address)
	return new(net.Dialer).DialContext(ctx, "unix", socketOf(process))
}}

// passOn takes only a status and plain text from the other process, since any user of the machine can make such a socket.
func passOn(w http.ResponseWriter, r *http.Request, process string) {
	ctx, cancel := context.WithTimeout(r.Context(), requestLimit)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, r.Method, "http://"+process+r.URL.Path, nil) // The id has been checked.
	response, err := predecessors.RoundTrip(request)
	if ctx.Err() != nil {
		http.Error(w, "the process that has this session does not answer", http.StatusGatewayTimeout)
		return
	} else if err != nil {
		answerUnknown(w)
		return
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusBadRequest {
		w.WriteHeader(response.StatusCode)
		return
	}
	cause, _ := io.ReadAll(io.LimitReader(response.Body, maxCauseBytes))
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(response.StatusCode)
	_, _ = w.Write(cause)
}
