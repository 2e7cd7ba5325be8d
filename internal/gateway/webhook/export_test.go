package webhook

import (
	"crypto/rand"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
)

// services answers requests without a socket, so that tests can run on a simulated clock.
type services struct{ sync.Map }

func (s *services) RoundTrip(r *http.Request) (*http.Response, error) {
	handler, ok := s.Load(r.Host)
	if !ok {
		return nil, errors.New("connection refused")
	}
	response := httptest.NewRecorder()
	handler.(http.HandlerFunc)(response, r)
	return response.Result(), r.Context().Err()
}

func init() { client.Transport = new(services) }

// Serve returns a URL at which the handler answers.
func Serve(handler http.HandlerFunc) string {
	host := rand.Text()
	client.Transport.(*services).Store(host, handler)
	return "http://" + host
}
