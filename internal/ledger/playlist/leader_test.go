package playlist

import (
	"bytes"
	"io"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const testGateways = 3

// A leader drives a machine on a fake clock. Each gateway's clock is far off from the others.
type leader struct {
	machine     *Machine
	real, began int64
	// wall is what the leader's wall clock read when real was 0. It tells nothing if it is 0.
	wall  int64
	epoch uint64
	log   [][]byte
}

func newLeader() *leader {
	l := &leader{machine: NewMachine()}
	l.elect(0, 0)
	return l
}

func (l *leader) reading(gateway uint64, ageMs int64) Reading {
	return Reading{Clock: gateway, Ms: l.real - ageMs + int64(gateway)*1e9}
}

func (l *leader) commit(b *Batch) Outcome {
	b.Epoch, b.Elapsed = l.epoch, Time(l.real-l.began)
	if l.wall != 0 {
		b.Date = uint64(l.wall + l.real)
	}
	l.log = append(l.log, canon.Marshal(b))
	return l.machine.Apply(b)
}

func (l *leader) apply(commands ...Command) Outcome { return l.commit(&Batch{Commands: commands}) }

func (l *leader) holder(channel string, p proof.Position) uint64 {
	if ch := l.machine.channels[channel]; ch != nil && ch.slot(p) != nil {
		return ch.slot(p).holder
	}
	return 0
}

func (l *leader) wait(ms int64) Outcome {
	l.real += ms
	return l.apply()
}

// elect begins an epoch after an outage, under a leader that knows all clocks but the lost one.
func (l *leader) elect(outageMs int64, lost uint64) Outcome {
	l.real += outageMs
	l.epoch, l.began = l.epoch+1, l.real
	b := Batch{Begins: true}
	for gateway := uint64(1); gateway <= testGateways; gateway++ {
		if gateway != lost {
			b.Readings = append(b.Readings, l.reading(gateway, 0))
		}
	}
	return l.commit(&b)
}

func written(encode func(io.Writer) error) []byte {
	var b bytes.Buffer
	_ = encode(&b) // A buffer takes everything.
	return b.Bytes()
}

func (m *Machine) Snapshot() []byte { return written(m.Freeze()) }

// change returns what a gateway that has every position before next is sent.
func (m *Machine) change(channel string, next proof.Position) *Change {
	encoded, _ := m.Since(channel, next)
	if encoded == nil {
		return nil
	}
	change := new(Change)
	if err := canon.Unmarshal(encoded, change); err != nil {
		panic(err)
	}
	return change
}

func (m *Machine) View(channel string) (v *View) {
	if change := m.change(channel, 0); change != nil {
		v, _ = change.Merge(nil)
	}
	return v
}

// restart swaps the machine for one made from its snapshot.
func (l *leader) restart(t require.TestingT) {
	restored := NewMachine()
	require.NoError(t, restored.Restore(l.machine.Snapshot()))
	l.machine = restored
}

func startOf(channel, name string) Command {
	cmd := Command{Op: OpStart, Channel: channel, Ladder: proof.DefaultLadder()}
	copy(cmd.Nonce[:], name)
	return cmd
}

func (l *leader) openOf(channel string, broadcast uint64, p proof.Position, source string, gateway uint64, ageMs int64) Command {
	return Command{
		Op: OpOpen, Channel: channel, Broadcast: broadcast, Position: p, Source: proof.Sum([]byte(source)),
		DurationMs: 2000, Ingested: l.reading(gateway, ageMs), AgeMs: uint32(ageMs),
	}
}

func listingBy(holder string) Listing {
	l := Listing{Proof: proof.Sum([]byte(holder)), Holders: [2]string{holder, "other"}}
	for _, p := range proof.DefaultLadder() {
		l.Renditions = append(l.Renditions, Rendition{Name: p.Name, Hash: l.Proof, Bytes: 188, Height: p.Height, Codecs: "avc1.64001f,mp4a.40.2"})
	}
	return l
}
