# A gateway that missed a large import never caught up

**Seen.** In an outside test a gateway was paused while 100,000 channels were made. It then asked for all of them every 2.5 s, and never got them in time.

**Cause.** `Sync` had no pages. A gateway also counted each channel as 2 KB, though a record can have over 40.

**Fix.** `Sync` has pages of 1 MiB, each with its own 2.5 s. A gateway gathers them, keeps them through failed calls, and applies all with the last, so its copy is always the ledger at one version. Applying each page was rejected: a copy would be partly new, and the version that it reports releases takedowns. Channels are counted by their bytes, on the shelf and in those pages. The same test now serves again after 8 s.

**Test.** `TestAGatewayCatchesUpWithMoreThanItsLinkCarriesInOneRead`, `TestLargeChannelsStayWithinAShelfsMemory`, and `TestPagesAddUpToWhatTheLedgerHadAtTheLast`, in which the ledger changes between pages.

**Cost.** A round trip for each MiB. A gateway holds fewer channels if their records are over 1 KB. Either side may be of the last release, and then there are no pages.
