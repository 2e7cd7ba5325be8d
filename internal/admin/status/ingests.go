package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/zones"
)

// An ingest process checks in at every gateway each second. It is taken for lost after checkInMs.
const checkInMs = 4000

const reachesNoGateway = "heard by no gateway"

// An Ingest is a process that holds encoders. It is listed from its first start until it leaves, or its key is revoked.
type Ingest struct {
	Name string `json:"name"`
	Host string `json:"host"`
	zones.Location
	// Problem is empty while it serves. It may be Unknown.
	Problem  string `json:"problem"`
	Encoders int    `json:"encoders"`
	// Draining says that it takes no new encoder, and is about to stop.
	Draining bool `json:"draining"`
}

func ingestsOf(state *tombolav1.InspectResponse) []Ingest {
	all := []Ingest{}
	for _, i := range state.Ingests {
		all = append(all, Ingest{Name: i.Name, Host: i.Host, Draining: i.Draining})
	}
	return all
}

// addCheckIns adds what ingest processes have told the gateways.
func (s *Summary) addCheckIns(reports map[string]*vitals.Report) {
	newest, left := map[string]vitals.Ingest{}, map[string][]string{} // by run
	for _, report := range reports {
		for _, heard := range cmp.Or(report, new(vitals.Report)).Ingests {
			if last, known := newest[heard.Run]; !known || heard.AgeMs < last.AgeMs {
				newest[heard.Run] = heard
			}
			left[heard.Run] = append(left[heard.Run], heard.Left...)
		}
	}
	encoders, locations, leftBy := map[string]int{}, map[string]zones.Location{}, map[string]vitals.Ingest{}
	for _, run := range newest {
		if run.AgeMs < checkInMs {
			encoders[run.Name], locations[run.Name] = encoders[run.Name]+run.Encoders, run.Location
			continue
		}
		for _, channel := range left[run.Run] {
			if last, known := leftBy[channel]; !known || run.AgeMs < last.AgeMs {
				leftBy[channel] = run
			}
		}
	}
	for i := range s.Channels {
		if run, ok := leftBy[s.Channels[i].Name]; ok {
			_, restarted := encoders[run.Name]
			revoked := !slices.ContainsFunc(s.Ingests, func(i Ingest) bool { return i.Name == run.Name })
			s.Channels[i].noteLostIngest(run, restarted || revoked)
		}
	}
	unheard := either(s.gatewaysListen(), reachesNoGateway, Unknown)
	for i := range s.Ingests {
		count, heard := encoders[s.Ingests[i].Name]
		s.Ingests[i].Encoders, s.Ingests[i].Problem, s.Ingests[i].Location = count, either(heard, "", unheard), locations[s.Ingests[i].Name]
	}
	slices.SortStableFunc(s.Ingests, func(a, b Ingest) int { return trueFirst(a.Problem != "", b.Problem != "") })
}

// gatewaysListen reports whether any gateway answers, and has run for long enough to have heard the nodes that call it.
func (s *Summary) gatewaysListen() bool {
	return slices.ContainsFunc(s.Gateways, func(g Gateway) bool { return g.Answered && 1000*g.Report.Total.Seconds > checkInMs })
}

// noteLostIngest takes a process that had the channel when it was last heard. That is over once video has come by another way.
func (c *Channel) noteLostIngest(run vitals.Ingest, dealtWith bool) {
	cameSince := c.feedSummary.Next > 0 && (c.feedSummary.AgeMs < silentMs || c.feedSummary.AgeMs+deadlines.Gap.Milliseconds()+silentMs < run.AgeMs)
	timedOutThen := !dealtWith && c.lostMs > 0 && int64(c.lostMs+c.lostMs/50)+playview.OffAir.Milliseconds() > run.AgeMs
	// A process that has handed over exits when its last encoder leaves.
	brokeOff := c.newestOf("broke-off")
	encoderLeftFirst := brokeOff != nil && brokeOff.AgeMs < run.AgeMs+deadlines.Gap.Milliseconds()
	if !cameSince && !encoderLeftFirst && (c.Live || timedOutThen) {
		c.lostIngest = run.Name
	}
}

// diagnoseIngests says nothing while no gateway serves, since only gateways hear them.
func (s *Summary) diagnoseIngests() {
	lost := namesOf(s.Ingests, func(i Ingest) (string, bool) { return i.Name, i.Problem == reachesNoGateway })
	if len(lost) == 0 || !slices.ContainsFunc(s.Gateways, func(g Gateway) bool { return g.Problem == "" }) {
		return
	}
	const action = "Start it again or read its log. If it is gone for good, run `tombola network forget ingest`."
	if serving := len(s.Ingests) - len(lost); serving > 0 {
		s.alert(AtRisk, "ingest", "Of the ingest processes, "+are(lost, "is", "are")+" not serving.", fmt.Sprintf("Encoders must use the other %d.", serving), action)
	} else {
		s.alert(Degraded, "ingest", "No ingest process is serving.", "Channels' RTMP and SRT URLs do not work.", action)
	}
}

func (s *Summary) writeIngests(w io.Writer, rows int) {
	table(w, rows, "INGEST\tSTATE\tENCODERS\tHOST", s.Ingests, func(i Ingest) []any {
		return []any{i.Name, cmp.Or(i.Problem, either(i.Draining, "draining", "up")), either(i.Problem == "", fmt.Sprint(i.Encoders), "-"), i.Host}
	})
}
