// Package origins reads a channel's list of the sites that may play it, and judges a browser's request by that.
package origins

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// MaxBytes bounds a list, which is in every gateway's memory and in a page's header.
const MaxBytes = 1024

// form has only characters that mean nothing else in a Content-Security-Policy.
var form = regexp.MustCompile(`^https?://(\*\.)?[a-z0-9-]+(\.[a-z0-9-]+)*(:[1-9][0-9]{0,4})?$`)

// A List has origins as browsers write them, with spaces between. One whose host begins with "*." stands for all below the rest.
// The empty list allows every site.
type List string

// Parse takes origins as people write them: in any letter case, and perhaps with a final slash or the scheme's own port.
func Parse(given []string) (List, error) {
	var all []string
	for _, text := range given {
		origin := withoutDefaultPort(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/"))
		if !form.MatchString(origin) {
			return "", fmt.Errorf("%.80q is not an origin; give a scheme and a host with no path, such as https://example.com or https://*.example.com, and other scripts in Punycode", text)
		}
		if !slices.Contains(all, origin) {
			all = append(all, origin)
		}
	}
	list := List(strings.Join(all, " "))
	if len(list) > MaxBytes {
		return "", fmt.Errorf("the allowed origins take %d bytes, and the most is %d; use https://*.example.com for all of a domain", len(list), MaxBytes)
	}
	return list, nil
}

func withoutDefaultPort(origin string) string {
	if strings.HasPrefix(origin, "https:") {
		return strings.TrimSuffix(origin, ":443")
	}
	return strings.TrimSuffix(origin, ":80")
}

// All never returns nil.
func (l List) All() []string { return append([]string{}, strings.Fields(string(l))...) }

// Has reports whether the list names an origin.
func (l List) Has(origin string) bool {
	for allowed := range strings.FieldsSeq(string(l)) {
		scheme, domain, wild := strings.Cut(allowed, "*")
		if allowed == origin || wild && strings.HasPrefix(origin, scheme) && strings.HasSuffix(origin, domain) {
			return true
		}
	}
	return false
}

// Of returns the origin of a URL, or "null" if it has none.
func Of(address string) string {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return "null"
	}
	return withoutDefaultPort(strings.ToLower(u.Scheme + "://" + u.Host))
}

// Headers names those that Foreign reads, as Vary does.
const Headers = "Origin, Referer, Sec-Fetch-Site"

// Foreign returns the origin of the other site whose page makes a request, or "null" if that hides it.
// It returns "" for the server's own pages, and for a client that is no browser, which could claim any origin.
func Foreign(header http.Header) string {
	switch relation := header.Get("Sec-Fetch-Site"); {
	case relation == "same-origin":
		return ""
	case header.Get("Origin") != "":
		return Of(header.Get("Origin"))
	case header.Get("Referer") != "": // A <video> sends no Origin.
		return Of(header.Get("Referer"))
	case relation == "cross-site", relation == "same-site":
		return "null"
	}
	return ""
}
