package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// A guideMachine has its own /etc, /var/lib, /usr/local/bin and second disk, in a mount namespace.
type guideMachine struct {
	t        *testing.T
	home, ip string
	holder   *cluster.Process
}

func newGuideMachine(t *testing.T, archive string) *guideMachine {
	m := &guideMachine{t: t, home: t.TempDir(), ip: cluster.PrivateHost()}
	m.holder = background(t, exec.Command("unshare", "--mount", "sh", "-ec", `
		cd $0; mkdir layers; mount -t tmpfs tmpfs layers
		for d in etc var/lib usr/local/bin; do
			mkdir -p layers/upper/$d layers/work/$d
			mount -t overlay overlay -o lowerdir=/$d,upperdir=layers/upper/$d,workdir=layers/work/$d /$d
		done
		mount -t tmpfs -o mode=755 tmpfs /srv; mkdir -p /srv/tombola /etc/systemd/system /etc/sysctl.d
		ln -s $1/* .
		printf '#!/bin/sh\necho "$@" >> ~/systemctl.log\n' > /usr/local/bin/systemctl; chmod +x /usr/local/bin/systemctl
		exec sleep 900`, m.home, archive))
	eventually(t, "the machine", func() bool {
		require.Nil(t, m.holder.State())
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", m.holder.PID()))
		return bytes.Equal(name, []byte("sleep\n"))
	})
	return m
}

func (m *guideMachine) command(script string) *exec.Cmd {
	cmd := exec.Command("nsenter", "--mount", "--target", fmt.Sprint(m.holder.PID()), "sh", "-ec", "cd; "+script)
	// The last two are as the guide says to rehearse on one machine.
	cmd.Env = []string{"HOME=" + m.home, "PATH=/usr/local/bin:/usr/sbin:" + os.Getenv("PATH"), "TOMBOLA_PUBLIC=" + m.ip, "TOMBOLA_URL=http://" + m.ip + ":8080"}
	return cmd
}

// startUnits stands in for systemd. It runs what was enabled, as the unit's user and with its variables.
func (m *guideMachine) startUnits() {
	enabled := regexp.MustCompile(`enable --now (.*)`).FindSubmatch(must(os.ReadFile(m.home + "/systemctl.log")))
	for name := range strings.FieldsSeq(string(enabled[1])) {
		_, instance, _ := strings.Cut(name, "@")
		unit := runProgram(m.t, m.command("cat /etc/systemd/system/"+strings.TrimSuffix(name, instance)+".service")).ok()
		settings := map[string]string{}
		for _, line := range regexp.MustCompile(`(?m)^(\w+)=(.*)`).FindAllStringSubmatch(strings.ReplaceAll(unit, "%i", instance), -1) {
			settings[line[1]] += " " + line[2]
		}
		background(m.t, m.command(fmt.Sprintf("cd /; exec setpriv --reuid %s --regid %[1]s --clear-groups --pdeathsig KILL env -i %s %s", settings["User"], settings["Environment"], settings["ExecStart"])))
	}
}

func TestTheDeployGuideSetsUpNineMachinesInUnderThirtyCommands(t *testing.T) {
	t.Parallel()
	archive, own := t.TempDir(), t.TempDir()
	runProgram(t, exec.Command("cp", "-R", binary, "../deploy", archive)).ok()
	guide := string(must(os.ReadFile("../docs/tasks/deploy.md")))
	machines := map[string]*guideMachine{}
	for _, found := range regexp.MustCompile(`# (\w+\d)\ndeploy/install(?:.*--private (\S+))?`).FindAllStringSubmatch(guide, -1) {
		m := newGuideMachine(t, archive)
		machines[found[1]] = m
		guide = strings.NewReplacer("root@"+found[1]+".example.net:", m.home, found[1]+".example.net", m.ip, "--private "+cmp.Or(found[2], "none")+"\n", "--private "+m.ip+"\n").Replace(guide)
	}
	require.Len(t, machines, 9)

	var at *guideMachine
	commands, variables := 0, ""
	run := func(line string) exited {
		cmd := exec.CommandContext(bounded(t), "sh", "-ec", variables+strings.Replace(line, "scp ", "cp ", 1))
		cmd.Dir, cmd.Env = own, []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
		if at != nil {
			cmd = at.command(variables + line)
		}
		return runProgram(t, cmd)
	}
	printed := func(output, label string) string {
		return regexp.MustCompile(`(?m)^` + label + ` +(\S+)`).FindStringSubmatch(output)[1]
	}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(guide, -1) {
		for line := range strings.SplitSeq(block[1], "\n") {
			if name, isComment := strings.CutPrefix(line, "# "); isComment {
				at = machines[name]
				continue
			}
			require.NotRegexp(t, `;|&&|\|`, line, "each line must be one command")
			switch commands++; {
			case at != nil:
				run(line).ok()
				at.startUnits()
			case strings.HasPrefix(line, "export "):
				variables += line + "\n"
			case strings.HasPrefix(line, "tombola enrolment create"):
				variables += strings.ToUpper(strings.Fields(line)[3]) + "=" + printed(run(line).ok(), "Token") + "\n"
			case strings.HasPrefix(line, "tombola channel create"):
				eventually(t, "a healthy network", func() bool { return strings.Contains(run("tombola status --json").stdout, `"state": "healthy"`) })
				output := run(line).ok()
				c := channel{RTMPURL: printed(output, "RTMP"), PlaylistURL: printed(output, "Playlist")}
				playFilm(t, 0, 40, "-f", "flv", c.RTMPURL)
				eventually(t, "its playlist", func() bool {
					code, _ := httpGet(t, c.PlaylistURL)
					return code == 200
				})
				variables += "PLAYLIST_URL=" + c.PlaylistURL + "\n"
			default:
				run(line).ok()
			}
		}
	}
	t.Log(commands, "commands")
	require.Less(t, commands+1, 30, "with `make dist`")
}
