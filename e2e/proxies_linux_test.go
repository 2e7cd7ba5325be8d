package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/testutil/certificates"
)

// callFrom sends a request from one of this machine's addresses, and returns the status.
func callFrom(t *testing.T, from, method, url string, body []byte, header http.Header) int {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	request := must(http.NewRequestWithContext(bounded(t), method, url, bytes.NewReader(body)))
	request.Header = header
	response, err := client.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestTheAuthWebhookHasTheClientsAddressBehindListedProxiesOnly(t *testing.T) {
	t.Parallel()
	const tcpProxy, httpProxy, client, forged = "127.0.0.5", "127.0.0.6", "127.0.0.7", "192.0.2.1"
	h, spec := startHooks(t)
	pem := filepath.Join(t.TempDir(), "both.pem")
	certificates.Write(t, pem, "127.0.0.1")
	https := must(cluster.FreeAddress())
	spec.Ledgers, spec.Workers, spec.Customize = 1, 2, func(node *cluster.Node) {
		switch node.Name {
		case "gateway-1":
			node.Settings["https"], node.Settings["tls_cert"], node.Settings["tls_key"] = https, pem, pem
			node.Settings["forwarded_for_from"] = []string{httpProxy}
			fallthrough
		case "ingest-1":
			node.Settings["proxy_protocol_from"] = []string{tcpProxy + "/32"}
		}
	}
	n := startWithIngest(t, spec)
	plain := hostOfURL(t, n.Gateways[0].URL())
	config, ports := "global\n maxconn 100\ndefaults\n timeout connect 5s\n timeout client 1m\n timeout server 1m\n", map[string]string{}
	for name, server := range map[string]string{
		"rtmp":      hostOfURL(t, n.Ingests[0].RTMPURL("")) + " send-proxy-v2 source " + tcpProxy,
		"http":      plain + " send-proxy source " + tcpProxy,
		"https":     https + " send-proxy-v2 source " + tcpProxy,
		"forwarded": plain + " source " + httpProxy + "\n mode http\n option forwardfor",
		"unlisted":  plain + " source 127.0.0.8\n mode http\n option forwardfor",
	} {
		ports[name] = must(cluster.FreeAddress())
		config += fmt.Sprintf("listen %s\n bind %s\n server only %s\n", name, ports[name], server)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	background(t, exec.Command("/usr/sbin/haproxy", "-db", "-f", path))
	for _, port := range ports {
		eventually(t, "HAProxy", func() bool {
			conn, err := net.Dial("tcp", port)
			return err == nil && conn.Close() == nil
		})
	}

	for name, way := range map[string]struct{ base, want string }{
		"direct": {"http://" + plain, client}, "http": {"http://" + ports["http"], client}, "https": {"https://" + ports["https"], client},
		"forwarded": {"http://" + ports["forwarded"], client}, "unlisted": {"http://" + ports["unlisted"], "127.0.0.8"},
	} {
		url := way.base + "/live/" + n.createChannel(name).StreamKey + "/0.ts"
		require.Equal(t, http.StatusOK, callFrom(t, client, http.MethodPut, url, clip.Segment(0), http.Header{"X-Forwarded-For": {forged}}), name)
		require.Equal(t, name, h.asked.Load().Channel)
		require.Regexp(t, "^"+way.want+`:\d+$`, h.asked.Load().Remote, name)
	}
	c := n.createChannel("rtmp", "--ladder", "240p:240:400")
	sendTo(t, "rtmp://"+ports["rtmp"]+"/live/"+c.StreamKey)
	awaitSegments(t, c, 1)
	require.Regexp(t, `^127\.0\.0\.1:\d+$`, h.asked.Load().Remote)
}

func TestTheAPIsUnitServesOnlyItsIngress(t *testing.T) {
	t.Parallel()
	const ingress, stranger = "127.0.0.5", "127.0.0.6"
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: -1, Workers: -1, Referees: -1})
	var token struct{ Token string }
	n.tombola("token", "create", "backend", "--scopes", "read", "--json").into(&token)
	unit := string(must(os.ReadFile("../deploy/tombola-api.service")))
	setting := func(name string) string {
		return regexp.MustCompile(`(?m)^` + name + `=(.*)`).FindStringSubmatch(unit)[1]
	}
	address, cmd := must(cluster.FreeAddress()), exec.Command(binary, strings.Fields(setting("ExecStart"))[1:]...)
	cmd.Env = []string{strings.Replace(setting("Environment"), "/var/lib/tombola/api", string(n.Folder), 1), "TOMBOLA_API_LISTEN=" + address, "TOMBOLA_API_BEHIND=10.0.0.0/8," + ingress}
	background(t, cmd)
	eventually(t, "the API", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	header := http.Header{"Authorization": {"Bearer " + token.Token}, "X-Forwarded-For": {ingress}}
	require.Equal(t, http.StatusOK, callFrom(t, ingress, http.MethodGet, "http://"+address+"/v1/channels", nil, header))
	require.Equal(t, http.StatusForbidden, callFrom(t, stranger, http.MethodGet, "http://"+address+"/v1/channels", nil, header))
	require.Equal(t, http.StatusOK, callFrom(t, stranger, http.MethodGet, "http://"+address+"/healthz", nil, http.Header{}))
}
