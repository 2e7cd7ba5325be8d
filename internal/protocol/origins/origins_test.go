package origins

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginsAreTakenAsPeopleWriteThem(t *testing.T) {
	list, err := Parse([]string{" HTTPS://Example.com/\r", "https://example.com:443", "http://localhost:8000", "https://*.example.org"})
	require.NoError(t, err)
	require.Equal(t, []string{"https://example.com", "http://localhost:8000", "https://*.example.org"}, list.All())

	for _, bad := range []string{
		"", "*", "null", "example.com", "https://*", "https://example.com/watch", "https://a.*.com", "https://user@example.com", "ftp://example.com",
		"https://example.com; script-src *", "https://a.com https://b.com", "https://bücher.de", "https://example.com:0",
	} {
		_, err := Parse([]string{bad})
		require.ErrorContains(t, err, "is not an origin", bad)
	}
	_, err = Parse([]string{"https://" + strings.Repeat("a", MaxBytes)})
	require.ErrorContains(t, err, "the most is 1024")
}

func TestAListHasOnlyItsOwnOrigins(t *testing.T) {
	list := List("https://example.com https://*.example.org")
	for _, origin := range []string{"https://example.com", "https://www.example.org", "https://a.b.example.org"} {
		require.True(t, list.Has(origin), origin)
	}
	for _, origin := range []string{
		"null", "http://example.com", "https://example.com:8443", "https://example.com.evil.test", "https://www.example.com",
		"https://example.org", "https://evilexample.org", "http://www.example.org", "https://www.example.org:8443",
	} {
		require.False(t, list.Has(origin), origin)
	}
}

func TestARequestNamesTheSiteThatMadeIt(t *testing.T) {
	for want, headers := range map[string][]http.Header{
		"":                    {{}, {"Sec-Fetch-Site": {"none"}}, {"Sec-Fetch-Site": {"same-origin"}, "Referer": {"https://cdn.example/watch/news"}}},
		"https://example.com": {{"Origin": {"https://example.com"}, "Referer": {"https://other.test/"}}, {"Referer": {"https://example.com:443/a?b"}}},
		"null":                {{"Origin": {"null"}}, {"Sec-Fetch-Site": {"cross-site"}}, {"Sec-Fetch-Site": {"same-site"}}, {"Referer": {"about:blank"}}},
	} {
		for _, header := range headers {
			require.Equal(t, want, Foreign(header), header)
		}
	}
}
