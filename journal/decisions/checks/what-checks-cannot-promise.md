# Where checks fall short of the brief, and why that stays

The first four are limits in the manual. Each has a test that holds it to its bound, in `limits_test.go` of the scheduler or `swap_test.go` of the dispute store.
Each proof was attacked once more before that. Those attempts are arguments, with no new runs unless they give a figure.

## Shown parts can fail a later check

[Four other designs were tried](no-reruns.md). The proof: a part that is shown unchecked may be wrong. If its worker then dies, a replacement must make the segment again, and its bytes differ.
So a gateway must check every job, or ignore that evidence, or let a shown part fail.

One more idea was to resume from the shown parts, so that nobody ever makes them again. An encoder's state is not in its output, so that splices two workers' bytes. It also only hides the wrong part.

## With no referee, a cheat gets work over 10 s after its check

Two receipts that differ do not say who lied. For every run in which one worker cheats, there is another with the same messages in which its rival does. Only a third run on a trusted machine tells them apart, and a gateway decodes no video.
So with no referee, a rule that stops the cheat stops its rival too. A sender can then stop any two honest workers with a damaged source, and a cheat each of its checkers, for as long as the referee is away. A cap on that lets the next cheat go on.
[Such rules were built](no-referee.md), and did that. So both are stopped only while such workers are a tenth of the fleet at most. Past that they get work for which others have no room, and all of it is checked. So "caught" means a referee's finding.

An outside check counted 17 bans as late from the check, and none from the finding. I did not have its records, so I could not confirm that a referee was away in each.

Could a gateway stand in for the referee? It could run one job itself, but then it decodes video that strangers send, which the design forbids. That is a referee under another name, and staff can already run one beside each gateway.

## Bytes that failed at a cut-off gateway can be listed at another

It now takes a second gateway that has no referee with room. [The rule that closes that was built, and made gaps](../../bugs/checks/failed-bytes-of-a-cut-off-gateway.md).

This is the weakest of the four, because it is a choice and not an impossibility. The second gateway sees the same whether the first saw a check fail, or saw it pass and died.
With no referee it must list in both runs or in neither. To list in neither loses honest video at a failover, with no cheat anywhere.

| Attempt | What it gives | Why not |
|---|---|---|
| Commit which jobs have a second copy, before that copy gets the trailer. The next gateway then needs a referee only for those | In the lab's model 255 of 4,065 jobs have one, or 6.3%. The 36 gaps of the strict rule would become about 8 segments that lack a rendition | It still loses honest video: [it was built and measured](second-copies.md). It also puts a commit before each hedge's trailer, and so into the slowest waits |
| Commit who has the job, and have the next gateway avoid them | The first cheat is out | Any two other colluders make the same bytes |
| Have the first gateway tell its workers, who pass it on as they do bans | It covers a gateway that has lost only the ledger and its peers | The gateway can die between the comparison and any message |
| Compare results only once the ledger has their hashes | No check ever fails unrecorded | The same wrong bytes are listed. It only renames the event |

What decides it is that cheats gain nothing here. Two operators who are drawn together, with no referee, can list wrong bytes of any job. That a third worker had differed elsewhere does not raise their chance. It lowers their gain, since that dispute convicts one of the ring when it is heard.

## Of two workers that fill the docket and swap roles, one goes free

It was proposed to keep one dispute against each of a pair. The docket does that already: each difference accuses both. But the second worker was right in all those that are kept.
Its one offence looks like the others until a referee runs it, so a bounded docket can drop it, [whatever the rule](../../bugs/checks/full-docket-frees-second-cheat.md). Nothing wrong is listed, and it now takes a fleet that cannot do without the two.

A second reading agrees. The test's last dispute could be kept by keeping the newest, but the cheats choose the order.
To keep only the receipts of the rest, at about 300 bytes each, does not help: a referee needs the source to tell which is wrong, and sources are not kept.

## The manual's other exceptions

These are arguments, with no new runs.

| The manual says | Why it stays |
|---|---|
| About 17 wrong renditions of each cheat are listed, and 132 of a group that holds a gateway's workers | The brief asks for a sample, and an output outside it has failed no check. A channel can have every job checked |
| Those stay listed after the conviction | Nothing says which they are. Sources are not kept, so none can be run again, and to withdraw all of a convict's video would lose mostly right video |
| Checking every job does not stop two colluders | Their two outputs are all that a gateway sees. Only referees for every job would, and then workers are of no use |
| A damaged source convicts nobody | Honest runs differ there, so some convictions would be of honest workers |
| A dispute is lost with its gateway's disk | Only if no ledger node and no referee had it, so that the gateway had the only copy and no way to make another |
| A node keeps 4,096 disputes and 1 GiB | Any disk has a bound. Room is shared among the accused, and one dispute convicts. [The day's limit is gone](../../bugs/checks/dispute-lapses-after-a-day.md) |
| An engine with no referee convicts nobody | Another build's output differs honestly. Its disputes now wait for a referee |
| Failed bytes are barred for a day | After that they need the same source sent again, and a worker that makes them again. That is a new wrong output, which could as well be any other, and has its own draw |
| A ban's 10 s count from the referee's finding | See above |
| They fail if the referee reaches nobody | Nobody else can know |
| A paused worker reads a task late, and a paused gateway's kernel sends one late | The task left in time. A process that is stopped cannot act |
| A new key with a new bond gets work again | Nobody vouches for workers, so a new key cannot be told from a stranger's. It costs the bond, and its first 20 jobs are checked. To ban the operator would convict its honest workers |

## What the audit excused

| | Now |
|---|---|
| A task that is read up to 5 s after a ban's 10, on a link that was cut or full | Deleted. A gateway [ends such a link in time](../../bugs/checks/longest-way-of-a-ban.md) |
| One worker's wrong output, whose differing result may have been lost | [Fixed](../../bugs/checks/lost-copy-leaves-one-workers-word.md), and deleted for an honest run that was under way at the same gateway |
| The same, if two workers had agreed | It stays. It takes a gateway with no referee that has room, and the only other course is [to list nothing](../../bugs/checks/listing-commits-after-finding.md), so that one frozen worker and one dead referee make gaps |
| The same, if the other run was at another gateway, was a cheat's, or began after the listed output was made | It stays. The record cannot show whether that result reached a gateway in time. The scheduler's [simulation](simulated-cheats.md) knows, and excuses nothing |
