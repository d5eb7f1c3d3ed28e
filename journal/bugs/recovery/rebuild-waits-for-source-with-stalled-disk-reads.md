# A rebuild waited for a source whose disk stalled on reads

**Found by** a model that wrote none of the code, trying other systems' bug reports.

**How it showed.** An emptied node was still catching up after 60 s, although the healthy leaseholder had all rows.

**Cause.** The source answered each probe with "pending", which reset the stream's only timeout.

**Fix.** If one chunk is pending for 5 s and another source exists, the receiver asks that one. The timeout doubles each time, so a stream finishes even if all
sources are that slow. The receiver remembers the sources that it has asked. A counter would select the same one again when their order changes,
as it does once [the stalled node counts as slow](../replication/leaseholder-with-stalled-disk-reads-keeps-leases.md).

**Test.** `TestRowsComeFromTheLeaderIfTheOtherFollowerCannotReadThem` failed before the fix. In the finder's script the node was ready after 9 s.

**Cost.** The abandoned stream's rows are copied again.
