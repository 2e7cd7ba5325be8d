package console

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

func open(t *testing.T, url string, s *status.Summary) *Console {
	root := proof.NewSigner()
	c, err := Open(Config{Network: &identity.Network{Key: root.Key()}, Admin: identity.Issue(root, proof.RoleAdmin, "a"), Listen: "127.0.0.1:0", URL: url})
	require.NoError(t, err)
	t.Cleanup(func() { c.listener.Close() })
	c.record(time.Now(), s, nil)
	return c
}

// call takes headers' names and values in turn.
func call(c *Console, method, url string, headers ...string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, url, nil)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	c.handler().ServeHTTP(w, r)
	return w
}

func login(t *testing.T, c *Console) (cookie, key string) {
	base, token, _ := strings.Cut(c.Link(), "#token=")
	w := call(c, http.MethodPost, base+"api/session", keyHeader, token)
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &key))
	return w.Header().Get("Set-Cookie"), key
}

func TestDataNeedsBothHalvesOfASessionFromItsOwnPage(t *testing.T) {
	c := open(t, "https://console.example.com", &status.Summary{})
	cookie, key := login(t, c)
	require.Contains(t, cookie, "HttpOnly; Secure; SameSite=Strict")
	otherCookie, otherKey := login(t, open(t, "https://console.example.com", &status.Summary{}))

	for _, path := range []string{"/api/overview?span=300", "/api/tables/channels"} {
		code := func(host string, headers ...string) int {
			return call(c, http.MethodGet, "http://"+host+path, headers...).Code
		}
		for _, host := range []string{"console.example.com", "127.0.0.1:1", "[::1]:1", "localhost:9"} {
			require.Equal(t, http.StatusOK, code(host, "Cookie", cookie, keyHeader, key), host)
		}
		for _, host := range []string{"rebound.example.org", "localhost.example.org", "127.0.0.1.example.org:7300"} {
			require.Equal(t, http.StatusMisdirectedRequest, code(host, "Cookie", cookie, keyHeader, key), host)
		}
		for _, site := range []string{"same-site", "cross-site"} {
			require.Equal(t, http.StatusForbidden, code("localhost", "Cookie", cookie, keyHeader, key, "Sec-Fetch-Site", site))
		}
		for _, headers := range [][]string{
			{}, {"Cookie", cookie}, {keyHeader, key}, {"Cookie", otherCookie, keyHeader, key}, {"Cookie", cookie, keyHeader, otherKey},
		} {
			require.Equal(t, http.StatusUnauthorized, code("localhost", headers...), headers)
		}
	}
	for _, token := range []string{"", key, c.auth.token[1:]} {
		w := call(c, http.MethodPost, "http://localhost/api/session", keyHeader, token)
		require.Equal(t, http.StatusUnauthorized, w.Code)
		require.Empty(t, w.Header().Get("Set-Cookie"))
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	_, err := Open(Config{Admin: identity.New()})
	require.ErrorContains(t, err, "admin's key")
	_, err = baseURL("", &net.TCPAddr{IP: net.IPv4zero})
	require.ErrorContains(t, err, "not loopback")
	for _, url := range []string{"console.example.com", "ftp://x", "https://", "https://x/console"} {
		_, err = baseURL(url, &net.TCPAddr{})
		require.ErrorContains(t, err, "--url", url)
	}
}

func TestTablesAreSearchedSortedAndPaged(t *testing.T) {
	s := &status.Summary{Accounts: []status.Account{{Name: "idle"}, {Name: "rich", LastsSeconds: new(uint64(1e9))}, {Name: "poor", LastsSeconds: new(uint64(5))}}}
	for i := range 6010 {
		s.Channels = append(s.Channels, status.Channel{Name: fmt.Sprint("ch-", i), Account: fmt.Sprint("a-", i%100), Next: proof.Position(i)})
	}
	c := open(t, "", s)
	cookie, key := login(t, c)
	get := func(path string) *httptest.ResponseRecorder {
		return call(c, http.MethodGet, "http://localhost/api/"+path, "Cookie", cookie, keyHeader, key)
	}
	for path, want := range map[string]string{
		"channels":                     "page 1 of 241, 6010 matches, 25 rows: ch-0",
		"channels?page=-4":             "page 1 of 241, 6010 matches, 25 rows: ch-0",
		"channels?page=9999":           "page 241 of 241, 6010 matches, 10 rows: ch-6000",
		"channels?sort=-next_position": "page 1 of 241, 6010 matches, 25 rows: ch-6009",
		"channels?q=+CH-599":           "page 1 of 1, 11 matches, 11 rows: ch-599",
		"channels?q=%22a-1%22&page=2":  "page 2 of 3, 61 matches, 25 rows: ch-2501",
		"accounts?sort=lasts_seconds":  "page 1 of 1, 3 matches, 3 rows: poor",
		"accounts?sort=-lasts_seconds": "page 1 of 1, 3 matches, 3 rows: idle",
	} {
		var rows []struct{ Name string }
		p := page{Rows: &rows}
		require.NoError(t, json.Unmarshal(get("tables/"+path).Body.Bytes(), &p), path)
		require.Equal(t, want, fmt.Sprintf("page %d of %d, %d matches, %d rows: %s", p.Page, p.Pages, p.Matches, len(rows), rows[0].Name), path)
	}
	require.JSONEq(t, `{"rows": [], "page": 1, "pages": 1, "matches": 0, "sort": ""}`, get("tables/channels?q=none").Body.String())
	require.Equal(t, "ch-0", s.Channels[0].Name, "sorting must leave the shared summary alone")
	require.Equal(t, get("tables/channels").Body, get("tables/channels?sort=colour").Body)
	require.Equal(t, http.StatusBadRequest, get("overview?span=0").Code)
	require.Equal(t, http.StatusNotFound, get("tables/secrets").Code)
}
