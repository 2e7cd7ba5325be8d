package console

import (
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/web"
)

// lowFunds is how soon an account must run out to be counted as low.
const lowFunds = 24 * time.Hour

func (c *Console) handler() http.Handler {
	files := web.ConsoleFiles()
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, "console/index.html") })
	mux.Handle("GET /console/{file}", http.FileServerFS(files))
	mux.Handle("GET /player/icon.svg", http.FileServerFS(files))
	mux.HandleFunc("POST /api/session", c.auth.signIn)
	mux.HandleFunc("GET /api/overview", c.auth.requireSession(c.serveOverview))
	mux.HandleFunc("GET /api/tables/{name}", c.auth.requireSession(c.serveTable))
	mux.HandleFunc("GET /api/channels/{name}", c.auth.requireSession(c.serveChannel))
	mux.HandleFunc("GET /api/channels/{name}/thumbnail", c.auth.requireSession(c.serveThumbnail))
	mux.HandleFunc("POST /api/channels/{name}/token", c.auth.requireSession(c.serveToken))
	mux.HandleFunc("GET /api/channels/{name}/settings", c.auth.requireSession(c.serveSettings))
	mux.HandleFunc("GET /api/channels/{name}/broadcasts", c.auth.requireSession(c.serveBroadcasts))
	mux.HandleFunc("GET /api/operators/{name}/statement", c.auth.requireSession(c.serveStatement))
	mux.HandleFunc("GET /api/moderator", c.auth.describeModerator)
	mux.HandleFunc("POST /api/moderator", c.auth.signInModerator)
	mux.HandleFunc("POST /api/moderator/sign-out", c.auth.requireModerator(c.auth.signOutModerator))
	mux.HandleFunc("POST /api/channels/{name}/suspend", c.auth.requireModerator(c.serveModeration(true)))
	mux.HandleFunc("POST /api/channels/{name}/resume", c.auth.requireModerator(c.serveModeration(false)))
	mux.HandleFunc("POST /api/channels/{name}/review-token", c.auth.requireModerator(c.serveReviewToken))
	mux.HandleFunc("GET /api/channels/{name}/recordings", c.auth.requireModerator(c.serveRecordings))
	return c.auth.guard(mux)
}

// An overview is all of the page but its table. Its size does not grow with the network.
type overview struct {
	Network proof.Key      `json:"network"`
	Round   uint64         `json:"round"`
	State   status.State   `json:"state"`
	Alerts  []status.Alert `json:"alerts"`
	// Reporting counts the gateways that answered. Without any, what only they know is unknown.
	Reporting int `json:"reporting"`
	// LedgersReached counts the ledger nodes that answered, whether or not they serve.
	LedgersReached  int  `json:"ledgers_reached"`
	RecordersUnread bool `json:"recorders_unread"`
	// Upgrade says how far one has come, if one is under way.
	Upgrade string `json:"upgrade"`
	// Trouble says why the ledger's figures are old, and AgeSeconds how old; nil if there are none.
	Trouble    string         `json:"trouble"`
	AgeSeconds *float64       `json:"age_seconds"`
	Totals     status.Totals  `json:"totals"`
	LastMinute vitals.Figures `json:"last_minute"`
	// Rows counts each table's rows, and Troubled those that need attention.
	Rows     map[string]int `json:"rows"`
	Troubled map[string]int `json:"troubled"`
	// Watch is the base URL of a gateway that serves, if one does.
	Watch       string  `json:"watch"`
	Points      []point `json:"points"`
	StepSeconds float64 `json:"step_seconds"`
}

func (c *Console) serveOverview(w http.ResponseWriter, r *http.Request) {
	seconds, err := strconv.Atoi(r.FormValue("span"))
	if err != nil || seconds < 1 || seconds > int(maxSpan.Seconds()) {
		http.Error(w, "span must be from 1 to 3600 seconds", http.StatusBadRequest)
		return
	}
	s := c.latest(w)
	if s == nil {
		return
	}
	o := overview{
		Network: c.config.Network.Key, Round: s.Round, Totals: s.Totals, LastMinute: s.LastMinute, State: s.State, Alerts: s.Alerts,
		Rows: map[string]int{}, Troubled: map[string]int{},
		LedgersReached: s.LedgersReached(), RecordersUnread: s.RecordersUnread, Upgrade: s.Versions.DescribeUpgrade(),
	}
	for name, t := range tables {
		o.Rows[name], o.Troubled[name] = t.count(s)
	}
	for _, g := range s.Gateways {
		if g.Answered {
			o.Reporting++
		}
	}
	o.Watch = watchBase(s)
	c.mu.Lock()
	points, step := c.history.chart(time.Now(), time.Duration(seconds)*time.Second)
	o.Points, o.StepSeconds, o.Trouble = points, step.Seconds(), c.trouble
	if !c.fresh.IsZero() {
		o.AgeSeconds = new(time.Since(c.fresh).Seconds())
	}
	c.mu.Unlock()
	reply(w, o)
}

func (c *Console) serveTable(w http.ResponseWriter, r *http.Request) {
	t, ok := tables[r.PathValue("name")]
	if !ok {
		http.NotFound(w, r)
		return
	}
	s := c.latest(w)
	if s == nil {
		return
	}
	number, _ := strconv.Atoi(r.FormValue("page")) // Anything else is the first page.
	reply(w, t.page(s, query{search: r.FormValue("q"), in: r.FormValue("in"), sort: r.FormValue("sort"), page: number}.withChannelOfURL()))
}

// latest returns the summary, which nobody changes, or answers why there is none.
func (c *Console) latest(w http.ResponseWriter) *status.Summary {
	c.checkKey()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.revoked != "" {
		http.Error(w, "the ledger refuses this console's key: "+c.revoked, http.StatusUnauthorized)
		return nil
	}
	if c.summary == nil {
		http.Error(w, "the console is waiting for the ledger's first answer", http.StatusServiceUnavailable)
	}
	return c.summary
}

func reply(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // It fails only if the browser has left.
}
