# A handover is requested and refused without end

**Open.** Found by simulation seed 5051490, the only failure among 2,000 at b303131.

**Symptom.** For a minute after the last fault, placement requests a handover from group 5 to group 16 about four times per second. The target accepts each dry run. The source appends one entry,
gets no confirmation of a freeze, and reports a refusal 60 ms later.

**Cause.** Not traced, and no fix was tried. The seed has group merges and splits, decommissions and the return of a retired node. It also fails at e921692. It passes at 3e7553f, which may only be another schedule.

**Test.** `TestHandoversSettleAfterTheFaultsEnd` is an expected failure. It should become a directed script once the cause is known.
