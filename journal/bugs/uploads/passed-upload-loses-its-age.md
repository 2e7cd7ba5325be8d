# An upload that is passed to another cell loses its age

**Open.** It was found by an outside check of the promises.

**Seen.** A gateway of cell 1 was paused twice for 10 s, with six uploaders. Three of them had channels in cell 0, and 14 of their files were listed 6 to 10 s after they had reached the machine. The other three, in its own cell, got gaps, as P2 says.
In another run one file was listed after 15.9 s. Every file was in order, and no gap that had been shown was filled.

**Cause.** `othercells.Proxy.pass` sends the request on as it is. The gateway of the other cell takes it for one from an encoder, and dates it by its own socket.
Within a cell, `upload.Server.forward` sends the age in two trailers.

**What a cure needs.** The proxy must date the last byte as `dateLastByte` does, which takes the process's record of its own pauses. It must send the trailers with each try and each hop.
Trailers need a body of no stated length, and a file of no stated length gets a head start, so `Tombola-Unsized` must go too. The receiver must believe these from a passed request, and never from the public port.

**Test.** `TestAnUploadThatIsPassedToAnotherCellKeepsItsAge` is marked. It uses a real socket, since only the kernel can date a request that lay unread.
