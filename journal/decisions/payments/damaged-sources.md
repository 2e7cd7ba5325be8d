# Paying for a source that does not decode

## The problem

Workers are paid against a receipt, and a damaged source gives none. With whole segments that cost a worker little. Now it works for up to two seconds
before the damage comes, and then a second worker and a referee do the same. A sender that damaged the last frame of every segment paid nothing.
Nor did one whose last chunk the gateway could not parse, since the gateway could then sign no closing statement.

## Options

| Option | Why not |
|---|---|
| End the broadcast, or take its segments only whole | It bounds the loss and does not remove it, and an honest SRT sender loses packets too |
| Have the worker sign for the frames before the damage | Where a decoder notices damage depends on its chunks, so two honest workers could differ |
| Pay on the worker's word | Declining would earn as much as working |
| **Pay once a referee, or the gateway's own parser, finds the source damaged** | Chosen |

A referee already has the last word after two workers fail. Until then their tickets wait. They are void if anybody makes the rendition, and otherwise stand
for as much of the source as each was sent. So the sender pays about twice, for the run and its check, and gets a gap.

My first version missed a sender that damages a frame and then leaves. Its segment gets no second worker, so there one failure goes to a referee.

Any one failure could go straight to the referee, and the sender would pay once. But then a single liar could send referees a fifth of its segments without being ejected.

## What it does not cover

- With no referee, nobody can confirm that a source does not decode, and the work is unpaid.
- If the referee's engine fails without blaming the source, the fault is the network's, and the broadcaster does not pay for it.
- A worker that does nothing is paid for a damaged source like any other. It is ejected on the sound ones.
