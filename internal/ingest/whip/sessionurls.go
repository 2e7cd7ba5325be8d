package whip

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tombola-live/tombola/internal/ingest"
)

// This file answers at sessions' URLs. A request may come to another process than the session's, after a hand-over or behind a balancer.
// So a session's id begins with the name of its process's run, and any process passes a request on.

const (
	// causeKeptFor is how long a sender can still ask why its session ended.
	causeKeptFor = 10 * time.Second
	// maxPassedOn bounds the connections to gateways that such requests hold.
	maxPassedOn = 64
)

var sessionID = regexp.MustCompile(`^([A-Z2-7]{26})-([A-Z2-7]{26})$`)

// A sessionHandle is as much of a session as its URL reaches.
type sessionHandle struct {
	ctx context.Context
	end func(cause error)
}

// A PassOn returns the answer of the process that a request names.
type PassOn func(context.Context, ingest.SessionRequest) (ingest.SessionAnswer, error)

// SessionURLs are one process's. They are safe for concurrent use.
type SessionURLs struct {
	run     string
	passOn  PassOn
	passing *semaphore.Weighted
	// causes counts the ended sessions whose senders may yet ask why.
	causes sync.WaitGroup

	mu sync.Mutex
	// sessions is by their secrets.
	sessions map[string]sessionHandle
}

// NewSessionURLs takes the name of the process's run, from rand.Text.
func NewSessionURLs(run string, passOn PassOn) *SessionURLs {
	return &SessionURLs{run: run, passOn: passOn, passing: semaphore.NewWeighted(maxPassedOn), sessions: map[string]sessionHandle{}}
}

// add returns a secret that is as good as the stream key.
func (u *SessionURLs) add(one sessionHandle) (secret string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	secret = rand.Text()
	u.sessions[secret] = one
	return secret
}

func (u *SessionURLs) pathOf(secret string) string { return sessionsPath + u.run + "-" + secret }

// keepCause follows a session's end.
func (u *SessionURLs) keepCause(secret string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	ended, answered := u.sessions[secret].ctx, func() {}
	u.sessions[secret] = sessionHandle{ended, func(error) {}}
	if !errors.Is(context.Cause(ended), ingest.ErrFinished) {
		u.causes.Add(1)
		answered = u.causes.Done
	}
	time.AfterFunc(causeKeptFor, func() {
		defer answered()
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.sessions, secret)
	})
}

func (u *SessionURLs) route(mux *http.ServeMux) {
	mux.HandleFunc("GET "+sessionsPath+"{id}", u.serve)
	mux.HandleFunc("DELETE "+sessionsPath+"{id}", u.serve)
}

func (u *SessionURLs) serve(w http.ResponseWriter, r *http.Request) {
	answer := unknownSession
	if id := sessionID.FindStringSubmatch(r.PathValue("id")); id != nil {
		answer = u.ask(r.Context(), ingest.SessionRequest{Run: id[1], Secret: id[2], Ends: r.Method == http.MethodDelete})
	}
	answer.Send(w)
}

var (
	unknownSession = ingest.SessionAnswer{Status: http.StatusNotFound, Cause: "there is no such session"}
	silentProcess  = ingest.SessionAnswer{Status: http.StatusServiceUnavailable, Cause: "the process that had this session has ended, or cannot be reached"}
)

func (u *SessionURLs) ask(ctx context.Context, request ingest.SessionRequest) ingest.SessionAnswer {
	if request.Run == u.run {
		return u.Answer(request)
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	if u.passing.Acquire(ctx, 1) != nil {
		return silentProcess
	}
	defer u.passing.Release(1)
	answer, err := u.passOn(ctx, request)
	if err != nil || http.StatusText(answer.Status) == "" {
		return silentProcess
	}
	return answer
}

// Answer ends one of this process's sessions, or says why it has ended.
func (u *SessionURLs) Answer(request ingest.SessionRequest) ingest.SessionAnswer {
	u.mu.Lock()
	one, found := u.sessions[request.Secret]
	u.mu.Unlock()
	switch {
	case !found:
		return unknownSession
	case request.Ends:
		one.end(ingest.ErrFinished)
		return ingest.SessionAnswer{Status: http.StatusOK}
	case one.ctx.Err() == nil, errors.Is(context.Cause(one.ctx), ingest.ErrFinished):
		return ingest.SessionAnswer{Status: http.StatusNoContent}
	}
	return ingest.SessionEndedBy(context.Cause(one.ctx))
}
