package e2e

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// startLogged starts a network that does every job twice, so that receipts which differ would convict.
func startLogged(t *testing.T, gateways int) (*network, *workLog) {
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: gateways, Rules: checkingAll()})
	return n, n.logWork()
}

// beginArrival sends the first half second of a broadcast's next segment, and waits for output.
func (log *workLog) beginArrival(b *broadcaster) (*arrival, <-chan *segment) {
	a := b.arriving(streamedBytes)
	answer := a.sendBy(b.sender)
	a.writeUntil(625)
	log.awaitOutput(b.channel, a.Position, 625)
	return a, answer
}

// requireBoughtOnce allows a second start only for the jobs of a worker that the gateway found silent.
func (n *network) requireBoughtOnce(g *cluster.Node) {
	n.t.Helper()
	jobs, started := len(proof.DefaultLadder()), n.attempts(g, "first")
	require.GreaterOrEqual(n.t, started, jobs)
	require.LessOrEqual(n.t, started, jobs*(1+n.metric(g, "stalls_total")))
}

func TestOutputFlowsBeforeTheLastByteAndARepeatBuysNothing(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	b := n.broadcaster("live", n.Gateways[0])
	a, answer := log.beginArrival(b)
	a.finish()
	listed := n.requireListed(<-answer)
	early := log.of(b.channel, a.Position)
	for _, receipt := range listed.Receipts {
		require.True(t, slices.ContainsFunc(early, func(a loggedAttempt) bool { return a.outputBytes > 0 && slices.Contains(a.receipts, receipt) }) ||
			receipt.Ticket == proof.Hash{}, "%s was not made while the segment arrived", receipt.Job.Profile.Name)
	}

	for _, g := range n.Gateways {
		require.Equal(t, push.Listed, a.pushTo(t, b.via(g)).outcome, "a whole repeat")
	}
	repeats := together(n.Gateways, func(g *cluster.Node) *segment {
		again := a.again()
		answer := again.sendBy(b.via(g))
		again.finish()
		return <-answer
	})
	for _, repeat := range repeats {
		require.Equal(t, push.Listed, repeat.outcome, "a streamed repeat: %s", repeat)
	}
	n.requireBoughtOnce(n.Gateways[0])
	require.Zero(t, n.metric(n.Gateways[1], "issued_total"))
}

// The sender is stopped once output has come, which shows that the output did not wait for the last byte.
func TestSenderThatFallsBehindIsTranscodedEarlyAndListedWhole(t *testing.T) {
	t.Parallel()
	// A gateway that cuts the stream ends the segment at the stall. A publisher that was paused itself goes on with it.
	for name, cutAtStall := range map[string]bool{"rtmp": true, "publisher": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, log := startLogged(t, 2)
			c := n.createChannel("behind")
			var sender *cluster.Process
			if url := c.RTMPURL; cutAtStall {
				sender = encodeClip(t, url)
			} else {
				sender, url = n.listeningPublisher(c)
				encodeClip(t, url)
			}
			const position = 1
			log.awaitOutput(c.Name, position, 250)
			sender.Signal(syscall.SIGSTOP)
			closed := log.awaitMade(c.Name, position)
			had := closed[0].trailer.DurationMs
			log.requirePaidFor(closed, had)
			sender.Signal(syscall.SIGCONT)

			listed := n.viewer(c.Name).review(position + 2)
			for p := range proof.Position(position + 2) {
				require.Contains(t, listed, p)
				require.Len(t, listed[p].Receipts, len(proof.DefaultLadder()))
				require.False(t, p > 0 && listed[p].Source.Discontinuity)
				if p < position || !cutAtStall {
					require.EqualValues(t, 2000, listed[p].Source.DurationMs)
				}
			}
			if short := listed[position].Source; cutAtStall {
				require.Equal(t, had, short.DurationMs, "what was bought is what is listed")
				require.Equal(t, short.Frames, listed[position+1].Source.LeadIn, "the next goes on from the frame after")
			}
			require.Less(t, had, uint32(2000))
			n.requireNobodyConvicted()
		})
	}
}

func TestPublisherThatStopsPaysForWhatItSentAndLeavesAGap(t *testing.T) {
	t.Parallel()
	hangUp := func(a *arrival, _ *workLog) { a.stream.Abort(errors.New("the test has stopped it")) }
	for name, stop := range map[string]func(*arrival, *workLog){
		"silent":   func(*arrival, *workLog) {},
		"hangs up": hangUp,
		"leaves as its workers stall": func(a *arrival, log *workLog) {
			hangUp(a, log)
			log.stall(log.n.Gateways[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, log := startLogged(t, 2)
			payroll, b := n.watchVoids(), n.broadcaster("stops", n.Gateways[0])
			a, _ := log.beginArrival(b)
			stop(a, log)
			closed := log.awaitMade(b.channel, a.Position)
			receipts := log.requirePaidFor(closed, a.ms())
			log.requireOwesOnly(n.Gateways[0], receipts)

			v, due := n.viewer(b.channel), a.began.Add(2*time.Second+deadline)
			require.True(t, v.await(n.Gateways[1], "240p", a.Position+1)[0].gap)
			// The first frame covers 125 ms, which the gateway counts as having passed.
			// The ledger errs towards old by its rounding, and by the delay of the quickest echo that it has had lately.
			const firstFrame, clockError = 125 * time.Millisecond, 20 * time.Millisecond
			require.WithinRange(t, time.Now(), due.Add(-firstFrame-clockError), due.Add(time.Second))
			require.Empty(t, v.review(a.Position+1))
			n.requireBoughtOnce(n.Gateways[0])
			payroll.all = log.offered()
			payroll.requirePaid(map[proof.Position]*proof.Proof{a.Position: {Source: *closed[0].trailer, Receipts: receipts}})
			n.requireNobodyConvicted()
		})
	}
}

func TestEncoderThatStopsPaysForWhatItSent(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	const position = 1

	// Its last frames make a short segment.
	killed := n.createChannel("killed")
	encoder := encodeClip(t, killed.RTMPURL)
	log.awaitOutput(killed.Name, position, 250)
	encoder.Kill()
	short := n.viewer(killed.Name).review(position + 1)[position]
	require.NotNil(t, short)
	require.Less(t, short.Source.DurationMs, uint32(2000))
	log.requirePaidFor(log.awaitMade(killed.Name, position), short.Source.DurationMs)

	// This one's segment cannot be ended, and nobody can send it again.
	revoked := n.createChannel("revoked")
	encodeClip(t, revoked.RTMPURL)
	log.awaitOutput(revoked.Name, position, 0)
	began := time.Now()
	n.tombola("channel", "rotate-key", revoked.Name).ok()
	v := n.viewer(revoked.Name)
	eventually(t, "the playlist to close", func() bool {
		_, text := httpGet(t, beside(n.Gateways[1].PlaylistURL(revoked.Name), "240p.m3u8"))
		return bytes.Contains(text, []byte("#EXT-X-ENDLIST"))
	})
	require.Less(t, time.Since(began), deadline, "the playlist waited for the lease to run out")
	require.NotContains(t, v.review(position), proof.Position(position))
	closed := log.awaitMade(revoked.Name, position)
	require.Less(t, closed[0].trailer.DurationMs, uint32(2000))
	log.requirePaidFor(closed, closed[0].trailer.DurationMs)
	n.requireNobodyConvicted()
}

func TestPublisherThatEndsInBytesThatCannotBeReadPays(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	g := n.Gateways[0]
	a, answer := log.beginArrival(n.broadcaster("garbled", g))
	a.stream.Append(make([]byte, 100), a.frames, a.ms())
	a.finish()
	require.ErrorIs(t, (<-answer).err, ingest.ErrMalformed)
	require.Greater(t, n.metric(g, "issued_total"), n.metric(g, "voided_total"))
}

func TestPublisherThatSignsOtherBytesIsRefusedAndPays(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	b := n.broadcaster("forged", n.Gateways[0])
	a, answer := log.beginArrival(b)
	b.sender.Sign(&a.Source, a.data[:len(a.data)-1])
	a.finish()
	refused := <-answer
	require.ErrorIs(t, refused.err, ingest.ErrMalformed)
	require.ErrorContains(t, refused.err, "not the ones that were signed")

	closed := log.awaitMade(b.channel, a.Position)
	require.LessOrEqual(t, closed[0].trailer.DurationMs, a.ms())
	log.requireOwesOnly(n.Gateways[0], log.requirePaidFor(closed, closed[0].ms))
	n.requireBoughtOnce(n.Gateways[0])
	require.NotContains(t, n.viewer(b.channel).confirm(b.push(b.next())), a.Position)
	n.requireNobodyConvicted()
}

func TestGatewayThatDiesInMidSegmentLosesNothingOfAPublisher(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 3)
	b, dead := n.broadcaster("moves", n.Gateways...), n.Gateways[0]
	a, answer := log.beginArrival(b)
	dead.Kill()
	a.finish()
	n.Gateways = n.Gateways[1:]
	require.NotEqual(t, dead.Name, n.requireListed(<-answer).Gateway.Name)
	require.True(t, slices.ContainsFunc(log.of(b.channel, a.Position), func(a loggedAttempt) bool { return a.link.gateway != dead.Name && a.outputBytes > 0 }),
		"the next gateway waited for the last byte")
	n.requireNobodyConvicted()
}

// The gateway may or may not have noticed that the first connection is gone.
func TestPublisherThatReconnectsInMidSegmentPaysForOneWholeCopy(t *testing.T) {
	t.Parallel()
	for name, drop := range map[string]func(*arrival){
		"half open": func(*arrival) {},
		"closed":    func(a *arrival) { a.stream.Abort(errors.New("the test has stopped it")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, log := startLogged(t, 2)
			g := n.Gateways[0]
			b := n.broadcaster("back", g)
			first := b.arriving(streamedBytes)
			// Its request is not tried again, as that of a lost connection would not be.
			first.sendBy(b.viaReporting(func(a pushclient.Attempt) {
				if a.Path == push.PathSegment {
					first.stream.Abort(a.Err)
				}
			}, g))
			first.writeUntil(625)
			log.awaitOutput(b.channel, first.Position, 625)
			drop(first)
			second := first.again()
			second.began = first.began
			second.writeUntil(first.ms())
			answer := second.sendBy(b.via(g))
			second.finish()
			n.requireListed(<-answer)

			whole := log.awaitMade(b.channel, first.Position)
			require.Positive(t, whole[0].outputBytes, "the second request waited for the last byte")
			log.requireOwesOnly(g, log.requirePaidFor(whole, first.DurationMs))
			n.requireBoughtOnce(g)
			n.requireNobodyConvicted()
		})
	}
}

func TestGatewayThatIsPausedInMidSegmentBlamesNoSender(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	g, c := n.Gateways[0], n.createChannel("encoder")
	b := n.broadcaster("publisher", g)
	encodeClip(t, c.RTMPURL)
	const position = 1
	log.awaitOutput(c.Name, position, 0)
	a := b.arriving(streamedBytes)
	answer := a.sendBy(b.sender)
	log.awaitOutput(b.channel, a.Position, 0)

	g.Pause()
	time.AfterFunc(1500*time.Millisecond, g.Resume)
	a.finish()
	for _, listed := range []*proof.Proof{n.requireListed(<-answer), n.viewer(c.Name).review(position + 1)[position]} {
		require.NotNil(t, listed)
		source, tasks := listed.Source, 0
		for _, a := range log.awaitAnswers(source.Channel, source.Position) {
			require.Equal(t, &source, a.trailer, "%s was closed early, or a worker was dropped", source.Channel)
			tasks += len(a.Tasks)
		}
		require.LessOrEqual(t, tasks, 2*len(proof.DefaultLadder()), "%s needs one copy and its check", source.Channel)
	}
}

// A small account's books hold about one segment, so the price of the extra frames has to be bought at the trailer.
func TestSegmentLongerThanItsHeaderSaidIsListedWholeOnASmallAccount(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	ladder := []*v1.Profile{{Name: "720p", Height: 720, Kbps: 3000}}
	account := &cluster.Account{Name: "modest", Deposit: 60_000, Channels: []cluster.Channel{{Name: "modest", Ladder: ladder}}}
	require.NoError(t, n.AddAccounts(bounded(t), account))
	b := n.broadcasterOf(account, n.Gateways...)
	for range 3 {
		a := b.arriving(streamedBytes)
		a.DurationMs = 2100
		b.sender.Sign(&a.Source, a.data)
		a = a.again()
		a.nominalMs = 2000
		answer := a.sendBy(b.sender)
		a.finish()
		require.Equal(t, push.Listed, (<-answer).outcome)
	}
}
