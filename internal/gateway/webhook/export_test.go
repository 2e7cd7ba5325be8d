package webhook

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"

	dto "github.com/prometheus/client_model/go"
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
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return response.Result(), nil
}

func init() {
	client.Transport = new(services)
	slog.SetDefault(slog.New(slog.DiscardHandler))
}

// Failing returns the gauge.
func Failing() float64 {
	var m dto.Metric
	_ = failing.Write(&m)
	return m.GetGauge().GetValue()
}

// Serve returns a URL at which the handler answers.
func Serve(handler http.HandlerFunc) string {
	host := rand.Text()
	client.Transport.(*services).Store(host, handler)
	return "http://" + host
}
