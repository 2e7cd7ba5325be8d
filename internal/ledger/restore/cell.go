package restore

import (
	"fmt"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
)

// cellEntries has the cell's, by the hash of the state that each follows. Every node's archive has copies of them.
type cellEntries struct {
	next   map[string][]byte
	newest uint64
}

func (c *cellEntries) add(entries []*moneyv1.Batch_CellEntry, after uint64) {
	for _, e := range entries {
		if e.Count > after {
			c.next[string(e.Follows)], c.newest = e.Command, max(c.newest, e.Count)
		}
	}
}

// replay takes a machine as far as the entries lead. It returns a warning if some lie beyond a hole.
func (c *cellEntries) replay(m *cell.Machine) (warnings []string, err error) {
	for entry := c.next[string(m.Mark().GetHash())]; len(entry) > 0; entry = c.next[string(m.Mark().GetHash())] {
		if err, unreadable := m.Apply(entry).(error); unreadable {
			return nil, err
		}
	}
	if reached := m.Mark().GetCount(); reached < c.newest {
		warnings = append(warnings, fmt.Sprintf("the cell's entries have a hole after %d of %d; add the other nodes' archives, "+
			"or repeat the ends and suspensions that staff ordered while the money group was silent", reached, c.newest))
	}
	return warnings, nil
}
