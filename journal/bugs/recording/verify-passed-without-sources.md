# `verify` passed an export with all its sources removed

**Found by** an outside test. It failed if one was removed.

**Cause.** An absent folder was taken for no sources.

**Fix.** An export always has the folder and its signed index, even an empty one. It also has `sources.txt`, which is written before the wait for the sources. With that file and no folder, `verify` fails. With neither, it says that the sources were not checked.

Our first try failed any recording with gaps and no folder. That missed sources with no gap, such as an overload's. It also failed the exports of `6ed46092`, which a test of stored data caught.

**Tests.** `TestVerifyFindsEveryChangeToKeptSources`, `TestARecordingWithNoEntryOrNoGapExportsItsSourcesAndVerifySaysIfTheyAreGone`.

**Cost.** Someone who removes both gets a pass with a remark. The manifest cannot name the sources, since they may come after it is signed.
