// Package restream has what the ledger, the gateways and the API all know of a restream: its target's URL, and its states.
package restream

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"
)

const (
	// MaxPerChannel bounds a channel's restreams.
	MaxPerChannel = 10
	maxURLBytes   = 1024

	maxLatency                   = 8 * time.Second
	minPassphrase, maxPassphrase = 10, 79
	maxStreamID                  = 512
)

var defaultPorts = map[string]string{"rtmp": "1935", "rtmps": "443", "srt": ""}

// A Target is a URL, taken apart. All but its first three fields are secret, and no error repeats them.
type Target struct {
	Scheme, Host, Port string
	// App and StreamKey are for RTMP. The key is the last part of the path, with the query.
	App, StreamKey string
	// These are for SRT. A latency of 0 is the default.
	StreamID, Passphrase string
	Latency              time.Duration
}

// Server returns the part of the URL that may be shown.
func (t Target) Server() string { return t.Scheme + "://" + net.JoinHostPort(t.Host, t.Port) }

// Parse reads an rtmp, rtmps or srt URL. A # is a character like any other, since SRT's stream ids begin with one.
func Parse(text string) (t Target, _ error) {
	if len(text) > maxURLBytes {
		return t, fmt.Errorf("the URL has %d bytes; the most is %d", len(text), maxURLBytes)
	}
	text = strings.TrimSpace(text)
	if strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r >= unicode.MaxASCII }) {
		return t, errors.New("the URL has a space, or a character that is not printable ASCII")
	}
	scheme, rest, _ := strings.Cut(text, "://")
	t.Scheme = strings.ToLower(scheme)
	if _, known := defaultPorts[t.Scheme]; !known {
		return Target{}, errors.New("the URL must begin with rtmp://, rtmps:// or srt://")
	}
	rest, query, _ := strings.Cut(rest, "?")
	authority, path, _ := strings.Cut(rest, "/")
	if err := t.readAuthority(authority); err != nil {
		return Target{}, err
	}
	if t.Scheme == "srt" {
		return t, t.readSRT(path, query)
	}
	return t, t.readRTMP(path, query)
}

func (t *Target) readAuthority(authority string) error {
	if strings.Contains(authority, "@") {
		return errors.New("a user and password before the host are not supported; put them in the query, if the service takes that")
	}
	u, err := url.Parse("//" + authority)
	if err != nil || u.Hostname() == "" || strings.ContainsAny(authority, "#%") {
		return errors.New("the URL has no valid host and port")
	}
	t.Host, t.Port = strings.ToLower(u.Hostname()), cmp.Or(u.Port(), defaultPorts[t.Scheme])
	if port, err := strconv.ParseUint(t.Port, 10, 16); err != nil || port == 0 {
		return errors.New("the URL needs a port from 1 to 65535")
	}
	return nil
}

// readRTMP splits at the path's last slash. If it has none, the query is the server's, and the key follows that.
func (t *Target) readRTMP(path, query string) error {
	if strings.Trim(path, "/") == "" {
		return errors.New("the URL has no path; write the service's server URL, a slash, and its stream key")
	}
	withQuery := func(text, query string) string { return strings.TrimSuffix(text+"?"+query, "?") }
	if path = strings.TrimLeft(path, "/"); query == "" { // Otherwise the key may be all query.
		path = strings.TrimRight(path, "/")
	}
	if !strings.Contains(path, "/") {
		var serverQuery string
		serverQuery, query, _ = strings.Cut(query, "?")
		path = withQuery(path, serverQuery)
	}
	if last := strings.LastIndexByte(path, '/'); last >= 0 {
		t.App, t.StreamKey = strings.TrimRight(path[:last], "/"), withQuery(path[last+1:], query)
	} else {
		t.App = withQuery(path, query)
	}
	return nil
}

func (t *Target) readSRT(path, query string) error {
	if path != "" {
		return errors.New("an SRT URL has no path; write srt://HOST:PORT?streamid=ID")
	}
	for option := range strings.FieldsFuncSeq(query, func(r rune) bool { return r == '&' }) {
		name, escaped, _ := strings.Cut(option, "=")
		value, err := url.PathUnescape(escaped)
		if err != nil {
			return errors.New("the URL has a % that two hexadecimal digits do not follow; write it as %25")
		}
		if err := t.setSRTOption(name, value); err != nil {
			return err
		}
	}
	return nil
}

func (t *Target) setSRTOption(name, value string) error {
	switch name {
	case "streamid":
		if t.StreamID = value; len(value) > maxStreamID {
			return fmt.Errorf("the streamid has over %d bytes", maxStreamID)
		}
	case "passphrase":
		if t.Passphrase = value; len(value) < minPassphrase || len(value) > maxPassphrase {
			return fmt.Errorf("the passphrase must have from %d to %d bytes", minPassphrase, maxPassphrase)
		}
	case "latency":
		ms, err := strconv.ParseUint(value, 10, 32)
		if t.Latency = time.Duration(ms) * time.Millisecond; err != nil || t.Latency > maxLatency {
			return fmt.Errorf("the latency is in milliseconds, up to %d; ffmpeg's URLs have microseconds", maxLatency.Milliseconds())
		}
	case "mode":
		if value != "caller" {
			return errors.New("the mode can only be caller")
		}
	case "pkt_size", "transtype", "pbkeylen": // Services put these in their URLs, and the defaults suit them.
	default:
		return errors.New("the URL has an option other than streamid, passphrase, latency and mode")
	}
	return nil
}
