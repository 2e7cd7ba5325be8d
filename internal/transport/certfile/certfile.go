// Package certfile reads the certificate of a public port, and notices when it is renewed.
package certfile

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// CheckEvery is how soon a renewed certificate is in use.
const CheckEvery = 10 * time.Second

// Load returns a config that has only GetCertificate, which gives the last certificate that could be read.
// section is that of the settings tls_cert and tls_key, for errors.
func Load(section, certFile, keyFile string) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err != nil {
			return fmt.Errorf("%[1]s.tls_cert and %[1]s.tls_key must be a certificate and its key, in PEM: %w", section, err)
		}
		current.Store(&certificate)
		return nil
	}
	reload := rate.Sometimes{Interval: CheckEvery}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			reload.Do(func() {
				if err := load(); err != nil {
					slog.Warn("kept the last certificate", "error", err)
				}
			})
			return current.Load(), nil
		},
	}, load()
}
