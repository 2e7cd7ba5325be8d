# After a restore, a cell obeyed a revoked admin

An outside test found it, with 10,000 channels: for about a second, a revoked admin's key was taken, and removed one of the cell's nodes.

After a restore a cell's mirror starts empty, and copies the catalog page by page. Revoked keys came back with their pages, and until then a key that the mirror lacked was taken for one that is not revoked.

The cell's own log has every revocation that has returned, and no restore clears it. A cell's nodes now refuse a key that is in either, at a new connection, at each read index, and in the list that they give their peers.
Other readers of the mirror's revocations were checked: a verdict's referee and the cell's own calls used the cell's list already, and a recorder's calls pass the same checks of its key.

`TestACellRefusesARevokedKeyWhileItsMirrorStartsOver` shows it. It changes no format.
