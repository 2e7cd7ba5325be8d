package record

import "slices"

// Audience stands in a Cut for all broadcasters, viewers and the observer.
const Audience = "audience"

// A Cut silently dropped the packets between two sides. Links within either side were not touched.
type Cut struct {
	Nodes []string `json:"nodes"`
	// Others is the other side. If it is empty, that is everyone else.
	Others []string `json:"others,omitempty"`
	// OneWay says that only what Nodes sent to Others was lost.
	OneWay bool `json:"one_way,omitempty"`
	// Began is just before the cut was made, and Ended just after it was healed.
	Began Time `json:"began_ns"`
	Ended Time `json:"ended_ns"`
}

// Drops reports whether what one node sent to another was lost.
func (c Cut) Drops(from, to string) bool {
	return c.faces(from, to) || !c.OneWay && c.faces(to, from)
}

// Parts reports whether the cut lay between two nodes. Even a one-way cut soon stalls TCP both ways.
func (c Cut) Parts(a, b string) bool { return c.faces(a, b) || c.faces(b, a) }

func (c Cut) faces(node, other string) bool {
	if len(c.Others) == 0 {
		return slices.Contains(c.Nodes, node) && !slices.Contains(c.Nodes, other)
	}
	return node != other && slices.Contains(c.Nodes, node) && slices.Contains(c.Others, other)
}
