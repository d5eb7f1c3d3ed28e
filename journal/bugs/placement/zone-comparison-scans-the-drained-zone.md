# The comparison of the zones could scan the drained zone

**Found by** a model that wrote none of the code, attacking the [rewritten procedure](zone-comparison-empties-the-only-complete-zone.md) on real processes.

**Symptom.** The node of zone a paused for 3 s during its scan. The three files were equal, although that zone lacked 127 rows.

**Cause.** A drained node still wins elections, and returns the leases seconds later. The procedure checked them only before and after the scan.

**Fix.** A scan counts only if no running node has restarted, started an election or transferred a lease meanwhile, which its metrics show. Every change of leader begins with one of those two events.

**Test.** The finder's script was run once with the command of the manual. Of six scans with a pause, the earlier rule accepted all, of which two had the other zone's rows. The new rule rejected those two and one more,
and no scan without a pause. The procedure then repaired all 221 missing rows. No code changed, and CI does not run the procedure.

**Cost.** Any election repeats the scan, or its current span.
