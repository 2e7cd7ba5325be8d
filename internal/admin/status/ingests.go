package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// An ingest process checks in every second. checkInMs allows for one that must first find another gateway.
const checkInMs = 4000

const reachesNoGateway = "heard by no gateway"

// An Ingest is a process that holds encoders. It is listed from its first start until its key is revoked.
type Ingest struct {
	Name string `json:"name"`
	Host string `json:"host"`
	// Problem is empty while it serves.
	Problem  string `json:"problem"`
	Encoders int    `json:"encoders"`
}

func ingestsOf(state *tombolav1.InspectResponse) []Ingest {
	all := []Ingest{}
	for _, i := range state.Ingests {
		all = append(all, Ingest{Name: i.Name, Host: i.Host})
	}
	return all
}

// addCheckIns adds what ingest processes have told the gateways.
func (s *Summary) addCheckIns(reports map[string]*vitals.Report) {
	newest := map[string]vitals.Ingest{} // by run
	for _, report := range reports {
		for _, heard := range cmp.Or(report, new(vitals.Report)).Ingests {
			if last, known := newest[heard.Run]; heard.AgeMs < checkInMs && (!known || heard.AgeMs < last.AgeMs) {
				newest[heard.Run] = heard
			}
		}
	}
	encoders := map[string]int{}
	for _, run := range newest {
		encoders[run.Name] += run.Encoders
	}
	for i := range s.Ingests {
		count, heard := encoders[s.Ingests[i].Name]
		s.Ingests[i].Encoders, s.Ingests[i].Problem = count, either(heard, "", reachesNoGateway)
	}
	slices.SortStableFunc(s.Ingests, func(a, b Ingest) int { return trueFirst(a.Problem != "", b.Problem != "") })
}

// diagnoseIngests says nothing while no gateway serves, since only gateways hear them.
func (s *Summary) diagnoseIngests() {
	lost := namesOf(s.Ingests, func(i Ingest) (string, bool) { return i.Name, i.Problem != "" })
	if len(lost) == 0 || !slices.ContainsFunc(s.Gateways, func(g Gateway) bool { return g.Problem == "" }) {
		return
	}
	const action = "Start it again or read its log. If it is gone for good, run `tombola network revoke ingest`."
	if serving := len(s.Ingests) - len(lost); serving > 0 {
		s.alert(AtRisk, "ingest", "Of the ingest processes, "+are(lost, "is", "are")+" not serving.", fmt.Sprintf("Encoders must use the other %d.", serving), action)
	} else {
		s.alert(Degraded, "ingest", "No ingest process is serving.", "Channels' RTMP and SRT URLs do not work.", action)
	}
}

func (s *Summary) writeIngests(w io.Writer, rows int) {
	table(w, rows, "INGEST\tSTATE\tENCODERS\tHOST", s.Ingests, func(i Ingest) []any {
		return []any{i.Name, cmp.Or(i.Problem, "up"), either(i.Problem == "", fmt.Sprint(i.Encoders), "-"), i.Host}
	})
}
