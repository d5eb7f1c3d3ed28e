# A contended batch took over a second without a fault

Found by seed 2400151, the only failure of the seeds 2400001 to 2402000 at e04a67e. **It is open.**

**Symptom.** A batch got its failed condition after 1.03 s of virtual time. The simulation allows 1 s without a fault.

**Known so far.** The scenario has one key of each kind, several hundred requests per second, 5 ms between zones and frequent handovers. Other requests are answered meanwhile. Which wait
held this batch was not traced, and no fix was tried. `-seed 2400151 -trace-file FILE` shows it as request 51332.

**Test.** `TestContendedBatchBesideHandoversFinishesWithinASecond` is expected to fail.
