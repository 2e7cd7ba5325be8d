package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// A chronicleReader keeps what a streamer's group tells the history.
type chronicleReader struct {
	*streamer
	records []*v1.BroadcastRecord
}

func newChronicleReader(t *testing.T, settings ReconnectSettings) *chronicleReader {
	r := &chronicleReader{streamer: &streamer{leader: newLeader(), t: t, settings: settings}}
	r.wall = 1_800_000_000_000
	r.watch()
	r.connect(false)
	r.send(5)
	return r
}

func (r *chronicleReader) watch() {
	r.machine.Chronicle(func(record *v1.BroadcastRecord) { r.records = append(r.records, record) })
}

// told empties the records.
func (r *chronicleReader) told() (lines []string) {
	for _, record := range r.records {
		switch {
		case record.Start.GetContinues() != 0:
			lines = append(lines, fmt.Sprint(record.Number, " continues ", record.Start.Continues))
		case record.Start != nil:
			lines = append(lines, fmt.Sprint(record.Number, " on air"))
		case record.Gaps != nil:
			lines = append(lines, fmt.Sprint(record.Number, " gap ", record.Gaps[0].Position))
		case record.State.EndReason != "":
			lines = append(lines, fmt.Sprint(record.Number, " ", record.State.EndReason))
		}
	}
	r.records = nil
	return lines
}

func TestTheHistoryHearsWhyEachBroadcastEnded(t *testing.T) {
	r := newChronicleReader(t, ReconnectSettings{})
	began := r.records[0].Start.UnixMs
	r.finish()
	require.EqualValues(t, 10_000, r.records[len(r.records)-1].State.HeardUnixMs-began)
	r.apply(newControl("news", ChannelControl{Ends: 1}))
	require.Equal(t, []string{"1 on air", "1 finished"}, r.told(), "a later order does not change how it ended")

	r.starts++
	second := newStart("news", "second")
	second.GetStart().Sender = Sender{Ends: 1}.Proto()
	r.apply(second)
	r.send(1)
	r.apply(newControl("news", ChannelControl{Ends: 2, Suspended: true}))
	require.Equal(t, []string{"2 on air", "2 stopped"}, r.told())
}

func TestTheHistoryHearsOfGapsAndOfALostBroadcastThatResumes(t *testing.T) {
	r := newChronicleReader(t, ReconnectSettings{})
	began := r.records[0].Start.UnixMs
	r.apply(r.nextOpen())
	r.wait(30_000)
	require.EqualValues(t, 10_000, r.records[len(r.records)-1].State.HeardUnixMs-began, "it ended with its last segment")
	r.send(1)
	r.connect(false)
	require.Equal(t, []string{"1 on air", "1 gap 5", "1 lost", "1 on air", "1 replaced", "2 on air"}, r.told())
}

func TestTheHistoryHearsOfAReconnectAndOfAnEndAfterASnapshot(t *testing.T) {
	r := newChronicleReader(t, ReconnectSettings{Window: time.Minute})
	r.finish()
	r.wait(30_000)
	r.connect(false)
	r.send(2)
	require.Equal(t, []string{"1 on air", "1 lost", "2 continues 1"}, r.told())

	r.restart(t)
	r.watch()
	r.finish()
	require.Equal(t, []string{"2 continues 1"}, r.told())
	r.wait(60_000)
	require.Equal(t, []string{"2 finished"}, r.told())
}
