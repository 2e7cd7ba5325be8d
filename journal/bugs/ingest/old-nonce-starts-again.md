# An old start that was repeated began a second broadcast

**Found by** two testers. After eight other starts, the repeat of an unsigned one threw off the sender on air.

**Cause.** A group keeps eight nonces, and 1,024 sessions. Only a signed start had a session.

**Fix.** An unsigned one has a session too, and its late repeat is `fenced`, as an early one is. It is a hash of the whole nonce, since a client may count in the last bytes.

**Test.** `TestAnOldStartThatIsRepeatedBeginsNoSecondBroadcast`.

**Cost.** Up to 8 KiB for such a channel. A start is still forgotten after 1,024 others.
