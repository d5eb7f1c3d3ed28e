# A second read asked open writers one at a time

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** With 3,000 open transactions on a key or span, the first read took about 20 ms and each later one about 9 s.

**Cause.** A lock was put on the list of coordinators to ask only once. An open writer's answer covers only the reads before it, so later reads asked
just their current blocker. A read within a transaction, which asks for no such answer, used up the list in the same way.

**Fix.** Each transaction records whether an answer is outstanding. A read outside a transaction whose blocker has none lists all such blockers of the key.

**Test.** `TestEveryReadAsksAllOpenWritersAtOnce`: 465 ms for 200 writers at dec039d, against a limit of 30 ms. The finder's script exits 0, with 11 to 15 ms per read.

**Cost.** None was measured.
