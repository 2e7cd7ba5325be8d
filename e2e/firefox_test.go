package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A firefox is a headless Firefox, driven by its Marionette protocol: each message is its length, a colon and JSON.
type firefox struct {
	t      *testing.T
	conn   net.Conn
	reader *bufio.Reader
}

func openFirefox(t *testing.T, address string) *firefox {
	profile := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(`user_pref("marionette.port", 0);`), 0o600))
	cmd := exec.Command("firefox-esr", "--headless", "--marionette", "--no-remote", "--profile", profile)
	cmd.Env = append(os.Environ(), "HOME="+profile)
	background(t, cmd)
	f := &firefox{t: t}
	eventually(t, "Firefox to listen", func() bool {
		port, _ := os.ReadFile(filepath.Join(profile, "MarionetteActivePort"))
		if len(port) > 0 {
			f.conn, _ = net.Dial("tcp", "127.0.0.1:"+strings.TrimSpace(string(port)))
		}
		return f.conn != nil
	})
	f.reader = bufio.NewReader(f.conn)
	t.Cleanup(func() {
		f.send("Marionette:Quit", object{})
		_, _ = io.Copy(io.Discard, f.conn) // It has let go of its profile once this ends.
		f.conn.Close()
	})
	f.receive(new(any))
	f.call("WebDriver:NewSession", object{"acceptInsecureCerts": true}, new(any))
	f.call("WebDriver:Navigate", object{"url": address}, new(any))
	return f
}

func (f *firefox) send(command string, parameters object) {
	text, err := json.Marshal([]any{0, 1, command, parameters})
	require.NoError(f.t, err)
	require.NoError(f.t, f.conn.SetDeadline(time.Now().Add(testTimeout)))
	_, err = fmt.Fprintf(f.conn, "%d:%s", len(text), text)
	require.NoError(f.t, err)
}

func (f *firefox) receive(into any) {
	var length int
	_, err := fmt.Fscanf(f.reader, "%d:", &length)
	require.NoError(f.t, err)
	text := make([]byte, length)
	_, err = io.ReadFull(f.reader, text)
	require.NoError(f.t, err)
	require.NoError(f.t, json.Unmarshal(text, into), "%s", text)
}

func (f *firefox) call(command string, parameters object, result any) {
	f.t.Helper()
	f.send(command, parameters)
	var failure any
	f.receive(&[]any{new(int), new(int), &failure, result})
	require.Nil(f.t, failure)
}

func (f *firefox) playerState() playerState {
	var result struct{ Value playerState }
	f.call("WebDriver:ExecuteScript", object{"script": "return " + readPlayerState}, &result)
	return result.Value
}

// playsOn is like the player's.
func (f *firefox) playsOn(when string) (s playerState) {
	f.t.Helper()
	defer func() { f.t.Logf("Firefox %s: %+v", when, s) }()
	before := f.playerState()
	eventually(f.t, "Firefox to play "+when, func() bool {
		s = f.playerState()
		return s.Position > before.Newest+1 && s.Frames > before.Frames
	})
	return s
}
