package scenario

import "slices"

// Store stands for the recorders' store, in a fault.
const Store = "store"

// The kinds of store.
const (
	Folder = "folder"
	S3     = "s3"
)

func (s *Scenario) checkStore(need func(bool, string, ...any)) {
	n := s.Network
	need(n.Recorders >= 0 && (n.Store == Folder || n.Store == S3), "network.recorders must not be below 0, and network.store must be folder or s3")
	for name, g := range s.Faults {
		onStore := slices.Contains(g.On, Store)
		need(!onStore || len(g.On) == 1 && n.Recorders > 0, "faults.%s: a fault on the store needs recorders, and is on nothing else", name)
		for _, do := range g.Do {
			if do == Slow || do == Errors {
				need(onStore && n.Store == S3, "faults.%s: %s is only for a store of kind s3", name, do)
			} else {
				need(!onStore || do == Kill, "faults.%s: the store takes only kill, slow and errors", name)
			}
		}
	}
}
