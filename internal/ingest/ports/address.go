package ports

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
)

var hostName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,253}$`)

// An Address is where encoders reach a node. A port is 0 if its protocol is turned off.
type Address struct {
	Host             string
	RTMP, RTMPS, SRT uint32
}

// Advertise returns the address for channels' URLs. given has the settings as they are: a port of 0 means the one that is listened on,
// and the host may end in the port of the first protocol that is turned on. hostSetting names that setting, for errors.
func (c Config) Advertise(hostSetting string, given Address) (Address, error) {
	host, hostsPort, err := splitHost(given.Host)
	if err != nil {
		return given, fmt.Errorf("%s.%s is %.80q; give a host alone, such as ingest.example.com, or a host and a port", c.Section, hostSetting, given.Host)
	}
	given.Host = host
	for _, p := range []struct {
		name, listening string
		public          *uint32
	}{{"rtmp", c.RTMP, &given.RTMP}, {"rtmps", c.RTMPS, &given.RTMPS}, {"srt", c.SRT, &given.SRT}} {
		setting := c.Section + ".public_" + p.name + "_port"
		switch {
		case *p.public > maxPort:
			return given, fmt.Errorf("%s is %d; a port is at most %d", setting, *p.public, maxPort)
		case p.listening == "" && *p.public != 0:
			return given, fmt.Errorf("%s is set, but %s.%s is turned off", setting, c.Section, p.name)
		case p.listening == "":
			continue
		case hostsPort != 0 && *p.public != 0 && hostsPort != *p.public:
			return given, fmt.Errorf("%s.%s has port %d, and %s is %d; give only one", c.Section, hostSetting, hostsPort, setting, *p.public)
		}
		_, own, _ := net.SplitHostPort(p.listening) // Listening says what is wrong with it.
		*p.public, hostsPort = cmp.Or(*p.public, hostsPort, portNumber(own)), 0
	}
	if hostsPort != 0 {
		return given, fmt.Errorf("%s.%s has a port, but RTMP, RTMPS and SRT are all turned off; give the host alone", c.Section, hostSetting)
	}
	return given, nil
}

const maxPort = 1<<16 - 1

// splitHost takes nothing, or a name or an address, with or without a port.
func splitHost(text string) (host string, port uint32, err error) {
	host, digits, err := net.SplitHostPort(text)
	if err != nil {
		host = strings.TrimSuffix(strings.TrimPrefix(text, "["), "]")
	} else if port = portNumber(digits); port == 0 {
		return "", 0, strconv.ErrSyntax
	}
	if text != "" && net.ParseIP(host) == nil && !hostName.MatchString(host) {
		return "", 0, strconv.ErrSyntax
	}
	return host, port, nil
}

// portNumber returns 0 for anything but a port's digits.
func portNumber(digits string) uint32 {
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return 0
	}
	return uint32(port)
}
