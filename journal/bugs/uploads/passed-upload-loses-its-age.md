# An upload that is passed to another cell loses its age

It was found by an outside check of the promises.

**Seen.** A gateway of cell 1 was paused twice for 10 s, with six uploaders. Three of them had channels in cell 0, and 14 of their files were listed 6 to 10 s after they had reached the machine. The other three, in its own cell, got gaps, as P2 says.
In another run one file was listed after 15.9 s. Every file was in order, and no gap that had been shown was filled.

**Cause.** `othercells.Proxy.pass` sends the request on as it is. The gateway of the other cell takes it for one from an encoder, and dates it by its own socket.
Within a cell, `upload.Server.forward` sends the age in two trailers.

**Fix.** The proxy's path for uploads is deleted. [One forwarder](../../decisions/ingest/one-forwarder.md) carries them within a cell and between cells.

**Test.** `TestAnUploadThatIsPassedToAnotherCellKeepsItsAge`, which was marked. It uses a real socket, since only the kernel can date a request that lay unread.
