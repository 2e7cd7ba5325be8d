package scheduler

import "slices"

func (s *cheatSim) breaks(rule string, broken bool) {
	if broken {
		s.broken[rule]++
	}
}

// publish takes outputs at the last moment at which the gateway could keep them from viewers.
func (s *cheatSim) publish(r *segmentRecord, outputs ...*Output) {
	for _, out := range outputs {
		s.breaks("nothing that a referee has refuted is published", s.isRefuted(r, out))
		s.breaks("nothing is published while a check of it is open", out.Receipt.Worker != s.judge.Key && s.awaitsRuling(r, out))
		r.published = append(r.published, out)
	}
}

func (s *cheatSim) awaitsRuling(r *segmentRecord, out *Output) bool {
	for filed := range s.tracker {
		if sameBytes(filed, out) {
			return true
		}
	}
	return r.jobOf(out.Receipt.Job.Profile).has(func(t *task) bool { return t.doubted && sameBytes(t.output, out) })
}

// isRefuted reports whether an output is wrong, and the gateway has had the referee's own: the same part, or the whole.
func (s *cheatSim) isRefuted(r *segmentRecord, out *Output) bool {
	return s.wrong[out.Receipt.Output] && slices.ContainsFunc(r.signed, func(o *Output) bool {
		covers := o.Receipt.Job == out.Receipt.Job || o.Part == nil && sameRendition(o, out)
		return o.Receipt.Worker == s.judge.Key && covers
	})
}

func sameRendition(a, b *Output) bool { return a.Receipt.Job.Profile == b.Receipt.Job.Profile }

func (s *cheatSim) judgeRun() {
	for _, f := range s.convicts() {
		s.breaks("no honest worker is convicted", !s.cheats[f.Key])
	}
	for _, r := range s.records {
		for _, out := range r.signed {
			if s.isRefuted(r, out) {
				s.refutedCount++
				s.breaks("each signer of refuted bytes is accused", !s.answersFor(r, out))
			}
		}
		for _, out := range r.published {
			s.judgePublished(r, out)
		}
		for _, out := range r.withdrawn {
			s.breaks("no right bytes are reported wrong", !s.wrong[out.Receipt.Output])
		}
	}
}

// answersFor reports whether an output's signer was accused of wrong bytes of that job. One that was convicted while the job ran need not be.
func (s *cheatSim) answersFor(r *segmentRecord, out *Output) bool {
	return slices.Contains(r.convictsAtRuling, out.Receipt.Worker) || slices.ContainsFunc(r.signed, func(o *Output) bool {
		return o.Receipt.Worker == out.Receipt.Worker && sameRendition(o, out) && s.wrong[o.Receipt.Output] && s.accusedReceipts[o.Receipt]
	})
}

func (s *cheatSim) judgePublished(r *segmentRecord, out *Output) {
	refuted := s.isRefuted(r, out)
	s.breaks("nothing that is listed whole fails a later check", refuted && !r.inParts())
	contradicted := s.wrong[out.Receipt.Output] && slices.ContainsFunc(r.published, func(o *Output) bool {
		return o.Part == nil && sameRendition(o, out) && !s.wrong[o.Receipt.Output]
	})
	withdrawn := slices.ContainsFunc(r.withdrawn, func(o *Output) bool { return sameBytes(o, out) || r.shownBefore(o, out) })
	s.breaks("what a referee refutes is withdrawn", refuted && !withdrawn)
	s.breaks("no part stays beside a listed whole that contradicts it", contradicted && !withdrawn)
}

// shownBefore reports whether one part was published before another of its rendition. The playlist group withdraws the later with the earlier.
func (r *segmentRecord) shownBefore(earlier, later *Output) bool {
	inOrder := earlier.Part != nil && later.Part != nil && sameRendition(earlier, later) && earlier.Part.Index < later.Part.Index
	return inOrder && slices.Contains(r.published, earlier)
}
