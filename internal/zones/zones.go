// Package zones says where a node runs, and where a second copy of its data is safest.
//
// A zone is a set of machines that can fail together, such as a data centre. A region is a set of zones that are near each other.
package zones

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// SameRegion is the most by which the round trips to two nodes of one region differ.
const SameRegion = 20 * time.Millisecond

// A Location is a node's. Zones are told apart within their region, and a region with no zone is one zone. The zero Location is unknown.
type Location struct {
	Region string `json:"region,omitempty"`
	Zone   string `json:"zone,omitempty"`
}

var validName = regexp.MustCompile(`^[a-z0-9._-]{0,63}$`)

// Parse takes the two settings. Letter case and surrounding space do not count.
func Parse(region, zone string) (Location, error) {
	l := Location{strings.ToLower(strings.TrimSpace(region)), strings.ToLower(strings.TrimSpace(zone))}
	for key, name := range map[string]string{"region": l.Region, "zone": l.Zone} {
		if !validName.MatchString(name) {
			return Location{}, fmt.Errorf("%s %.80q is not a valid name; use up to 63 letters, digits, dots, hyphens or underscores", key, name)
		}
	}
	return l, nil
}

// Known reports whether the node names a zone or a region.
func (l Location) Known() bool { return l != Location{} }

// String returns REGION/ZONE, or the one that is named.
func (l Location) String() string { return strings.Trim(l.Region+"/"+l.Zone, "/") }

// A Placement says how good a place for a second copy is. Lower is better.
type Placement int

// A copy in another region is as safe from a zone's loss as one in another zone, but slower to make.
const (
	OtherZone Placement = iota
	OtherRegion
	// Unknown may be the same zone.
	Unknown
	SameZone
)

// PlacementAt judges a second copy at another location, when the first is at l.
func (l Location) PlacementAt(other Location) Placement {
	switch {
	case !l.Known() || !other.Known():
		return Unknown
	case l == other:
		return SameZone
	case l.Region == other.Region && (l.Zone == "" || other.Zone == ""), l.Zone == other.Zone && (l.Region == "" || other.Region == ""):
		return Unknown // One of them names too little.
	case l.Region != other.Region:
		return OtherRegion
	}
	return OtherZone
}
