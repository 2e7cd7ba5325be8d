package devnet

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// An Event is a Notice, a Ready or a Win. Tabs in its text separate columns.
type Event interface{ Print(w io.Writer) }

// A Notice is a line for the user to read.
type Notice struct {
	Event string `json:"event"`
	Text  string `json:"text"`
}

func notice(format string, args ...any) Notice { return Notice{"notice", fmt.Sprintf(format, args...)} }

// Print implements Event.
func (n Notice) Print(w io.Writer) { fmt.Fprintln(w, n.Text) }

// Ready says where to watch, and where to point an encoder.
type Ready struct {
	Event  string `json:"event"`
	Engine string `json:"engine"`
	// Watch, Playlist and LowLatency are the demo's.
	Watch      string `json:"watch_url,omitempty"`
	Playlist   string `json:"playlist_url,omitempty"`
	LowLatency string `json:"low_latency_url,omitempty"`
	// These lead to the channel that StudioWatch shows.
	RTMP        string `json:"rtmp_url"`
	SRT         string `json:"srt_url"`
	BackupRTMP  string `json:"backup_rtmp_url"`
	BackupSRT   string `json:"backup_srt_url"`
	WHIP        string `json:"whip_url,omitempty"`
	Camera      string `json:"camera_url,omitempty"`
	StudioWatch string `json:"studio_watch_url"`
	// Console holds the token that lets a browser in.
	Console string `json:"console_url"`
	// API is the base URL of the HTTP API, whose token is in cluster.json.
	API string `json:"api_url"`
	dir string
}

func ready(c *cluster.Cluster, account *cluster.Account, o Options, console, api string) Ready {
	g, key := c.Gateways[0], account.StreamKey(ownChannel)
	// A folder of an earlier release has no ingest process.
	waysIn := slices.Concat(c.Ingests, c.Gateways)
	wayIn, other := waysIn[0], waysIn[1%len(waysIn)]
	studio := g
	if cells := c.CellNumbers(); len(cells) > 0 {
		studio = append(cluster.InCell(cells[len(cells)-1], c.Gateways), g)[0]
	}
	r := Ready{Event: "ready", Engine: c.Network.Engine, RTMP: wayIn.RTMPURL(key), SRT: wayIn.SRTURL(key), StudioWatch: studio.URL() + "/watch/" + ownChannel, dir: o.Dir}
	r.BackupRTMP, r.BackupSRT = other.BackupRTMPURL(key), other.BackupSRTURL(key)
	r.WHIP, r.Camera = wayIn.WHIPURL(), wayIn.CameraURL(key)
	r.Console, r.API = console, api
	if o.Demo {
		r.Watch, r.Playlist = g.URL()+"/watch/"+demoChannel, g.PlaylistURL(demoChannel)
		r.LowLatency = g.URL() + "/hls/" + demoChannel + "/index.ll.m3u8"
	}
	return r
}

// Print implements Event.
func (r Ready) Print(w io.Writer) {
	program, dir := shellWord(os.Args[0]), shellWord(r.dir)
	fmt.Fprintf(w, "Tombola is running on the %s engine. Ctrl-C stops it.\n\n", r.Engine)
	if r.Watch != "" {
		fmt.Fprintf(w, "  Watch the demo\t%s\n  or in any player\t%s\n  or with low latency\t%s\n", r.Watch, r.Playlist, r.LowLatency)
		fmt.Fprintf(w, "  Check its proofs\t%s verify %s --dir %s\n\t\n", program, r.Playlist, dir)
	}
	if r.Camera != "" {
		fmt.Fprintf(w, "  Go live from a camera\t%s\n", r.Camera)
	}
	fmt.Fprintf(w, "  Point an encoder at\t%s\n  or at\t%s\n  and watch it at\t%s\n", r.RTMP, r.SRT, r.StudioWatch)
	fmt.Fprintf(w, "  Point a backup at\t%s\n\t\n", r.BackupRTMP)
	fmt.Fprintf(w, "  See the network\t%s\n  or in a terminal\t%s status --dir %s\n", r.Console, program, dir)
	fmt.Fprintf(w, "  Call its API at\t%s, with the token in %s\n\n", r.API, filepath.Join(r.dir, "cluster.json"))
}

// shellWord makes a path safe to paste into a shell.
func shellWord(path string) string {
	if strings.Trim(strings.ToLower(path), "abcdefghijklmnopqrstuvwxyz0123456789/._-") == "" {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}

// A Win is a prize that the ledger has paid.
type Win struct {
	Event    string `json:"event"`
	Worker   string `json:"worker"`
	Operator string `json:"operator"`
	Amount   uint64 `json:"amount"`
}

// Print implements Event.
func (e Win) Print(w io.Writer) {
	fmt.Fprintf(w, "A ticket won: %s of operator %s was paid %d.\n", e.Worker, e.Operator, e.Amount)
}

// A Manifest is the content of cluster.json, which scripts wait for.
type Manifest struct {
	Version int            `json:"version"`
	Nodes   []ManifestNode `json:"nodes"`
	API     ManifestAPI    `json:"api"`
}

// A ManifestNode is one running node.
type ManifestNode struct {
	Role cluster.Role `json:"role"`
	Name string       `json:"name"`
	// Cell is left out for cell 0.
	Cell uint32 `json:"cell,omitempty"`
	PID  int    `json:"pid"`
	// HTTP is a gateway's public base URL. For other roles it is Ops.
	HTTP string `json:"http"`
	Ops  string `json:"ops"`
}

func writeManifest(path string, c *cluster.Cluster, api ManifestAPI) error {
	m := Manifest{Version: 1, API: api}
	for _, n := range c.Nodes() {
		node := ManifestNode{Role: n.Role, Name: n.Name, Cell: n.Cell, PID: n.Process().PID(), HTTP: n.OpsURL(), Ops: n.OpsURL()}
		if n.Role == cluster.Gateway {
			node.HTTP = n.URL()
		}
		m.Nodes = append(m.Nodes, node)
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o600)
}
