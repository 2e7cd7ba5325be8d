package console

import (
	"crypto/rand"
	"crypto/subtle"
	"net"
	"net/http"
	"net/url"
	"strings"
)

const (
	// keyHeader carries the token once, and then the page's half of the session.
	keyHeader = "Tombola-Console"
	policy    = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

// An authenticator decides who may look. Its secrets last as long as the process.
//
// A session has two halves. Scripts cannot read the cookie, but browsers send it to every port of
// the host. So the page keeps the other half in its own origin's storage, and sends it in a header.
type authenticator struct {
	base           *url.URL
	token, pageKey string
	cookie         http.Cookie
	moderators     moderators
}

func newAuthenticator(base *url.URL, moderator func(token string) (string, error)) *authenticator {
	a := &authenticator{base: base, token: rand.Text(), pageKey: rand.Text(), cookie: http.Cookie{
		// The port keeps two consoles on one host apart.
		Name: "tombola-console" + base.Port(), Value: rand.Text(), Path: "/api/",
		HttpOnly: true, SameSite: http.SameSiteStrictMode, Secure: base.Scheme == "https",
	}}
	a.moderators.check, a.moderators.sessions = moderator, map[string]moderatorSession{}
	return a
}

// guard refuses host names that are not the console's, which is how DNS rebinding shows.
func (a *authenticator) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-store")
		host, site := (&url.URL{Host: r.Host}).Hostname(), r.Header.Get("Sec-Fetch-Site")
		switch {
		case net.ParseIP(host) == nil && host != "localhost" && !strings.EqualFold(host, a.base.Hostname()):
			http.Error(w, "the console does not answer to this host name; start it with --url", http.StatusMisdirectedRequest)
		case strings.HasPrefix(r.URL.Path, "/api/") && site != "" && site != "same-origin":
			http.Error(w, "only the console's own page may call it", http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// signIn exchanges the token for a session.
func (a *authenticator) signIn(w http.ResponseWriter, r *http.Request) {
	if !same(r.Header.Get(keyHeader), a.token) {
		turnAway(w)
		return
	}
	http.SetCookie(w, &a.cookie)
	reply(w, a.pageKey)
}

func (a *authenticator) requireSession(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !a.hasCookie(r) || !same(r.Header.Get(keyHeader), a.pageKey) && a.moderatorOf(r) == "" {
			turnAway(w)
			return
		}
		next(w, r)
	}
}

func (a *authenticator) hasCookie(r *http.Request) bool {
	cookie, err := r.Cookie(a.cookie.Name)
	return err == nil && same(cookie.Value, a.cookie.Value)
}

func turnAway(w http.ResponseWriter) {
	http.Error(w, "open the link that `tombola console` printed; each start makes a new one", http.StatusUnauthorized)
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
