# The choice of renditions turned listed video into gaps

A tester changed the ladder and the recorded renditions on air: 12 of 15 segments became gaps, with `lost_segments` 0. Another paused the workers, so that segments lacked the one recorded rendition, and got gaps with no event.

**Cause.** The setting applies at once, and a ladder from the next broadcast. An entry with nothing left looked like the playlist's own gap.

**Fix.** `recording.Kept` keeps a stand-in, or else all: [the rules for contents](../../decisions/recording/contents.md). Its first form was content with the sound, if that was wanted too. Another tester found that.

**Test.** `TestWhichRenditionsAreKept`, `TestARenditionThatIsNotListedHasAStandIn`, and the seeded simulation.

**Cost.** Some renditions are stored that were not asked for.
