# A large command caused elections for ever on a slow link

Found when a test of the largest command failed on a busy machine, and left as a known weakness.

## How it showed

At 8 Mbit/s a command of 4 MiB takes 4 s to cross. The followers elected another leader after 0.4 s, the command failed, and its retry did the same.

## The cause

Every group's heartbeats wait behind it on one connection.

## The fix

A follower takes bytes that arrive in the middle of its leader's packet for a heartbeat, and answers with a stale refusal, which Raft counts as a sign of life and otherwise ignores.

An answer to a heartbeat, or a second connection for heartbeats, would have a leader that is probing send the whole packet again each time.

## Test

`TestALargeCommandOnASlowLinkCausesNoElection`, in `internal/raft`.

## Cost

Links between ledger nodes are pinged eight times a second, where it was four. Other commands still wait behind the large one.
