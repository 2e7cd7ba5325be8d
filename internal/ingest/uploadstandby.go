package ingest

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest/standby"
)

// This file carries out the decisions of package standby for an uploader. It has no connection, so each of its files is a report.
// They are its spares too: none is refused until the backup has sent the same video.

var (
	// ErrNoBackup says that an uploader has lost its channel to a sender that does not give it back.
	ErrNoBackup = errors.New("the sender on air is no backup")

	errUploadStandsBy = Reword(ErrGap, "a backup encoder is on air, because an upload was late; go on with the next file, and this sender will take the channel back")
)

// An UploadStandby is what is known of an uploader since a backup replaced it. Its zero value is ready.
type UploadStandby struct {
	id, sequence uint64
	// ends counts the channel's ends by order at its first status.
	ends *uint64
	// Its files have been due without a break from steadySince to lastDue. answered is when one was last refused.
	steadySince, lastDue, answered time.Time
	// stall is how late the last file was, if it was long awaited. Only the next shows whether that has left a backlog.
	stall time.Duration
}

// date returns when the end of its next file was due, whose request came at a time.
// A request that follows the last answer faster than video is made has been waiting for that, so its timestamps date it. Any other is dated by its arrival.
func (u *UploadStandby) date(f *StandbyFile, came time.Time) time.Time {
	u.lastDue = latest(u.lastDue, f.LastTaken)
	due, byTimestamps := f.Arrived, u.lastDue.Add(f.Advance)
	if came.Sub(u.answered).Abs() < min(standby.Pause, f.Length)/2 { // An arrival may be dated a moment early.
		due = earliest(due, byTimestamps.Add(-u.stall))
	}
	if u.stall = 0; due.Sub(latest(u.lastDue, u.answered)) > f.Advance+standby.Pause {
		u.stall = due.Sub(byTimestamps)
	}
	if u.steadySince.IsZero() || due.Sub(u.lastDue)-f.Length >= standby.SilentAfter {
		u.steadySince = due
	}
	u.lastDue = due
	return due
}

// Began reports whether it has been found to be a standby.
func (u *UploadStandby) Began() bool { return u.ends != nil }

// A StandbyFile is one of its files, while that waits for a cue.
type StandbyFile struct {
	Arrived time.Time
	// Advance is how much later than the file before it ends, by their timestamps. That is its Length, unless video is missing.
	Length, Advance time.Duration
	// LastTaken is when its uploader's last file on air arrived.
	LastTaken time.Time
	// Newest says that it is no retry, and was not overtaken.
	Newest bool

	watch      standby.Watch
	due, asked time.Time
}

// CueFor returns the cue on which a standby's file goes on air, or the file's refusal. With neither, ask again soon.
func (s *Server) CueFor(ctx context.Context, r Request, u *UploadStandby, f *StandbyFile) (*standby.Cue, error) {
	if s.ReportEncoders == nil {
		return nil, ErrNoBackup
	}
	if time.Since(f.asked) < standby.ReportEvery {
		return nil, nil
	}
	status, err := s.standbyStatus(ctx, r, u)
	if f.asked = time.Now(); err != nil {
		return nil, err
	}
	if !f.Newest {
		return nil, errUploadStandsBy
	}
	if f.due.IsZero() {
		f.due = u.date(f, r.Came.At)
	}
	cue, hold := f.watch.ObserveUpload(f.asked, standby.HeldFile{Begin: f.due.Add(-f.Length), End: f.due, Steady: f.due.Sub(u.steadySince)}, status)
	if cue == nil && !hold {
		u.answered = time.Now()
		return nil, errUploadStandsBy
	}
	return cue, nil
}

// standbyStatus returns the channel's status, and reports the uploader, unless that is no standby.
func (s *Server) standbyStatus(ctx context.Context, r Request, u *UploadStandby) (*pb.AirStatus, error) {
	status, err := s.awaitStatus(ctx, electionTime, r.Channel)
	switch {
	case err != nil:
		return nil, err
	case u.Began() && status.Ends > *u.ends:
		return nil, ErrEndedByOrder
	case !status.Backup:
		return nil, ErrNoBackup
	case !u.Began():
		u.id, u.ends = rand.Uint64()|1, &status.Ends
	}
	u.sequence++
	_, _ = s.report(ctx, standby.Pause, &pb.EncoderReport{Channel: r.Channel, Id: u.id, Sequence: u.sequence, Protocol: r.Protocol, Remote: r.Remote})
	return status, nil
}
