package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/certificates"
)

func TestEncryptedWaysInArePrintedFirst(t *testing.T) {
	t.Parallel()
	for name, url := range map[string]string{"no url": "", "a plain url": "http://gateway.test:8080"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1, Customize: func(node *cluster.Node) {
				if node.Role != cluster.Gateway {
					return
				}
				pem := certificates.Write(t, filepath.Join(t.TempDir(), "tls.pem"), "gateway.test")
				node.Settings["tls_cert"], node.Settings["tls_key"], node.Settings["url"] = pem, pem, url
				for _, port := range []string{"https", "rtmps"} {
					address, err := cluster.FreeAddress()
					require.NoError(t, err)
					node.Settings[port] = address
				}
			}})
			encrypted, plain, found := strings.Cut(n.tombola("channel", "create", "news").ok(), "reveal the stream key")
			require.True(t, found)
			require.Regexp(t, `(?s)rtmps://gateway\.test.*srt://[^\n]*passphrase=.*https://gateway\.test:\d+/live/news\.`, encrypted)
			require.NotRegexp(t, `(rtmp|srt|http)://\S*news\.\w{20}`, encrypted)
			require.Regexp(t, `(?s)rtmp://.*srt://`, plain)
		})
	}
}
