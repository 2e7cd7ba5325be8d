# A take-over sent an encoder to a closed port

**Found by** a tester.

**How it showed.** `--take-over` with another `ingest.rtmp` asked Enhanced RTMP encoders to dial the old port again. One that obeyed was lost.

**Cause.** The old process did not know which ports its successor had kept.

**Fix.** It first dials the address at which the encoder came, and asks only if something listens there. A word in the hand-over would have missed a successor of the last release, and one that has died since.

**Test.** `TestAnEncoderIsNotAskedToRedialAClosedPort`.

**Cost.** One empty connection for each such encoder.
