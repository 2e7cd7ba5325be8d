# A starved gateway lets the newest viewers in first

## The problem

[Nine in ten requests timed out](../../bugs/viewers/fetches-time-out-in-a-squeeze.md) at a gateway that was short of CPU. A new connection passed up to three queues, all oldest first: the kernel's, that of those held aside for a crowd, and its channel's lane.
Once any of them outlasted its callers' patience, each caller's turn came as it left. Senders waited in the kernel's too.

## The design

- The door accepts at once, and sorts connections by their first bytes into lines that take turns: senders, viewers, each crowd's viewers, and those that show nothing yet.
- Once a caller has given up, the newest go first. One turn in 16 is for the oldest, if that has waited 3 s. Senders keep their order, and are never dropped for having hung up.
- While answers are over 250 ms late, one viewer is let in for each eight answers. So the excess waits at the door, and the lanes stay short. A viewer on an old connection who gives up dials again, and joins it.

The plan had been to use the HTTPS port's lobby here. By reading, that moves the collapse into the lanes: accepts get three quarters of each batch, and need about half at most. It also knows a sender only by its address.

## Measured

In the unit test's model, with CPU for 50 answers a second and 100 asked, these came in time:

| Channels | Patience | Answers | Before | After |
|---|---|---|---|---|
| 1 | 2 s | Small | 0 | 49 |
| 1 | 2 s | Large | 37 | 50 |
| 1 | 5 s | Large | 0 | 40 |
| 8 | 2 s | Small | 0 | 48 |
| 8 | 2 s | Large | 1 | 50 |
| 1,000 | 2 s | Large | 0 | 49 |

In the third row, the turns of the patient go to callers who are about to leave.

On real processes, a gateway shared a core with five busy loops, and took eight uploaders of 3 Mbit/s who hang up after each file. Its capacity was what 64 patient clients got. It was then offered twice that for 20 s or more, by viewers who leave after 2 s.
The machine was busy, and the capacity itself moved by up to a half within a run. Each figure is one run.

| Viewers ask for | Answered, of its capacity: before | After | Uploads lost, of about 150: before | After |
|---|---|---|---|---|
| Playlists, on a connection each | 1%; 29% | 60%; 70%; 67% | 8; 0 | 0; 0; 0 |
| Segments, on a connection each | 48%; 70% | 50%; 76%; 81%; 108% | 0; 0 | 0; 0; 0; 0 |
| One channel's segments, with one uploader | 92% | 78%; 118% | 0 | 0; 0 |
| Playlists, on connections that they keep | 0% | 86%; 86% | Not read | **10; 11** |

In the last row's run before, a fault of my script had left only two channels on air. The door took 17% of the gateway's CPU in the second row, half of it for callers who got nothing.
One run of `crowd` left no segment incomplete, and no request outside the crowd failed.

## What is left, and what failed

In the last row, each request that finds no idle connection dials. That is 2,000 to 3,600 dials a second, and to accept and close one cost about 100 µs there, out of a quarter of a core. So the kernel's queue fills, and drops senders' handshakes with the rest. Their files become gaps.
With the viewers' own machine short of CPU too, two runs answered 25% and 35%.

| Tried | Answered | Uploads lost |
|---|---|---|
| No round begins while the door is still sorting | 78% | 11 |
| [No round begins while over 256 wait in the kernel](newest-first.yield.patch), for up to 100 ms | 49% | 17 |

I had guessed that the door's goroutine was starved by the others. Its stacks showed it running, and a viewer who gets no answer only dials once more. No order helps once dials alone need all of the CPU. [Known senders now have a queue of their own](../../bugs/viewers/senders-cannot-connect-in-a-flood.md).

With that, the last row answered 39% and 87%, and the first 68%. In a profile of the first, accepts took 17% of the CPU, and closing those who had left 12%, mostly in the kernel. Playlists' handlers took 6%.
So where an answer is as cheap as a playlist, to turn a caller away costs a large part of serving it. Only dropping SYNs would save that, and would shut out new senders, and the viewers of quiet channels, with the rest.
