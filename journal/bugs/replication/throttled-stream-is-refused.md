# A move at a low copy rate never finished

**Found by** simulation seed 7200090 of c677dd63.

**Symptom.** A learner kept its row gaps for the rest of the run. It asked each voter in turn for the same rows.

**Cause.** The learner needed key lists, so it replaced each stream with one that has them. The rate limit delayed that stream's first request beyond the interval of the probes.
The source refused the probe of a stream that it did not know, and the next source started without key lists again.

**Fix.** A stream of rows sends no probe and has no timeout before its first request.

**Test.** `TestSourceRefusesNoStreamOfASlowMove` had 5 refusals without the fix. The seed passes with it.
