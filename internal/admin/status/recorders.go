package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/zones"
)

// A recorder that has segments of behindSeconds waiting has a store that is slow. deploy/alerts.yml has the same rule.
const behindSeconds = 60

// A Recorder is what one last told the ledger of itself.
type Recorder struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	zones.Location
	// Problem is empty, or "absent", "disk fails", "store fails", "behind" or Unknown.
	Problem  string `json:"problem"`
	Channels uint32 `json:"channels"`
	// BehindSeconds is the age of the oldest segment that is not stored, and SpooledBytes what waits on its disk.
	BehindSeconds uint64 `json:"behind_seconds"`
	SpooledBytes  uint64 `json:"spooled_bytes"`
	// KeptSourceBytes is the size of the sources of gaps that wait on its disk.
	KeptSourceBytes uint64 `json:"kept_source_bytes"`
	// Store is "folder" or "s3".
	Store string `json:"store"`

	cause, erasureFailure string
	lost, droppedSources  uint32
}

const (
	absent     = "absent"
	diskFails  = "disk fails"
	storeFails = "store fails"
	behind     = "behind"
)

// addCellsRecorders keeps the rows of a cell that has fallen silent, with nothing known of them.
func (s *Summary) addCellsRecorders(cells []*cellReader) {
	var current []*tombolav1.ListRecordersResponse
	var old Summary
	for _, c := range cells {
		if !c.recordersUnread {
			current = append(current, c.recorders...)
		}
	}
	s.RecordersUnread = len(current) == 0
	s.addRecorders(current...)
	for _, c := range cells {
		if !c.recordersUnread {
			continue
		}
		old.addRecorders(c.recorders...)
		for _, r := range old.Recorders {
			s.Recorders = slices.Insert(s.Recorders, 0, Recorder{Name: r.Name, Address: r.Address, Location: r.Location, Store: r.Store, Problem: Unknown})
		}
	}
}

// runningRecorders leaves out those of which nothing is known.
func (s *Summary) runningRecorders() int {
	return len(namesOf(s.Recorders, func(r Recorder) (string, bool) { return r.Name, r.Problem != absent && r.Problem != Unknown }))
}

func (s *Summary) addRecorders(answers ...*tombolav1.ListRecordersResponse) {
	heard := map[string]*tombolav1.Recorder{}
	for _, answer := range answers {
		s.recordedChannels = max(s.recordedChannels, answer.GetRecordedChannels())
		for _, r := range answer.GetRecorders() {
			if heard[r.Name] == nil || !r.Absent {
				heard[r.Name] = r
			}
		}
	}
	s.Recorders = []Recorder{}
	for _, r := range heard {
		s.Recorders = append(s.Recorders, recorderOf(r))
	}
	slices.SortFunc(s.Recorders, func(a, b Recorder) int {
		return cmp.Or(trueFirst(a.Problem != "", b.Problem != ""), cmp.Compare(a.Name, b.Name))
	})
}

func recorderOf(r *tombolav1.Recorder) Recorder {
	row := Recorder{
		Name: r.Name, Address: r.LinkAddress, Location: zones.Location{Region: r.Region, Zone: r.Zone}, Channels: r.Channels, BehindSeconds: r.BehindMs / 1000, SpooledBytes: r.SpooledBytes,
		Store: either(r.StoreIsFolder, "folder", "s3"), lost: r.LostLately, erasureFailure: either(r.Absent, "", r.ErasureFailure),
		KeptSourceBytes: r.KeptSourceBytes, droppedSources: r.SourcesDroppedLately,
	}
	switch {
	case r.Absent:
		row.Problem, row.Channels, row.BehindSeconds, row.lost, row.droppedSources = absent, 0, 0, 0, 0
	case r.DiskFailure != "":
		row.Problem, row.cause = diskFails, r.DiskFailure
	case r.StoreFailure != "":
		row.Problem, row.cause = storeFails, r.StoreFailure
	case row.BehindSeconds >= behindSeconds:
		row.Problem = behind
	}
	return row
}

// recordersWith returns the names of those with a problem, and the cause that one of them gives.
func (s *Summary) recordersWith(problem string) (names []string, cause string) {
	for _, r := range s.Recorders {
		if r.Problem == problem {
			names, cause = append(names, r.Name), r.cause
		}
	}
	return names, cause
}

func (s *Summary) diagnoseRecorders() {
	const table = "recorders"
	gone, _ := s.recordersWith(absent)
	switch running := s.runningRecorders(); {
	case running == 0 && s.recordedChannels > 0:
		s.alert(Degraded, table, "Channels are to be recorded, and no recorder runs.", "Their broadcasts are not kept.", "Start `tombola recorder` on two machines.")
	case len(gone) > 0:
		s.alert(AtRisk, table, are(gone, "is", "are")+" absent.", "Another failure may leave gaps in recordings.", "Start it, or revoke its key if it is retired.")
	case running == 1 && s.recordedChannels > 0:
		s.alert(AtRisk, table, "Only one recorder runs.", "If it fails, recordings get gaps.", "Start `tombola recorder` on a second machine.")
	}
	if names, cause := s.recordersWith(diskFails); len(names) > 0 {
		s.alert(Degraded, table, fmt.Sprintf("%s no room for segments that the store has not taken: %s.", are(names, "has", "have"), cause),
			"Recordings get gaps once memory is full too.", "Mend the store, and free or mend the disk of `recorder.dir`.")
	}
	if names, cause := s.recordersWith(storeFails); len(names) > 0 {
		s.alert(AtRisk, table, fmt.Sprintf("%s to write to the store: %s.", are(names, "fails", "fail"), cause),
			"Segments wait on the recorders' disks.", "Mend the store before those are full.")
	}
	if names, _ := s.recordersWith(behind); len(names) > 0 {
		s.alert(AtRisk, table, are(names, "is", "are")+" over a minute behind.", "Segments wait on the recorders' disks.", "Check the store's speed, or add recorders.")
	}
	if i := slices.IndexFunc(s.Recorders, func(r Recorder) bool { return r.erasureFailure != "" }); i >= 0 {
		s.alert(AtRisk, table, fmt.Sprintf("The store refuses to erase deleted video: %s.", s.Recorders[i].erasureFailure),
			"It is not served, but its bytes are still stored.", "Let the recorders' key delete objects and their versions, or wait for the bucket's lock to expire.")
	}
	var lost, dropped uint32
	for _, r := range s.Recorders {
		lost, dropped = lost+r.lost, dropped+r.droppedSources
	}
	if dropped > 0 {
		s.alert(AtRisk, table, fmt.Sprintf("Recorders have lately dropped copies of kept sources for want of room: %d.", dropped),
			"Exports lack those that no other recorder had room for, and say so.", "Raise `recorder.kept_sources_mb`, or free the disk of `recorder.dir`.")
	}
	if lost > 0 {
		s.alert(AtRisk, table, fmt.Sprintf("Recordings have lately lost segments: %d.", lost), "They have gaps there.", "The recorders' logs name the recordings.")
	}
}

func (s *Summary) writeRecorders(w io.Writer, rows int) {
	table(w, rows, "RECORDER\tSTATE\tCHANNELS\tBEHIND\tON ITS DISK\tSTORE\tADDRESS", s.Recorders, func(r Recorder) []any {
		return []any{r.Name, cmp.Or(r.Problem, "up"), r.Channels, span(&r.BehindSeconds), size(r.SpooledBytes + r.KeptSourceBytes), r.Store, r.Address}
	})
	if slices.ContainsFunc(s.Recorders, func(r Recorder) bool { return r.Store == "folder" }) {
		fmt.Fprintln(w, "Recordings are in a folder, which is only as safe as its disk.")
	}
}
