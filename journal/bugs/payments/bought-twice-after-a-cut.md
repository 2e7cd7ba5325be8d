# A gateway that was cut off from its peers bought segments that others then bought again

**Found by** a model-run check of clients' histories, in its scenario of one-way cuts.

**How it showed.** A gateway could not reach its peers for 4 s. Four publishers' segments were bought there and again elsewhere. Three of them had ended 1.6 to 1.8 s into the cut.

**Cause.** There were two. A gateway looked for an outage of its peers or of the money group only when a segment began, so it passed on trailers that it knew it could not list.
And after 2.5 s of outage it let go of every position, though it had paid for some a second before. The cut healed in time for all four.

**Fix.** A trailer now waits for the same test as a segment's start. If the outage goes on, the tasks are cancelled and cost nothing. A gateway keeps a segment that it has bought until 2.5 s are left, as the leader does for one that is silent.

**What is left.** A segment that ends in the first 1.5 s of such a cut is bought before the cut is known. If the cut outlasts 3.5 s from that end, it is bought again, for [the same reason as after a pause](bought-twice-after-a-pause.md).

**Test.** `TestGatewayThatKnowsThatItCannotListPassesNoTrailerOn`, in `e2e`. The keeping is shown only by the checker's scenario.

**Cost.** While the money group elects a leader for over a second, last chunks are transcoded after the election. A segment that was bought just before a lasting cut is listed elsewhere up to 2.5 s later than before.
