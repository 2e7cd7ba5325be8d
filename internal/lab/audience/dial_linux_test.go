package audience

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

func TestAGatewaySeesEachConnectionAsAnotherClient(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	const shards, each = 2, 300
	clients := map[string]bool{}
	for shard := range shards {
		d := &dialer{shard: shard}
		for range each {
			opened, err := d.dial(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			accepted, err := listener.Accept()
			require.NoError(t, err)
			clients[connlimit.Origin(accepted.RemoteAddr())] = true
			opened.Close()
			accepted.Close()
		}
	}
	require.Len(t, clients, shards*each)
}

func TestSendersComeFromAddressesThatAGatewayHasSeenBefore(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	d, clients := &dialer{forSenders: true}, map[string]bool{}
	for range 3 * senderAddresses {
		opened, err := d.dial(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		clients[connlimit.Origin(opened.LocalAddr())] = true
		opened.Close()
	}
	require.Len(t, clients, senderAddresses)
}
