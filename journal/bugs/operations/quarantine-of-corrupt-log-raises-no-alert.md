# A quarantine at a start raised no alert

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** A node with a corrupt `log/MANIFEST` set its data aside and rejoined. No event counted that.

**Cause.** The alert used `rollback_detected`, which only a running node counts.

**Fix.** The function that moves the data counts `data_quarantined`, and the alert uses that.

**Test.** The server's test of replaced stores requires the event for each kind of damage.
