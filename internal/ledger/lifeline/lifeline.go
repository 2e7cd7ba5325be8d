// Package lifeline lets a gateway tell a ledger node that has exited from one that it cannot reach.
//
// A lifeline is a connection on which nothing is sent. The node's kernel closes it in good order when the process ends,
// and then refuses new ones. A firewall can refuse or reset a connection, but does not close it so. A proxy does,
// so a lifeline counts only if the node took it at the very address that was dialled.
// See journal/bugs/viewers/last-gateway-refuses-in-an-outage.md.
package lifeline

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/transport"
)

const (
	// Path is on a ledger node's port.
	Path = "/lifeline"
	// addressHeader says at which address the node took the connection.
	addressHeader = "Tombola-Address"
	openTimeout   = 5 * time.Second
)

var errNoProof = errors.New("the node is behind a proxy, or of an earlier release")

// Serve holds a lifeline until either end goes.
func Serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(addressHeader, fmt.Sprint(r.Context().Value(http.LocalAddrContextKey)))
	if http.NewResponseController(w).Flush() == nil {
		<-r.Context().Done()
	}
}

// hold opens a lifeline, and calls connected once the port has taken it. It returns nil when the node's own machine has closed it.
func hold(ctx context.Context, address string, config *tls.Config, connected func()) error {
	raw, err := transport.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	connected()
	conn := tls.Client(raw, config)
	_ = raw.SetDeadline(time.Now().Add(openTimeout)) // It fails only for a connection that is closed already.
	if _, err := io.WriteString(conn, "GET "+Path+" HTTP/1.1\r\nHost: ledger\r\n\r\n"); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // That would wait for its end.
	if err != nil {
		return err
	}
	if response.Header.Get(addressHeader) != raw.RemoteAddr().String() {
		return errNoProof
	}
	_ = raw.SetDeadline(time.Time{})
	_, err = io.Copy(io.Discard, raw)
	return err
}
