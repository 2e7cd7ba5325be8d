package rtmp

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"

	"github.com/bluenviron/gortmplib/pkg/handshake"
)

// shakeHands names the mistakes of a load balancer or a URL that show in a connection's first bytes.
func shakeHands(rw io.ReadWriter) error {
	var first [5]byte
	_, err := io.ReadFull(rw, first[:])
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		first = notTLS.RecordHeader
	}
	switch start := string(first[:]); {
	case start == "PROXY" || start == "\r\n\r\n\x00":
		return fmt.Errorf("%w: the connection begins with the PROXY protocol, which this server does not take; turn it off in the load balancer", ErrMalformed)
	case start[:2] == "\x16\x03":
		return fmt.Errorf("%w: the connection begins with TLS, and this port takes plain RTMP; use the RTMPS port", ErrMalformed)
	case err != nil:
		return err
	}
	if encrypted, _, err := handshake.DoServer(struct {
		io.Reader
		io.Writer
	}{io.MultiReader(bytes.NewReader(first[:]), rw), rw}, false); err != nil || encrypted != nil {
		return errors.Join(errors.New("no plain RTMP handshake"), err)
	}
	return nil
}
