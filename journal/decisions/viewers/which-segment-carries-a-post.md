# A posted item waits for a segment that has every rung

Replaced in part by [one timeline of breaks](one-timeline-of-breaks.md).

**The problem.** [Items were lost](../../bugs/viewers/post-is-lost-in-a-partial-listing.md) to the viewers of any rendition that their segment lacked. The options were weighed by reading, and only the last was built.

| Option | Why not, or why |
|---|---|
| Track each item by rendition, and put it later into those that missed it | A seal has one list of cues for the segment, so the proof's format would change. A viewer who changes rung would get an item twice or never |
| Always wait for every rung | A shortage can take the top rung for minutes. Nobody would get an item meanwhile, and calls would get 429 once 64 wait. That is worse than the bug |
| Have the group and the gateway each judge whether a listing is whole | They can differ in their ladder, or in the active version. An item would then be lost or listed twice |
| **Wait for every rung, but for no more than 15 partial segments in a row. The group says which renditions count, and the `Decide` says what was sealed** | Short stalls lose nothing. After 30 s a missing rung has no viewers, and items go to the pictures that are still made |

Sound alone never ends the wait on a channel that has rungs, so items outlast an outage of all workers as they do gaps. Breaks do not wait, since every rendition's playlist has their tags, gap or not.

A post is now in one of three states (`playlist/carriers.go`): waiting, given to a position, or listed. Only positive word makes it listed: its id in the `Decide`, or its mark in the entry.

**What is left.**

- A rung that is missing for over 30 s never gets the items of that time, in its recording either.
- An encoder's own ID3 stays at its timestamp, so a rendition that lacks that segment lacks the tag.
- With low latency, a rendition can have a whole segment whose last part is a gap. Viewers of parts then miss its items. So do all viewers of a rendition that is withdrawn.
- An encoder's marks still reach the group only in listings, and are not yet matched by event.
