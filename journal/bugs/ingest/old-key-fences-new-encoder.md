# An encoder with a rotated key threw the new one off

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** An encoder that had connected before the rotation sent its first keyframe 8 s after it, and fenced the encoder with the new key.

**Cause.** An admitted encoder was not authorized again at its start.

**Fix.** Every start checks the key against a fresh registry. It also connected before its successor. See [the rule for starts](senders.md).

**Test.** The transcript `senders.txt`, in the playlist package.

**Cost.** It is given with that design.
