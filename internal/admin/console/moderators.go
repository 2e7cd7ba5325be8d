package console

import (
	"crypto/rand"
	"net/http"
	"sync"
)

// moderators has the sessions of those who have signed in with tokens of their own.
type moderators struct {
	// check is nil in a console that is read-only.
	check func(token string) (name string, _ error)

	mu sync.Mutex
	// sessions has one for each moderator's name, so that it stays small.
	sessions map[string]moderatorSession
}

type moderatorSession struct{ pageKey, token string }

// signIn returns the page's half of a session.
func (m *moderators) signIn(token string) (pageKey string, _ error) {
	name, err := m.check(token)
	if err != nil {
		return "", err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sessions[name].token != token {
		m.sessions[name] = moderatorSession{rand.Text(), token}
	}
	return m.sessions[name].pageKey, nil
}

// of names the moderator who has a page's key, or returns "". It checks their token each time, so a revocation holds at once.
func (m *moderators) of(pageKey string) string {
	var token string
	m.mu.Lock()
	for _, session := range m.sessions {
		if same(session.pageKey, pageKey) {
			token = session.token
		}
	}
	m.mu.Unlock()
	if token == "" {
		return ""
	}
	name, _ := m.check(token) // A refusal names nobody.
	return name
}

func (m *moderators) signOut(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.sessions, name)
}

// moderatorOf names the moderator who makes a request, or returns "".
func (a *authenticator) moderatorOf(r *http.Request) string {
	if !a.hasCookie(r) {
		return ""
	}
	return a.moderators.of(r.Header.Get(keyHeader))
}

// describeModerator needs no session, since the page asks whether to offer one.
func (a *authenticator) describeModerator(w http.ResponseWriter, r *http.Request) {
	reply(w, map[string]any{"offered": a.moderators.check != nil, "name": a.moderatorOf(r)})
}

func (a *authenticator) signInModerator(w http.ResponseWriter, r *http.Request) {
	if a.moderators.check == nil {
		refuseReadOnly(w)
		return
	}
	pageKey, err := a.moderators.signIn(r.Header.Get(keyHeader))
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	http.SetCookie(w, &a.cookie)
	reply(w, pageKey)
}

func (a *authenticator) signOutModerator(w http.ResponseWriter, _ *http.Request, name string) {
	a.moderators.signOut(name)
	reply(w, nil)
}

func (a *authenticator) requireModerator(next func(w http.ResponseWriter, r *http.Request, moderator string)) http.HandlerFunc {
	return a.requireSession(func(w http.ResponseWriter, r *http.Request) {
		switch name := a.moderatorOf(r); {
		case a.moderators.check == nil:
			refuseReadOnly(w)
		case name == "":
			http.Error(w, "sign in as a moderator first", http.StatusForbidden)
		default:
			next(w, r, name)
		}
	})
}

func refuseReadOnly(w http.ResponseWriter) {
	http.Error(w, "this console is read-only; start one with --moderation", http.StatusForbidden)
}
