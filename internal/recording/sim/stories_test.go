package sim

import (
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
)

// This file plays on purpose what about one seed in a thousand has come upon.

var stories = map[string]plan{
	"an ended uploader goes on beside its successor in an overload": {cells: 1, story: func(w *world) {
		defer w.uploadTo(uploader, "", w.home().gateways[0])()
		time.Sleep(25 * time.Second)
		orders[0](w)
		time.Sleep(5 * time.Second)
		defer w.uploadTo(uploader, "", w.home().gateways[0])()
		time.Sleep(15 * time.Second)
		lasting(w, &w.refusal, ingest.ErrOverloaded, 10*time.Second)
		time.Sleep(calm)
	}},
	"an ended uploader's retries come late": {cells: 1, story: func(w *world) {
		stop := w.uploadTo(retryingUploader, "@0/", w.home().gateways...)
		time.Sleep(9 * time.Second)
		orders[0](w)
		time.Sleep(time.Second)
		time.AfterFunc(8*time.Second, stop)
		w.cellOutage(100 * time.Second)
	}},
	"a refused uploader is followed on air by another": {cells: 1, story: func(w *world) {
		during(w, &w.refusal, ingest.ErrOverloaded, func() {
			stop := w.uploadTo(uploader, "@0/", w.home().gateways[0])
			time.Sleep(9 * time.Second)
			stop()
			time.Sleep(time.Second / 2)
		})
		defer w.uploadTo(uploader, "@1/", w.home().gateways[0])()
		time.Sleep(calm)
	}},
	"an uploader's successor is the first to be heard after an outage": {cells: 1, story: func(w *world) {
		owner, other := w.home().gateways[0], w.home().gateways[1]
		defer w.uploadTo(retryingUploader, "@0/", owner, other)()
		time.Sleep(7 * time.Second)
		w.kill(owner.gateway())
		w.silently(func() {
			w.home().goDown()
			time.Sleep(12 * time.Second)
			defer w.uploadTo(uploader, "@1/", other)()
			time.Sleep(w.between(4*time.Second, 6*time.Second))
			w.home().comeUp()
			time.Sleep(2 * calm)
		})
	}},
	"the money group goes out as a suspension is lifted": {cells: 1, story: func(w *world) {
		suspended := w.give("suspend", &v1.UpdateChannelRequest{Suspended: new(true)})
		time.Sleep(5 * time.Second)
		lifted := w.noteOrder("resume")
		w.updateChannel(&v1.UpdateChannelRequest{Suspended: new(false)})
		during(w, &w.moneyDown, true, func() {
			lifted.until = time.Now()
			w.with(func() { w.oracle.suspended = append(w.oracle.suspended, [2]order{suspended, lifted}) })
			time.Sleep(10 * time.Second)
			defer w.uploadTo(uploader, "@0/", w.home().gateways[0])()
			time.Sleep(10 * time.Second)
		})
	}},
	"an uploader that was suspended comes to a new gateway in an outage": {cells: 1, story: func(w *world) {
		defer w.uploadTo(retryingUploader, "@0/", w.home().gateways...)()
		time.Sleep(9 * time.Second)
		orders[2](w)
		w.loseFirstGatewayInAnOutage()
	}},
	"an uploader begins at one hour, under a new key": {cells: 1, story: func(w *world) { w.beginAtOneHourAfter(orders[1]) }},
	"an uploader tries again in the channel's own cell": {cells: 2, story: func(w *world) {
		defer w.uploadTo(impatientUploader, "@0/", w.cells[0].gateways[0], w.home().gateways[0])()
		time.Sleep(10 * time.Second)
		lasting(w, &w.cellsParted, true, 40*time.Second)
		time.Sleep(calm)
	}},
	"an encoder outlasts a long outage in which a gateway is dead": {cells: 1, story: func(w *world) {
		s, done := w.startSender(encoder)
		time.Sleep(9 * time.Second)
		w.kill(pick(w, w.home().gateways...).gateway())
		w.cellOutage(6 * time.Minute)
		time.Sleep(calm)
		s.stop()
		done()
	}},
	"a newcomer is refused beside a namesake whose recording is deleted": {cells: 1, story: func(w *world) {
		stop := w.uploadTo(uploader, "", w.home().gateways[0])
		time.Sleep(11 * time.Second)
		during(w, &w.refusal, ingest.ErrOverloaded, func() {
			time.Sleep(22 * time.Second)
			w.deleteRecordings()
			time.Sleep(12 * time.Second)
			stopNewcomer := w.uploadTo(uploader, "", w.home().gateways[0])
			time.Sleep(3 * time.Second)
			stopNewcomer()
			time.Sleep(time.Second)
		})
		time.Sleep(calm)
		stop()
	}},
	"recording is turned off while uploads lie in a paused gateway": {cells: 1, story: func(w *world) {
		paused := w.home().gateways[0]
		defer w.uploadTo(uploader, "@0/", paused)()
		time.Sleep(3 * time.Second)
		w.tasks.Go(func() { w.pauseGateway(paused.gateway(), w.between(10*time.Second, 14*time.Second)) })
		time.Sleep(2 * time.Second)
		off := w.give("recording off", &v1.UpdateChannelRequest{Settings: recorded(false)})
		w.with(func() { w.oracle.unrecorded = append(w.oracle.unrecorded, [2]order{off}) })
		time.Sleep(2 * calm)
	}},
	"a channel is suspended for a moment as an outage ends": {cells: 1, story: func(w *world) {
		s, done := w.startSenderBy(uploader, func(*sender) route { return route{hosts: w.home().gateways, roams: true, folder: "@0/"} })
		time.Sleep(9 * time.Second)
		w.cellOutage(w.between(20*time.Second, 22*time.Second))
		given := w.give("suspend", &v1.UpdateChannelRequest{Suspended: new(true)})
		time.Sleep(w.between(time.Second, 3*time.Second))
		lifted := w.give("resume", &v1.UpdateChannelRequest{Suspended: new(false)})
		w.with(func() { w.oracle.stops, w.oracle.suspended = []order{given}, [][2]order{{given, lifted}} })
		time.Sleep(calm)
		s.stop()
		done()
	}},
	"a recording is deleted while its uploads lie in a paused gateway": {cells: 1, story: func(w *world) {
		paused := w.home().gateways[0]
		defer w.uploadTo(uploader, "@0/", paused)()
		time.Sleep(7 * time.Second)
		time.AfterFunc(14*time.Second, func() { w.deleteRecordings() })
		w.pauseGateway(paused.gateway(), 20*time.Second)
		time.Sleep(calm)
	}},
}

// loseFirstGatewayInAnOutage comes once the sender has surely been listed since any order.
func (w *world) loseFirstGatewayInAnOutage() {
	time.Sleep(40 * time.Second)
	time.AfterFunc(time.Second, func() { w.kill(w.home().gateways[0].gateway()) })
	w.cellOutage(time.Minute)
	time.Sleep(calm)
}

func (w *world) beginAtOneHourAfter(order func(*world) bool) {
	order(w)
	time.Sleep(5 * time.Second)
	s, done := w.startSenderBy(retryingUploader, func(*sender) route { return route{hosts: w.home().gateways, folder: "@0/", firstPiece: 1800} })
	w.loseFirstGatewayInAnOutage()
	s.stop()
	done()
}

// lateTimestamps still loses the outage's files.
var lateTimestamps = map[string]plan{
	"an uploader begins at one hour, after an end": {cells: 1, story: func(w *world) { w.beginAtOneHourAfter(orders[0]) }},
}

// deathsInAnOutage still lose what the gateway was holding.
var deathsInAnOutage = map[string]plan{
	"the uploads' owner dies late in an outage":    {cells: 1, story: func(w *world) { w.dieLateInAnOutage(true) }},
	"so does a gateway that waits to be the owner": {cells: 1, story: func(w *world) { w.dieLateInAnOutage(false) }},
}

func (w *world) dieLateInAnOutage(beginsBefore bool) {
	h := w.home().gateways[0]
	if !beginsBefore {
		w.home().goDown()
	}
	stop := w.uploadTo(uploader, "@0/", h)
	time.Sleep(9 * time.Second)
	w.home().goDown()
	time.Sleep(w.between(40*time.Second, 42*time.Second))
	w.kill(h.gateway())
	stop()
	w.home().comeUp()
}

func planNamed(name string) plan {
	for _, some := range []map[string]plan{stories, lateTimestamps, deathsInAnOutage} {
		if p, has := some[name]; has {
			return p
		}
	}
	return plans[name]
}

// uploadTo starts an uploader that tries some gateways in order.
func (w *world) uploadTo(kind senderKind, folder string, hosts ...*host) (stop func()) {
	s, done := w.startSenderBy(kind, func(*sender) route { return route{hosts: hosts, folder: folder} })
	return func() { s.stop(); done() }
}
