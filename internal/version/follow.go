package version

import "fmt"

// WhyCannotFollow says why a node keeps the version next from being made active. It is empty if the node does not.
// One that mayLag can stay a release behind.
func WhyCannotFollow(next, knows uint32, connected, mayLag bool) string {
	switch {
	case mayLag && knows+1 >= next:
		return ""
	case !connected:
		return "is not connected"
	case knows < next:
		return fmt.Sprint("knows only version ", knows)
	}
	return ""
}
