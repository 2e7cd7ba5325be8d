# The cut-off gateways of an emptied cell served a deleted channel

An outside test found it. A cell's site was cut off, and staff emptied the cell, which waited 340 s. A deletion and a turn to private then succeeded, and the site's three gateways went on serving both channels.

The 340 s cover listing. But gateways that vouch for each other serve for 10 minutes, and takedowns counted only the heir's gateways.

The emptying now records which gateways it only waited for. A takedown of a channel that has been in a lost cell, and each revocation of a key, also counts that cell's witnesses. Those that staff have declared dead, or that have started in another cell, are gone. The leader keeps the lost cell's list until it has run empty.

If the cell's nodes live on, its gateways also took their playlists' word for who may watch, with no limit. From 330 s without the money group, when the cell may have an heir, they now need the witnesses too. `TestACellsOwnPlaylistLetsNobodyInOnceStaffMayHaveEmptiedTheCell` shows that. It costs viewers the last playlist of a cell that is only cut off, after 10 minutes.

Making `cell empty` wait 10 minutes would have been one line. It would keep every channel of the cell off air for 270 s more, to spare the few that are taken down in that time a "not confirmed".
A new leader of the money group counts the 10 minutes afresh. A cell that is emptied before `finalize` to version 9 records no gateways, so the bug stays until then.

`TestATakedownCountsAnEmptiedCellsGatewaysThatWereOnlyWaitedFor` has the rules. Only the outside test's script shows them on real gateways, since that takes seven minutes.
