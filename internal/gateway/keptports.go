package gateway

import (
	"net"
	"os"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// KeptPorts keeps the viewers' ports open while a gateway starts afresh, since stock players quit at a refused connection.
// It has a copy of each socket, by address.
type KeptPorts map[string]*os.File

func (k KeptPorts) listen(address string) (net.Listener, error) {
	if socket := k[address]; socket != nil {
		return net.FileListener(socket)
	}
	listener, err := connlimit.Listen(address)
	if err == nil && k != nil {
		k[address], err = listener.(*net.TCPListener).File()
	}
	return listener, err
}

// Close is for when the gateway will not run again.
func (k KeptPorts) Close() {
	for _, socket := range k {
		_ = socket.Close() // Nothing was written to it.
	}
}
