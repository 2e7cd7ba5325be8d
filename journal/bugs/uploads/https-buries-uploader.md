# Viewers took uploaders by HTTPS off the air

**Found by** a model-run test of the clients. It came in with [the fix for a crowd](../viewers/tls-crowd.md), and `21d8135` did not have it.

**How it showed.** 1,400 viewers asked a gateway with one core for a little more handshakes than it could make. Six ffmpeg uploaders listed nothing for 12 to 37 s, and 1,172 fetches had no answer in 10 s.

**Cause.** The newest connection always went first. One that was passed over once was never reached, and ffmpeg waits without limit. At a limit of 20,000 files, only 1,250 could wait at all.
I had blamed the order for the crowd's collapse. Its cause was handshakes for callers who had left, or were about to.

**Fix.** Connections go in their order, and one whose caller has hung up is closed unanswered. Each such caller earns the newest a few turns, so the order turns round only while callers give up, and no estimate of their patience is needed.
Meanwhile one that has stayed 3 s has every other turn. An address from which a stream key has come goes ahead of all that. A sixth of the files may wait.

| | Longest time with nothing listed | Fetches with no answer |
|---|---|---|
| Before, 1,400 viewers | 12 to 37 s | 1,172 of 17,913 |
| Now, 1,400 | 3.9 to 4.9 s | 0 of 16,354 |
| Now, 2,000 | 6.1 to 7.0 s | 0 of 17,197 |

Each is one run on a busy machine. Viewers and uploaders had one address, so the uploaders had no priority, and at 2,000 they fell behind real time.

**Tests.** `TestCallersThatAllWaitAreServedInTheirOrder`, `TestACallerThatOutwaitsACrowdIsServedAndNoneThatHasLeft` and `TestASendersAddressGoesAheadOfACrowdFromManyOthers`.

**Cost.** Under a limit of 36,000 files or so, a gateway with HTTPS serves up to a sixth fewer connections. An uploader that shares its address with more viewers than may wait can still be closed.
