package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestTheChartLintsAndRendersConfigsThatLoad(t *testing.T) {
	t.Parallel()
	runProgram(t, exec.CommandContext(t.Context(), "helm", "lint", "--strict", chart, "-f", exampleValues)).ok()
	runProgram(t, exec.CommandContext(t.Context(), "helm", "template", chart)).fails(1, "set (image|gateway|ingest)\\.")
	objects := render(t, "live", "-f", exampleValues)
	for _, role := range []string{"gateway", "ingest", "referee", "worker", "recorder"} {
		require.Contains(t, objects, "PodDisruptionBudget/live-"+role)
		path := filepath.Join(t.TempDir(), "tombola.yaml")
		require.NoError(t, os.WriteFile(path, []byte(objects["ConfigMap/live-"+role].Data["tombola.yaml"]), 0o600))
		file, err := config.Load(path)
		require.NoError(t, err, role)
		set := objects["StatefulSet/live-"+role]
		grace := time.Duration(set.Spec.Template.Spec.GracePeriod) * time.Second
		require.Greater(t, grace, time.Minute+file.Gateway.DrainTime+file.Ingest.DrainTime, role)
		_, scales := objects["HorizontalPodAutoscaler/live-"+role]
		require.Equal(t, scales, set.Spec.Replicas == 0, "an upgrade must not undo what the autoscaler of %s has done", role)
	}
}

func TestTheChartGivesEveryRoleTheCommonSettingsBesideItsOwn(t *testing.T) {
	t.Parallel()
	values := func(text string) string {
		path := filepath.Join(t.TempDir(), "values.yaml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	objects := render(t, "live", "-f", exampleValues, "-f", values(`
image: {tag: 20270110}
common:
  env: [{name: SSL_CERT_FILE, value: common}]
  volumeMounts: [{name: ca, mountPath: /ca}]
ingest:
  env: [{name: SSL_CERT_FILE, value: own}]
`))
	for role, want := range map[string]string{"gateway": "common", "ingest": "own", "referee": "common", "worker": "common", "recorder": "common", "api": "common"} {
		pod := objects["StatefulSet/live-"+role].Spec.Template.Spec.Containers[0]
		var got []string
		for _, variable := range pod.Env {
			if variable.Name == "SSL_CERT_FILE" {
				got = append(got, variable.Value)
			}
		}
		require.Equal(t, []string{want}, got, role)
		require.Contains(t, fmt.Sprint(pod.Mounts), "{ca /ca}", role)
		require.Regexp(t, ":20270110$", pod.Image)
	}
	runProgram(t, exec.CommandContext(t.Context(), "helm", "template", chart, "-f", exampleValues, "-f", values("image: {tag: 1.10}"))).fails(1, "image.tag in quotes")
}

func TestTheChartsPodsScaleFromThreeToSixAndBackOnAir(t *testing.T) {
	t.Parallel()
	const drain = 25 * time.Second
	image, rules := buildImage(t), money.DefaultRules()
	rules.ProbationJobs = 0
	// This approves the machine's ffmpeg, and the image's must be the same engine.
	n := startNetwork(t, cluster.Spec{Engine: "ffmpeg", Rules: rules, Gateways: -1, Referees: -1, Workers: -1, Customize: func(node *cluster.Node) {
		node.Env = append(node.Env, fmt.Sprint("TOMBOLA_ZONE=zone-", node.Index))
	}})
	values := []string{"-f", exampleValues, "--set", fmt.Sprintf(
		"ingest.drainSeconds=%d,gateway.drainSeconds=2,gateway.config.window=3m,gateway.config.memory_mb=1024", drain/time.Second)}
	objects, secret := render(t, "live", values...), map[string]string{"nodes": n.enrolmentToken("pods", "--role", "gateway,ingest,referee", "--count", "19")}
	gateways, ingests := image.statefulSet(t, objects, "live-gateway", secret), image.statefulSet(t, objects, "live-ingest", secret)
	pods := slices.Concat(gateways.scale(3), ingests.scale(3), image.statefulSet(t, objects, "live-referee", secret).scale(1))
	for _, operator := range []string{"north", "south"} {
		n.tombola("operator", "create", operator).ok()
		n.tombola("operator", "fund", operator, "--amount", "1000000", "--id", "1").ok()
		secret := map[string]string{"workers": n.enrolmentToken("farm", "--role", "worker", "--operator", operator, "--count", "2")}
		pods = append(pods, image.statefulSet(t, render(t, operator, values...), operator+"-worker", secret).scale(2)...)
	}
	awaitReady(t, pods...)
	n.awaitHealthy(3, 3)

	type broadcast struct {
		channel
		seconds int
		encoder *cluster.Process
	}
	create := func(name string) channel {
		c := n.createChannel(name, "--ladder", "240p:240:400")
		c.PlaylistURL = "http://" + gateways.pods[0].address("http") + "/hls/" + name + "/index.m3u8"
		return c
	}
	rtmp := func(p *pod, c channel) string { return "rtmp://" + p.address("rtmp") + "/live/" + c.StreamKey }
	var broadcasts []broadcast
	send := func(to []*pod, seconds int) {
		for _, p := range to {
			byRTMP, bySRT := create(p.name+"-rtmp"), create(p.name+"-srt")
			broadcasts = append(broadcasts,
				broadcast{byRTMP, seconds, playFilm(t, 0, float64(seconds), "-f", "flv", rtmp(p, byRTMP))},
				broadcast{bySRT, seconds, playFilm(t, 0, float64(seconds), "-f", "mpegts", srt.URL(p.address("srt"), bySRT.StreamKey))})
		}
		for _, b := range broadcasts {
			awaitSegments(t, b.channel, 2)
		}
	}
	send(ingests.pods[:2], 50)

	began := time.Now()
	awaitReady(t, slices.Concat(gateways.scale(6), ingests.scale(6))...)
	t.Logf("three gateways and ingest processes had enrolled and were ready after %v", time.Since(began))
	n.awaitHealthy(6, 6)
	endless := create("endless")
	outlasting := sendTo(t, rtmp(ingests.pods[5], endless))
	send(ingests.pods[3:5], 20)
	awaitSegments(t, endless, 2)
	for _, g := range n.status().Gateways {
		t.Logf("%s has listed %d segments", g.Name, g.LastMinute.Listed)
	}

	stopped := time.Now()
	leaving := slices.Concat(gateways.scale(3), ingests.scale(3))
	last := leaving[len(leaving)-1]
	eventually(t, "status to show a drain", func() bool {
		return slices.ContainsFunc(n.status().Ingests, func(i status.Ingest) bool { return i.Name == last.name && i.Draining })
	})
	require.False(t, last.ready())
	_, err := net.Dial("tcp", last.address("rtmp"))
	require.ErrorContains(t, err, "refused")
	<-outlasting.Done()
	require.GreaterOrEqual(t, time.Since(stopped), drain)
	for _, p := range leaving {
		awaitRetired(t, p.Process)
	}
	endlessList := awaitPlaylist(t, endless.PlaylistURL, "240p", "its playlist", func(*m3u8.Media) bool { return true })
	assert.False(t, slices.ContainsFunc(endlessList.Segments, func(s *m3u8.MediaSegment) bool { return s.Gap }))
	n.tombola("channel", "delete", endless.Name).ok() // The three that are left confirm a takedown.

	// Each segment is fetched now, though both of its first holders may have left.
	for _, b := range broadcasts {
		assert.Equal(t, b.seconds*30, decodeTracks(t, saveEnded(t, b.PlaylistURL, "240p"))[0].Frames, b.Name)
		awaitRetired(t, b.encoder)
	}
	n.awaitHealthy(3, 3)

	// The names are free for new keys.
	awaitReady(t, slices.Concat(gateways.scale(6), ingests.scale(6))...)
	n.awaitHealthy(6, 6)
	require.Contains(t, strings.Join(strings.Fields(n.tombola("enrolment", "list").ok()), " "), "spent 19 of 19")
}
