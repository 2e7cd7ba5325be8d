package ports

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
)

var hostName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,253}$`)

// CheckHost refuses the value of a setting that is neither a host's name nor its address.
func CheckHost(setting, host string) error {
	if net.ParseIP(host) == nil && !hostName.MatchString(host) {
		return fmt.Errorf("%s is %.80q; give a host alone, with no scheme or port, such as ingest.example.com", setting, host)
	}
	return nil
}

// Number returns an address's port, or 0 for one that is turned off.
func Number(address string) uint32 {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(text, 10, 16)
	return uint32(port)
}
