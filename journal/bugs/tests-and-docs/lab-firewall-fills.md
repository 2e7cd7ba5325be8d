# The lab's firewall dropped new connections, and the run was called sound

**Found by** an outside test of overload.

**How it showed.** In a run with any cut, link or site, readers who dialled over 2,200 times a second made every node's new connections fail. A restarted gateway took 41 and 60 s to serve, and the audit reported P2 and P10. Large runs with cuts from before this change may have been misled in the same way.

**Cause.** The firewall marks connections in the kernel's table, which holds 262,144. It kept each closed one for 120 s. Nothing read the table's drops.

**Fix.** A closed connection is kept for 2 s, and one that was reset for 15 s. The lab reads the kernel's counts at the end, and a run with any overflow is unsound. The table's size is a setting of the whole machine, so the lab leaves it alone.

**Cost.** If a connection is reset during a cut, and the end that missed the reset then sends nothing for 15 s, its next packet can cross the cut and draw another reset. Results from several hosts are merged without this count.

**Tests.** `TestOverflowsOfAllCoresAddUp`, `TestAFullFirewallMakesARunUnsound`. Filling the table takes 100 s of four cores, so only the finder's script tries the timeouts.
