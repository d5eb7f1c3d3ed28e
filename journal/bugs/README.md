# Journal of bugs

One entry per bug: its symptom, cause, fix and test. The open ones are among the [known issues](../../docs/known-issues.md).
The [design decisions](../README.md) have their own index.

## Transactions

- [Two adds on one key committed against their order in real time](transactions/adds-commit-against-real-time.md)
- [Adds starved the commit of a scanning transaction](transactions/adds-starve-commit-after-a-scan.md)
- [Adds starved a put on slow disks](transactions/adds-starve-put-on-slow-disks.md)
- [Adds starved a transaction with many reads](transactions/adds-starve-transaction-with-many-reads.md)
- [Adds starved a writer of two keys](transactions/adds-starve-writer-of-two-keys.md)
- [An ambiguous commit landed after a read had missed it](transactions/ambiguous-commit-lands-after-read.md)
- [A delayed batch without an ID landed at any time on a stream](transactions/batch-without-id-lands-late-on-a-stream.md)
- [A blocked scan aborted commits outside its span](transactions/blocked-scan-aborts-commits-outside-its-span.md)
- [A busy leaseholder was reported as unavailable](transactions/busy-leaseholder-reported-as-unavailable.md)
- [A canceled batch that waited as a duplicate was retried, and committed](transactions/canceled-duplicate-is-retried.md)
- [An accepted `min_cluster_time` broke the clock](transactions/cluster-time-at-clock-limit-hides-commits.md)
- [A commit after a majority loss locked healthy keys](transactions/commit-after-majority-loss-locks-healthy-keys.md)
- [A commit without an ID landed long after its call had ended](transactions/commit-without-id-lands-after-its-call.md)
- [GetOutcome reported a committed read-only transaction as aborted](transactions/committed-read-only-transaction-has-outcome-aborted.md)
- [A concurrent duplicate was told "aborted by recovery"](transactions/concurrent-duplicate-reported-as-unavailable.md)
- [A transfer was reported as declined, and the money then moved](transactions/conditional-writes-do-not-settle-ambiguous-commit.md)
- [The read that confirms a failed condition had no memory budget](transactions/confirming-read-has-no-memory-budget.md)
- [A contended batch took over a second without a fault](transactions/contended-batch-exceeds-a-second.md)
- [A coordinator that was cut off from one group held locks for seconds](transactions/cut-off-coordinator-holds-locks-for-seconds.md)
- [A damaged page token was accepted](transactions/damaged-page-token-is-accepted.md)
- [Two transactions deadlocked behind a stream of adds](transactions/deadlock-behind-add-stream.md)
- [A decline aborted younger open adds, and waited for older ones](transactions/decline-aborts-or-waits-for-open-adds.md)
- [A decline after a read of a hot key conflicted until its deadline](transactions/decline-after-hot-read-conflicts-until-deadline.md)
- [A declined transfer waited for another transaction's add](transactions/declined-transfer-waits-for-an-open-add.md)
- [A burst of large gets delayed small ones, and was not shed](transactions/deferred-reads-are-never-shed.md)
- [The end of a pending add stalled all replicas](transactions/end-of-a-pending-add-stalls-all-replicas.md)
- [The end of a term left pending Decides unanswered](transactions/end-of-term-leaves-decides-unanswered.md)
- [An expiring deletion caused a conflict without a writer](transactions/expiring-deletion-conflicts-without-a-writer.md)
- [A reverse scan returned a row out of order](transactions/reverse-scan-returns-a-row-out-of-order.md)
- [A failed condition ignored the transaction's scans](transactions/failed-condition-ignores-scanned-spans.md)
- [A failed condition was reported as LIMIT_EXCEEDED](transactions/failed-condition-reported-as-limit-exceeded.md)
- [GetForUpdate took no lock after a Get of the same key](transactions/get-for-update-after-get-takes-no-lock.md)
- [An ID committed after its message had exceeded the element limit](transactions/id-commits-after-element-limit-error.md)
- [An ID committed after the definite PERMISSION_DENIED](transactions/id-commits-after-permission-denied.md)
- [IDs that differed only in their incarnation shared an outcome](transactions/ids-that-differ-in-their-incarnation-share-an-outcome.md)
- [One late wall clock shortened the retention](transactions/late-wall-clock-shortens-retention.md)
- [A forwarded commit was ambiguous without lost contact](transactions/forwarded-commit-is-ambiguous-with-contact.md)
- [A limited scan failed on a range beyond its page](transactions/limited-scan-fails-on-range-beyond-its-page.md)
- [A scan with a limit of 1 fetched a large row from each of 256 ranges](transactions/limited-scan-fetches-a-row-of-each-range.md)
- [A limited scan for update followed a moving first row](transactions/limited-scan-for-update-follows-a-moving-head.md)
- [A scan with a limit took a page for each own deletion](transactions/limited-scan-takes-a-page-per-own-delete.md)
- [Narrow scans for update starved a wide one](transactions/narrow-scans-starve-a-wide-scan-for-update.md)
- [One expired read made a draining queue reject every commit](transactions/expired-read-counts-as-overload.md)
- [One locked key stalled all other keys of a coordinator](transactions/one-locked-key-blocks-unrelated-keys.md)
- [One follower's slow disk failed transactions of 500 writes](transactions/one-slow-disk-stalls-500-write-transactions.md)
- [One write kept all reservations of a dead coordinator's transaction](transactions/one-write-keeps-a-stale-transactions-reservations.md)
- [`OpenSnapshot` with too many spans closed every connection](transactions/open-snapshot-with-too-many-spans-closes-every-connection.md)
- [No outcome was reported on slow disks](transactions/outcome-never-answers-on-slow-disks.md)
- [GetOutcome confused IDs that differ only in their record keys](transactions/outcome-of-id-with-another-record-key.md)
- [An overdue read-only commit was ambiguous](transactions/overdue-read-only-commit-is-ambiguous.md)
- [The overwrite of a transaction's own old add conflicted](transactions/overwrite-of-an-own-old-add-conflicts.md)
- [A transaction's own old add let other adds starve it](transactions/own-add-lock-lets-adds-starve-its-transaction.md)
- [A transaction ignored the timestamp of a page token](transactions/page-token-in-transaction-ignores-its-timestamp.md)
- [A partial partition aborted every open transaction across it](transactions/partial-partition-aborts-every-open-transaction.md)
- [A partial partition kept the lock of an aborted transaction](transactions/partial-partition-keeps-an-aborted-lock.md)
- [A partition between two whole groups kept a lock](transactions/partition-between-two-groups-keeps-a-lock.md)
- [A paused node started a commit without an ID late](transactions/paused-node-starts-commit-without-id-late.md)
- [A commit that a store's backlog postponed blocked its keys in other groups](transactions/postponed-prepare-keeps-locks-in-other-groups.md)
- [A read aborted an overwrite that waited for sums](transactions/read-aborts-overwrite-that-waits-for-sums.md)
- [A read aborted stalled transfers one at a time](transactions/read-aborts-stalled-transfers-one-at-a-time.md)
- [A read-only commit shared its timestamp](transactions/read-only-commit-shares-its-timestamp.md)
- [A read waited for an open writer through a staged transfer](transactions/read-waits-for-an-open-writer-through-a-staged-transfer.md)
- [A read waited for later locks after a lease move](transactions/read-waits-for-later-locks-after-a-lease-move.md)
- [Reads aborted the open transactions of a slow coordinator](transactions/reads-abort-transactions-of-a-slow-coordinator.md)
- [A record listed every scanned range](transactions/record-lists-every-scanned-range.md)
- [A repeated condition exhausted the memory of all replicas](transactions/resent-condition-exhausts-replica-memory.md)
- [A stale reservation after an add stayed exclusive](transactions/reservation-after-an-add-stays-exclusive.md)
- [A dead coordinator's reservation waited for an unavailable group](transactions/reservation-waits-for-unavailable-record.md)
- [Retries that need an unreachable group starve a healthy key](transactions/retries-starve-a-healthy-key.md)
- [A reverse scan put the record in a range that it did not read](transactions/reverse-scan-puts-record-in-unread-range.md)
- [Saturated cores made commits ambiguous](transactions/saturated-cores-make-commits-ambiguous.md)
- [A scan of a hot span conflicted until its deadline](transactions/scan-of-a-hot-span-conflicts-until-its-deadline.md)
- [A scan made no progress over invisible rows](transactions/scan-page-makes-no-progress-over-invisible-rows.md)
- [A queue of scans for update refused scans of a disjoint span](transactions/scan-queue-refuses-unrelated-span.md)
- [A scan with long bounds aborted commits outside its span](transactions/scan-with-long-bounds-aborts-commits-outside-its-span.md)
- [A second read asked open writers one at a time](transactions/second-read-asks-open-writers-one-at-a-time.md)
- [A long transaction committed after the deadline of its context](transactions/slow-cluster-time-commits-after-context-deadline.md)
- [The span locks of a commit filled one entry](transactions/span-locks-of-a-commit-fill-one-entry.md)
- [Span locks starved GetForUpdate](transactions/span-locks-starve-get-for-update.md)
- [Two stalls made a busy client refuse commits for good](transactions/stale-round-trip-estimate-refuses-commits.md)
- [A sum backlog deadlocked two lagging replicas](transactions/sum-backlog-deadlocks-two-lagging-replicas.md)
- [The waiting requests of a dead coordinator locked a key in turn](transactions/waiters-of-dead-coordinator-lock-key-in-turn.md)
- [Adds that waited on a bound had no queue limit](transactions/waiting-adds-have-no-queue-limit.md)
- [Waiting batches kept a node from reading their lock holder's commit](transactions/waiting-batches-block-the-commit-of-their-lock-holder.md)
- [The waiting Prepares of one transaction took quadratic time](transactions/waiting-prepares-take-quadratic-time.md)
- [A write landed past its deadline on a lagging clock](transactions/write-lands-past-deadline-on-lagging-clock.md)
- [A wide scan was slow without a fault](transactions/wide-scan-is-slow-without-a-fault.md)
- [Batches of puts stayed collapsed after a pause](transactions/batches-stay-collapsed-after-a-pause.md)
- [Transfers beside locking transactions stayed collapsed after a pause](transactions/transfers-beside-locking-transactions-stay-collapsed.md)
- [Scans of 700 rows kept failing after a pause](transactions/scans-stay-collapsed-after-a-pause.md)
- [Scans in transactions stayed collapsed after a pause](transactions/scans-in-transactions-stay-collapsed.md)
- [Hung transactions of a live client blocked a key in turn](transactions/hung-transactions-block-a-key-in-turn.md)
- [Continuous lease moves starved scans of busy keys](transactions/lease-moves-starve-scans.md)
- [The conflict limit outlasted its conflicts by over 2 s](transactions/conflict-limit-ends-late.md)
- [A rollback after a long lock wait aborted slow transactions in its queue](transactions/rollback-counts-as-a-hung-holder.md)
- [Hung transactions with a short idle timeout blocked a key in turn](transactions/short-idle-timeouts-block-a-key-in-turn.md)
- [Hung Python transactions still blocked a key in turn](transactions/retried-waiters-block-a-key-in-turn.md)
- [The short idle limit aborted other waiters of a live client](transactions/idle-limit-aborts-unrelated-waiters.md)
- [Scans of 20 rows on a busy account took seconds](transactions/small-scans-of-a-busy-account-take-seconds.md)
- [Scans of 20 rows timed out long after a failover](transactions/small-scans-time-out-after-a-failover.md)
- [Gets of 250 busy accounts kept the cluster collapsed after a pause](transactions/large-gets-stay-collapsed-after-a-pause.md)
- [Gets of slow groups delayed the large gets of healthy groups](transactions/slow-groups-delay-large-gets-of-healthy-groups.md)
- [Transfers with a slow group made the large gets of healthy keys fail](transactions/slow-transfers-make-healthy-gets-fail.md)
- [A small scan without a limit was bulk work](transactions/small-scan-without-a-limit-is-bulk-work.md)
- [Idle transactions that filled a lock budget escaped the blocking limit](transactions/idle-transactions-fill-a-lock-budget.md)
- [The validation of a large scan suspended the blocking limit](transactions/validation-suspends-the-blocking-limit.md)
- [Forwarded transactions of a paused client block a key in turn](transactions/forwarded-transactions-of-a-paused-client-block-a-key-in-turn.md)
- [One slow result delayed a page of a scan](transactions/one-slow-result-delays-a-page.md)

## Replication

- [A crash could lose half of a copy's progress](replication/crash-loses-half-of-a-copy.md)
- [Lease moves sustained the backlog of a stall](replication/lease-moves-sustain-a-backlog.md)
- [A node that lacked CPU time regained its leases while it was idle](replication/starved-node-regains-its-leases.md)
- [A distant leader held promises without a lease](replication/distant-leader-holds-promises-without-a-lease.md)
- [An election timed out before its round trip](replication/election-times-out-before-its-round-trip.md)
- [A leaseholder that is frozen with its clock served stale reads](replication/frozen-leaseholder-serves-stale-reads.md)
- [An incoming voter with the longest log blocked the election](replication/incoming-voter-with-the-longest-log-blocks-election.md)
- [A learner behind a slow link was never promoted](replication/lagging-learner-is-never-promoted.md)
- [A large commit on a slow link deposed healthy leaders](replication/large-commit-on-slow-link-deposes-leaders.md)
- [Later large writes kept a stalled leader](replication/later-large-writes-keep-a-stalled-leader.md)
- [A learner escaped the repair of its group](replication/learner-escapes-a-repair.md)
- [A leader that could not replicate kept its leases](replication/leader-that-cannot-replicate-keeps-its-leases.md)
- [A leaseholder whose disk stalled on reads kept its leases](replication/leaseholder-with-stalled-disk-reads-keeps-leases.md)
- [Leases lapsed on equally slow disks](replication/leases-lapse-on-equally-slow-disks.md)
- [Over 2,048 term changes could leave rows on the leader alone](replication/many-term-changes-leave-rows-on-the-leader.md)
- [No election finished on a slow disk](replication/no-election-finishes-on-a-slow-disk.md)
- [One late response marked a distant follower as lagging](replication/one-late-response-marks-a-distant-follower.md)
- [An outgoing voter left before its unlisted followers knew of its removal](replication/outgoing-voter-leaves-before-unlisted-followers-know.md)
- [An outgoing voter with the longest log blocked the election](replication/outgoing-voter-with-the-longest-log-blocks-election.md)
- [A partial partition during a move blocked the election](replication/partial-partition-during-move-blocks-election.md)
- [A removed voter supported a leader without a quorum](replication/removed-voter-supports-a-leader-without-a-quorum.md)
- [Retries arrived while the lease had lapsed](replication/retries-arrive-while-the-lease-has-lapsed.md)
- [Routers did not find a leaseholder that no listed replica followed](replication/router-misses-unlisted-leaseholder.md)
- [Two slow syncs postponed the election](replication/two-slow-syncs-postpone-the-election.md)
- [A wrong copy became a leaseholder](replication/wrong-copy-becomes-a-leaseholder.md)
- [Key lists could delete the last copy of a row](replication/key-lists-delete-the-last-copy-of-a-row.md)
- [A row on which the replicas were known to differ was served](replication/unresolved-row-is-served.md)
- [An unresolved row was still served after the finalization](replication/unresolved-row-is-served-after-the-finalization.md)
- [`upgrade finalize` succeeded while all voters of a differing group were down](replication/finalization-succeeds-without-a-differing-group.md)
- [A waiting copy brought back disputes that the operator had decided](replication/copy-brings-back-decided-disputes.md)
- [A catch-up deleted the last copy of a row](replication/key-list-deletes-the-last-copy.md)
- [One unresolved row and a long absence made a group refuse new keys](replication/one-dispute-turns-off-all-key-lists.md)
- [`GetOutcome` answered from an outcome on which the replicas differ](replication/disputed-outcome-is-answered.md)
- [A limited scan was refused for a row after its last one](replication/limited-scan-is-refused-before-a-dispute.md)
- [A replica that caught up under heavy writes stored them twice](replication/catch-up-stores-applied-rows-twice.md)
- [A move at a low copy rate never finished](replication/throttled-stream-is-refused.md)
- [A restart during a pending move deleted the last copy of a row](replication/pending-move-deletes-the-last-copy.md)
- [After an upgrade, a lost node was rebuilt only after the repair delay](replication/lost-voter-waits-for-the-repair-delay.md)
- [A blocked move kept a group from replacing a lost voter](replication/blocked-move-delays-a-repair.md)
- [The evacuation of an exhausted disk deleted the last copy of a row](replication/evacuation-deletes-the-last-copy.md)
- [A rebuilt leader removed the voter with the last copy of a row](replication/rebuilt-leader-removes-the-last-copy.md)
- [A decision deleted the last copy of a row on an exhausted disk](replication/decision-deletes-the-last-copy.md)
- [A lost row stayed missing for as long as a voter was down](replication/first-comparison-waits-for-a-stopped-voter.md)
- [A node that was upgraded during a long stop made the majority refuse intact keys](replication/kept-rows-are-refused-by-the-majority.md)
- [`upgrade finalize` never ended while an unresolved row blocked a move](replication/blocked-move-prolongs-the-finalization.md)
- [The progress of a copy's comparison survived a rollback](replication/comparison-survives-a-rollback.md)
- [Background verification never got past ascending keys](replication/verification-never-passes-ascending-keys.md)
- [A planned lease move lost the predecessor's vote beside a stopped voter](replication/lease-move-loses-its-deferred-vote.md)

## Restarts, copies and lost nodes

- [An abandonment ignored a survivor's lost rows](recovery/abandon-ignores-lost-rows.md)
- [An abandonment reported an only copy after it had become final](recovery/abandon-proceeds-past-an-only-copy.md)
- [`node abandon` took a running move for an only copy](recovery/move-looks-like-an-only-copy.md)
- [An abandonment missed slow heartbeats](recovery/abandonment-misses-slow-heartbeats.md)
- [Two-pass copies of two killed nodes lost a commit](recovery/copies-of-two-killed-nodes-lose-a-commit.md)
- [A copy waited for a receiver that had died](recovery/copy-waits-for-silent-receiver.md)
- [A log-only store without its mark served missing rows](recovery/copy-without-rows-lost-mark-serves-missing-rows.md)
- [A delayed heartbeat reply hid a rollback](recovery/delayed-heartbeat-reply-hides-a-rollback.md)
- [A delayed request abandoned a node that had returned](recovery/delayed-request-abandons-returned-node.md)
- [A forgotten node kept running after its ID was reissued](recovery/forgotten-node-shares-a-reissued-id.md)
- [An incomplete copy of a killed node was accepted](recovery/incomplete-copy-of-killed-node-is-accepted.md)
- [An interrupted start forgot its discontinuity](recovery/interrupted-start-forgets-its-discontinuity.md)
- [A killed node without its shared memory waited for the third node](recovery/killed-container-waits-with-live-majority.md)
- [A log-only replica retained entries that all voters had](recovery/log-only-replica-retains-replayed-entries.md)
- [A log-only replica truncated the second copy of commits](recovery/log-only-replica-truncates-second-copy.md)
- [A moved node displaced the running node at its previous address](recovery/moved-node-displaces-running-successor.md)
- [A new group waited for a dead voter after a power loss](recovery/new-group-waits-for-a-dead-voter-after-a-power-loss.md)
- [An outdated original was accepted after an abandonment](recovery/outdated-original-accepted-after-an-abandonment.md)
- [An outdated run record vouched for a snapshot](recovery/outdated-run-record-vouches-for-snapshot.md)
- [A rebuild waited for a source whose disk stalled on reads](recovery/rebuild-waits-for-source-with-stalled-disk-reads.md)
- [A rejected copy cost the original its vote](recovery/rejected-copy-costs-the-original-its-vote.md)
- [A decommissioned or abandoned node rejoined after damage](recovery/removed-node-rejoins-after-damage.md)
- [A decommissioned node of an earlier release kept running after the finalization](recovery/decommissioned-node-outlives-the-finalization.md)
- [A decommissioned node did not sync the deletion of its data](recovery/decommission-does-not-sync-its-deletion.md)
- [The original of a moved disk was accepted after a restart](recovery/restarted-original-of-a-file-copy-is-accepted.md)
- [A stream of rows that its source restarted skipped rows](recovery/restarted-row-stream-skips-rows.md)
- [A rolling restart turned off the fast failover for minutes](recovery/restarts-disable-fast-failover.md)
- [The retired store of an interrupted join exited at every start](recovery/retired-store-of-an-interrupted-join-exits.md)
- [A node that returned after an abandonment cost the majority](recovery/return-after-abandonment-costs-majority.md)
- [A rolled-back node that missed an abandonment cost the majority](recovery/rolled-back-node-that-missed-abandonment-costs-majority.md)
- [A restored volume passed as current without its run number](recovery/run-number-guard-fails-open.md)
- [Short interruptions restarted a stream of rows](recovery/short-interruptions-restart-a-row-stream.md)
- [A repaired loss let two outdated disks serve](recovery/stale-loss-mark-lets-two-outdated-disks-serve.md)
- [A survivor that started after an abandonment quarantined itself](recovery/survivor-started-after-abandonment-quarantines-itself.md)
- [Two members stayed at one address](recovery/two-members-stay-at-one-address.md)
- [Two outdated disks confirmed each other](recovery/two-outdated-disks-confirm-each-other.md)
- [Two intact volumes that returned to their earlier hosts stopped the cluster](recovery/volumes-returned-to-earlier-hosts-stop-the-cluster.md)

## Storage

- [An abandonment relied on an unreadable table](storage/abandon-ignores-unreadable-table.md)
- [Added nodes freed no space on full disks](storage/added-nodes-free-no-space-on-full-disks.md)
- [Added nodes got no data beside an exhausted disk](storage/added-nodes-get-no-data-beside-exhausted-disk.md)
- [Permanent bad sectors were taken for intermittent errors](storage/bad-sectors-taken-for-intermittent-errors.md)
- [A burst of puts passed between two disk checks](storage/burst-passes-idle-disk-check.md)
- [A voter that caught up wrote through its disk reserve](storage/catch-up-of-voter-ignores-disk-reserve.md)
- [An ended term kept its locks in memory](storage/ended-term-keeps-its-locks.md)
- [A decommission waited for a receiver with a full disk](storage/copy-waits-for-full-receiver.md)
- [A damaged key log cost a node its vote](storage/damaged-key-log-table-costs-the-vote.md)
- [A dead node could not be decommissioned beside an exhausted disk](storage/dead-node-cannot-be-decommissioned-beside-exhausted-disk.md)
- [Deletes on full disks stopped every node](storage/deletes-on-full-disks-stop-every-node.md)
- [Deletes were refused below a quarter of the reserve](storage/deletes-refused-below-a-quarter-of-the-reserve.md)
- [A drain succeeded beside a full disk](storage/drain-accepted-beside-full-disk.md)
- [An exhausted disk and a log-only node waited for each other](storage/exhausted-disk-and-log-only-node-wait-for-each-other.md)
- [Transfers to an exhausted log locked keys of healthy groups](storage/exhausted-log-locks-healthy-groups.md)
- [A full log-only replica kept growing](storage/full-log-only-replica-keeps-growing.md)
- [Intermittent read errors made all nodes quarantine intact data](storage/intermittent-read-errors-quarantine-all-nodes.md)
- [Large deletes ended a node with a small full disk](storage/large-deletes-exit-one-full-node.md)
- [A misdirected write passed the checksums of a table](storage/misdirected-table-write-passes-checksums.md)
- [The offset sample of a table took 1 MiB with long keys](storage/offset-samples-of-long-keys.md)
- [One exhausted disk refused writes under load](storage/one-exhausted-disk-refuses-writes-under-load.md)
- [One nearly full disk stopped all puts and adds](storage/one-nearly-full-disk-stops-writes.md)
- [A node's own writes overran its disk reserve](storage/own-writes-exhaust-disk-reserve.md)
- [A quarantine took the space of its rebuild](storage/quarantine-leaves-no-space-for-rebuild.md)
- [A read of a truncated table ended the process](storage/read-of-truncated-table-exits-node.md)
- [Read-only transactions used up the disk reserve](storage/read-only-transactions-fill-disks.md)
- [An outage of disk reads cost intact nodes their rows](storage/read-outage-costs-intact-nodes-their-rows.md)
- [Refused puts used up the disk reserve](storage/refused-puts-use-up-the-disk-reserve.md)
- [A refused state blocked a majority](storage/refused-state-blocks-majority.md)
- [A leader sent a refused state in a loop](storage/refused-state-is-sent-in-a-loop.md)
- [A second repair by the scrub marked intact rows as lost](storage/second-scrub-repair-marks-intact-rows-lost.md)
- [Spare log segments kept disks full](storage/spare-log-segments-keep-disks-full.md)
- [Each stalled direct stream occupied a thread](storage/stalled-direct-streams-exhaust-threads.md)
- [The store restarted for each damaged table](storage/store-restarts-for-each-damaged-table.md)
- [Two exhausted voters served no reads](storage/two-exhausted-voters-serve-no-reads.md)
- [The queue of preloads had no limit](storage/unbounded-preload-queue.md)
- [An unreadable file ended its node at each start](storage/unreadable-file-ends-node-at-each-start.md)
- [Read errors made an uncompared node give up the last copy of a row](storage/read-errors-quarantine-a-last-copy.md)
- [Read errors cost the last copy of a row while an unrelated node was stopped](storage/read-errors-beside-a-stopped-node.md)
- [An unreadable table ended its node at each start](storage/unreadable-table-ends-node-at-each-start.md)
- [A replica copy omitted rows beside large values](storage/copy-omits-rows-beside-large-values.md)
- [A software error discarded an intact store](storage/software-error-discards-an-intact-store.md)
- [A cached deletion hid a restored row](storage/cached-deletion-hides-a-restored-row.md)
- [The merge of one key's history filled the disk](storage/merge-of-one-key-fills-the-disk.md)
- [Garbage merges kept the old disks full during growth](storage/garbage-merges-keep-old-disks-full.md)
- [Small tables without overlap were never merged](storage/small-tables-are-never-merged.md)
- [A slow merge delayed garbage collection](storage/slow-merge-delays-garbage-collection.md)

## Peer network

- [A connected node declared itself isolated](network/connected-node-declares-itself-isolated.md)
- [One slow link failed transfers that a cut link served](network/degraded-links-are-not-detected.md)
- [A coordinator chose the slower of its link and its relay](network/relay-choice-is-not-kept-current.md)
- [A leader delayed its acknowledgements for a follower behind a slow link](network/leader-waits-for-a-follower-behind-a-slow-link.md)
- [Jitter aborted the open transactions of a Go client](clients/jitter-aborts-open-transactions.md)
- [A failover on slow disks made commits ambiguous](replication/failover-on-slow-disks-counts-as-unavailable.md)
- [A failover beside one slow disk made commits ambiguous](replication/failover-beside-one-slow-disk-counts-as-unavailable.md)
- [A failover took seconds over a link that had just become slow](replication/failover-over-a-newly-slow-link.md)
- [Slow syncs of random length fail a few calls](transactions/random-slow-syncs-fail-calls.md)
- [A restart on slow disks stepped cluster time, and rows expired early](replication/restart-on-slow-disks-steps-cluster-time.md)
- [A rollback of all nodes after slow syncs expired rows early](replication/rollback-after-slow-syncs-expires-rows-early.md)
- [Slow syncs beside one wrong wall clock stepped cluster time](replication/slow-syncs-beside-a-wrong-wall-clock-step-cluster-time.md)
- [One slewed clock shortened ages and retention periods](replication/slewed-clock-shortens-ages.md)
- [A slewed node with an outage still expired rows early](replication/slewed-node-with-an-outage-expires-rows-early.md)
- [A slewed node that ran alone expired rows early](replication/slewed-node-that-runs-alone-expires-rows-early.md)
- [A slew after a clock correction suspended expiry](replication/slew-after-a-correction-suspends-expiry.md)
- [One fast wall clock after crashes made a new rule expire rows early](replication/fast-wall-clock-hides-the-steps-of-crashes.md)
- [Restarts took seconds after many crashes](replication/restarts-take-seconds-after-many-crashes.md)
- [A failover at the onset of a slow link took seconds](replication/failover-at-the-onset-of-a-slow-link.md)
- [A leader with a slow link on slow disks kept its groups, and delayed aborts](replication/slow-link-on-slow-disks.md)
- [Rows expired early if their rule was set after repeated crashes](replication/rows-expire-early-after-repeated-crashes.md)
- [Slow disks refused commits whose timeout would have sufficed](transactions/slow-disks-refuse-commits.md)
- [Brief jitter of a peer hid any later jitter or packet loss](replication/peer-jitter-counts-as-load.md)
- [A node with packet loss kept its leases](network/packet-loss-is-not-detected.md)
- [Failed handshakes counted as contact](network/failed-handshakes-count-as-contact.md)
- [The follower of a deposed leader counted as a relay](network/follower-of-a-deposed-leader-counts-as-a-relay.md)
- [A long round trip counted as a silent node](network/long-round-trip-counts-as-silence.md)
- [One flipped bit in a frame's length silenced a peer connection](network/one-flipped-length-bit-silences-a-peer-connection.md)
- [Refusals reset the backoff of a client's dials](network/refusals-reset-the-backoff-of-dials.md)
- [Relayed calls flooded their relay](network/relayed-calls-flood-the-relay.md)
- [Retired nodes were dialed forever, and made a shared stall look like isolation](network/retired-nodes-are-dialed-forever.md)
- [A slow receiver counts as silent](network/slow-receiver-counts-as-silent.md)
- [Starved nodes counted as lost contact](network/starved-nodes-count-as-lost-contact.md)

## Ranges and placement

- [An abandonment ignored a voter that was under repair](placement/abandon-ignores-voter-under-repair.md)
- [A large `--groups` stopped the cluster](placement/group-count-has-no-useful-bound.md)
- [A congested zone kept its leases and served no fresh read](placement/congested-zone-serves-no-fresh-read.md)
- [A decommission was accepted without disk space for its replicas](placement/decommission-accepted-without-disk-space.md)
- [A decommission by address removed the wrong node](placement/decommission-by-address-removes-running-node.md)
- [A decommission by address selected a node that had left](placement/decommission-by-address-selects-departed-node.md)
- [The decommission of a slow node never finished](placement/decommission-of-slow-node-never-finishes.md)
- [A decommission waited for a dead receiver](placement/decommission-waits-for-a-dead-receiver.md)
- [A delayed directory change closed a cluster in use](placement/delayed-directory-change-closes-cluster.md)
- [A delayed request decommissioned an activated node](placement/delayed-request-decommissions-an-activated-node.md)
- [The directory's history branched at an abandonment](placement/directory-history-branches-at-abandonment.md)
- [A drain and two decommissions waited for each other](placement/drain-deadlocks-with-two-decommissions.md)
- [A drain waited for an aborted transaction](placement/drain-waits-for-aborted-transaction.md)
- [A join during a handover gave one directory version two contents](placement/handover-is-refused-without-end.md)
- [Held deltas made placement repeat a handover several times a second](placement/held-deltas-repeat-a-withdrawn-handover.md)
- [A log-only node replaced itself beside a drained voter](placement/log-only-node-leaves-beside-drained-voter.md)
- [A log-only replica counted as the second full copy in a move](placement/log-only-replica-counts-as-a-copy-in-a-move.md)
- [A lost directory change froze the cluster after an abandonment](placement/lost-directory-change-freezes-cluster-after-abandonment.md)
- [A lost handover leaves a range of intact groups unreadable](placement/lost-handover-strands-range-of-intact-groups.md)
- [A merge of hot keys stopped the nodes after a replica move](placement/merge-of-hot-keys-exits-node-after-replica-move.md)
- [Rate-limited moves held the fetch slots of a repair](placement/moves-hold-fetch-slots-of-a-repair.md)
- [Steady moves starved the garbage collection](placement/moves-starve-garbage-collection.md)
- [A node could not fetch the directory from a peer that it did not list](placement/no-directory-from-unlisted-peer.md)
- [A large cluster with few groups never repaired them](placement/no-repair-when-replica-cap-rounds-to-zero.md)
- [A node waited for the replicas of another zone](placement/node-waits-for-replicas-of-another-zone.md)
- [A handover with over 32 MiB of locks was frozen and cancelled repeatedly](placement/oversized-handover-repeats-its-freeze.md)
- [A pause did not stop a rebalance](placement/paused-placement-keeps-starting-moves.md)
- [A repair waited for a log-only receiver](placement/repair-waits-for-a-log-only-receiver.md)
- [The limit on replicas kept a blocked move from being cancelled](placement/replica-limit-blocks-cancelled-move.md)
- [A node with a slow disk stopped following the directory](placement/slow-disk-never-publishes-directory.md)
- [A stall of the system leaseholder restarted the repair delay](placement/stall-of-system-leaseholder-restarts-repair-delay.md)
- [The comparison of the zones emptied the only complete zone](placement/zone-comparison-empties-the-only-complete-zone.md)
- [The comparison of the zones could scan the drained zone](placement/zone-comparison-scans-the-drained-zone.md)
- [The replacement of a zone removed running nodes](placement/zone-replacement-removes-running-nodes.md)
- [Replacing a zone stalled after an interrupted move](placement/zone-replacement-stalls-after-interrupted-move.md)

## Clients

- [TypeScript's shared backoff outlasted an outage](clients/typescript-backoff-outlasts-an-outage.md)
- [A Python process crashed at its exit beside daemon threads](clients/python-crashes-at-exit.md)
- [A Python process aborted at its exit beside daemon threads that log](clients/python-aborts-at-exit-beside-daemon-threads.md)
- [An open transaction kept every answered step](clients/answered-steps-escape-memory-budget.md)
- [The attempt of a batch was still too short for its upload](clients/batch-attempt-too-short-for-its-upload.md)
- [One black-holed connection stalled requests for over 2 s](clients/black-holed-connection-stalls-requests.md)
- [A burst of large reads makes a node miss pings](clients/burst-of-large-reads-delays-pings.md)
- [A burst of large gRPC commits closed their connection](clients/burst-of-unary-commits-closes-grpc-connection.md)
- [A busy client never committed a transaction](clients/busy-client-never-commits-a-transaction.md)
- [A busy client took its own delay for silence](clients/busy-grpc-client-takes-own-delay-for-silence.md)
- [The Go client retried a canceled transaction after its idle timeout](clients/canceled-idle-transaction-is-retried.md)
- [No commit succeeded behind a load balancer](clients/client-behind-load-balancer-never-commits.md)
- [A client behind a load balancer stayed on a drained node](clients/client-behind-load-balancer-stays-on-drained-node.md)
- [A client behind a load balancer stayed on the minority side](clients/client-behind-load-balancer-stays-on-minority-side.md)
- [A client behind a load balancer stayed on a slow node](clients/client-behind-load-balancer-stays-on-slow-node.md)
- [A drained zone failed every call of a client that used host names](clients/client-never-avoids-draining-endpoint-with-another-name.md)
- [A client that vanished late in a download kept its locks](clients/client-that-vanishes-late-in-a-download-keeps-locks.md)
- [Python and TypeScript accepted a revoked server, and any role](clients/clients-accept-a-revoked-server.md)
- [`Close` dropped a healthy connection and made a commit ambiguous](clients/close-drops-healthy-connection.md)
- [`Close` made commits ambiguous](clients/close-makes-commits-ambiguous.md)
- [`Connect` failed through an isolated endpoint](clients/connect-fails-through-an-isolated-endpoint.md)
- [A damaged page token of a sharded scan was accepted](clients/damaged-sharded-page-token-is-accepted.md)
- [`parakv dev` kept the feed off after an interrupted first start](clients/dev-has-no-feed-after-an-interrupted-start.md)
- [A directory refresh exceeded the message limit](clients/directory-refresh-exceeds-message-limit.md)
- [Discarded gRPC input stayed in the buffer budget](clients/discarded-grpc-input-stays-in-buffer-budget.md)
- [A download held commits past their deadline](clients/download-holds-commits-past-their-deadline.md)
- [A drain failed transactions that have no retries](clients/drain-fails-transactions-without-retries.md)
- [An error's details exceeded gRPC's default metadata limit](clients/error-details-exceed-default-grpc-metadata-limit.md)
- [An upload that outlasted its deadline ended as ambiguous](clients/expired-upload-ends-ambiguous.md)
- [A failed handshake chose the client's cluster](clients/failed-handshake-chooses-the-cluster.md)
- [Behind HAProxy, a feed's backlog blocked the commits of its client](clients/feed-consumer-blocks-its-own-commits.md)
- [A name whose first address dropped packets was unreachable](clients/first-address-of-a-name-drops-packets.md)
- [The Go client deleted rows of another cluster behind a gRPC proxy](clients/go-client-calls-another-cluster-behind-a-proxy.md)
- [The Go feed kept the caller's spans](clients/go-feed-keeps-the-callers-spans.md)
- [grpcio acknowledged a ping before it reset its ended calls](clients/grpcio-acknowledges-a-ping-before-its-resets.md)
- [No handshake succeeded behind a round-robin load balancer](clients/handshake-never-succeeds-behind-round-robin-balancer.md)
- [An idle connection closed during a stall of all nodes](clients/idle-connection-closes-in-a-cluster-stall.md)
- [Behind a load balancer, a large batch kept small calls on a silent node](clients/large-batch-behind-load-balancer-blocks-small-calls.md)
- [A large batch kept small calls on a silent node](clients/large-batch-keeps-small-calls-on-a-silent-node.md)
- [Large reads in transactions closed their stream](clients/large-reads-in-transactions-close-the-stream.md)
- [A large request kept other commits past their deadlines](clients/large-request-keeps-other-commits-past-their-deadline.md)
- [A large response delayed the response to a ping](clients/large-response-delays-ping-responses.md)
- [Large transactions spread over ever more connections](clients/large-transactions-spread-over-connections.md)
- [A late TypeScript step rejected a commit that was sent](clients/late-step-rejects-a-sent-commit.md)
- [Calls that waited for a lock counted as backlog](clients/lock-waiters-count-as-client-backlog.md)
- [The Node.js example never committed behind a round-robin balancer](clients/nodejs-example-never-commits-behind-balancer.md)
- [One expired node behind a load balancer denied clients](clients/one-expired-node-behind-load-balancer-denies-clients.md)
- [A paused first address of a host name blocked Connect](clients/paused-address-of-a-host-name-blocks-connect.md)
- [A paused backend made a commit ambiguous](clients/paused-backend-makes-a-commit-ambiguous.md)
- [After a pause, a client's transactions starved on a hot key](clients/paused-client-starves-on-hot-key.md)
- [Progress frames kept small calls behind a slow upload](clients/progress-frames-keep-small-calls-behind-an-upload.md)
- [A proxy could repeat or drop a step without a number](clients/proxy-repeats-or-drops-unnumbered-step.md)
- [Python and TypeScript canceled their own large calls on a slow link](clients/python-and-typescript-cancel-large-calls.md)
- [Python and TypeScript followed their endpoints into another cluster](clients/python-and-typescript-change-cluster.md)
- [Python and TypeScript stayed on a failed node behind a balancer](clients/python-and-typescript-stay-on-a-failed-node.md)
- [The Python client hung after a signal handler, and at exit](clients/python-client-hangs-after-a-signal.md)
- [The Python client stayed disconnected after all its endpoints were down](clients/python-client-stays-disconnected.md)
- [The Python client deadlocked when an abandoned feed was collected](clients/python-deadlocks-when-a-feed-is-collected.md)
- [The Python client refused an intermediate CA](clients/python-refuses-an-intermediate-ca.md)
- [Python's TLS tunnel starved beside busy threads](clients/python-tls-tunnel-starves-beside-busy-threads.md)
- [A read after an ambiguous Python or TypeScript commit was not final](clients/read-after-ambiguity-is-not-final.md)
- [A read-only commit used up `LoseNextCommitResponse`](clients/read-only-commit-uses-up-a-lost-response.md)
- [A rejected call returned the error of another call](clients/rejected-call-returns-error-of-another-call.md)
- [Replayed steps were answered out of order](clients/replayed-steps-are-answered-out-of-order.md)
- [Retried transactions kept a client on a drained node](clients/retried-transactions-keep-client-on-drained-node.md)
- [A rollback behind a download kept its locks](clients/rollback-behind-a-download-keeps-locks.md)
- [A rollback behind an upload kept its locks](clients/rollback-behind-an-upload-keeps-locks.md)
- [A rollback never reached its node behind a load balancer](clients/rollback-never-reaches-its-node-behind-a-balancer.md)
- [One sharded scan exceeded `MaxConcurrentCalls`](clients/sharded-scan-exceeds-max-concurrent-calls.md)
- [A sharded scan in a transaction needed an attempt per shard](clients/sharded-scan-needs-an-attempt-per-shard.md)
- [A silent client never committed if it retried on other nodes](clients/silent-client-never-commits-on-rotating-nodes.md)
- [A silent client that reconnected for each retry never committed](clients/silent-retry-on-new-connection-aborts.md)
- [Slowly sent or unread messages exhausted a node's memory](clients/slow-clients-exhaust-memory.md)
- [A slow download behind a proxy never commits](clients/slow-download-behind-a-proxy-never-commits.md)
- [A slow handshake delayed a later failover](clients/slow-handshake-delays-failover.md)
- [A slow uplink counted as a silent node](clients/slow-uplink-counts-as-a-silent-node.md)
- [A slow upload behind a proxy never committed](clients/slow-upload-behind-a-proxy-never-commits.md)
- [A slow upload never committed](clients/slow-upload-never-commits.md)
- [Small calls timed out behind an upload if no connection was free](clients/small-calls-time-out-behind-an-upload.md)
- [Steps behind a lock wait counted as a slow client](clients/steps-behind-a-lock-wait-count-as-a-slow-client.md)
- [Python and TypeScript never committed a scan of a hot span](clients/python-and-typescript-retries-take-no-lock.md)
- [Python committed twice after an error in a signal handler](clients/python-commits-twice-after-a-handler-error.md)
- [A Python or TypeScript batch committed after its ambiguous error](clients/id-deadline-outlasts-the-timeout.md)
- [After a slew of the client's clock, a commit landed after its ambiguous error](clients/slewed-clock-lets-a-commit-land-late.md)
- [Short commits failed on idle connections of the Go client](clients/short-commits-fail-on-idle-connections.md)
- [A call that spanned a node's start committed in another cluster](clients/call-during-a-start-escapes-the-cluster-check.md)
- [TypeScript with TLS failed on Node.js 26, and leaked sockets](clients/typescript-tls-and-its-libraries.md)
- [Python with TLS failed on an uncompressed IPv6 address](clients/python-tls-fails-on-uncompressed-ipv6.md)
- [The Python and TypeScript guides let a duplicate look declined](clients/guides-omit-that-a-read-passes-a-failed-condition.md)
- [Python reported an uncommitted transaction as committed](clients/empty-response-counts-as-a-result.md)
- [Open transactions exhausted a proxy's streams](clients/open-transactions-exhaust-a-proxys-streams.md)
- [A failed TypeScript constructor crashed its process later](clients/failed-typescript-constructor-crashes-later.md)
- [Python with TLS stayed slow behind a name with silent addresses](clients/python-retries-silent-addresses.md)
- [Stream resets misled nginx and HAProxy](clients/stream-resets-mislead-http2-proxies.md)
- [`parakvtest`, `dev` and `demo` left run records behind](clients/temporary-clusters-leave-run-records.md)
- [TypeScript and Python committed after a refused step](clients/transaction-commits-after-a-refused-step.md)
- [A burst made TypeScript commits ambiguous without a fault](clients/typescript-burst-makes-commits-ambiguous.md)
- [TypeScript committed what the caller's array held later](clients/typescript-commits-later-contents-of-its-array.md)
- [TypeScript mapped different strings to one key](clients/typescript-merges-keys-with-unpaired-surrogates.md)
- [TypeScript's call queue collapsed with calls inside callbacks](clients/typescript-queue-collapses-with-nested-calls.md)
- [In TypeScript's call queue, unavailable ranges starved healthy ones](clients/typescript-queue-lets-unavailable-ranges-starve-others.md)
- [A silent client's locks stayed for 5 seconds](clients/vanished-client-holds-locks-for-5-seconds.md)
- [A vanished client with unread responses kept its locks](clients/vanished-client-with-unread-responses-keeps-locks.md)

## Backup and bulk work

- [Feeds that caught up stopped commits, and did not advance](backup/catching-up-feeds-stop-commits.md)
- [Feeds over large values exhausted the memory of nodes](backup/feeds-over-large-values-exhaust-memory.md)
- [An open transaction with many adds throttled a late feed](backup/open-adds-throttle-a-late-feed.md)
- [Behind nginx, a backup took its own write for that of another process](backup/own-write-counts-as-a-conflict.md)
- [Through a proxy, a backup canceled its uploads on a working slow link](backup/slow-link-times-out.md)
- [One slow S3 connection stalled a command without a limit](backup/slow-connection-stalls-a-command.md)
- [S3 listings could be silently empty or partial](backup/incomplete-listings.md)
- [A backup that was paused with a directory's lock could not be replaced](backup/paused-writer-keeps-the-directory-lock.md)
- [A node that had missed a history hold collected the history](backup/absent-node-collects-held-history.md)
- [A backup lost its hold when its nodes were replaced](backup/bulk-commands-keep-departed-nodes.md)
- [The correction of a late clock ended a history hold](backup/clock-correction-ends-history-holds.md)
- [A coordinator that had missed a hold reported expired history](backup/coordinator-misses-history-hold.md)
- [A delayed renewal revived or shortened a history hold](backup/delayed-renewal-revives-history-hold.md)
- [A delayed request of a restore closed a cluster in use](backup/delayed-restore-request-closes-cluster.md)
- [Values with many escapes exceeded the memory of export and import](backup/escaped-values-exceed-bulk-memory.md)
- [A failed export dropped its error for a slow reader](backup/export-drops-its-error.md)
- [A continuous backup continued after an abandonment, and restored half of a transfer](backup/feed-continues-after-an-abandonment.md)
- [Changes of a history hold starved repair and placement](backup/history-holds-starve-repair.md)
- [The advice after a failed import hid an overwrite](backup/import-advice-hides-an-overwrite.md)
- [`import --overwrite` accepted two values for one key](backup/import-overwrite-misses-duplicate-key.md)
- [`import --overwrite` timed out on a slow link](backup/import-overwrite-times-out-on-slow-link.md)
- [An interrupted import waited for its input](backup/interrupted-import-waits-for-its-input.md)
- [A node that had missed a whole restore reported its rows as absent](backup/node-that-missed-a-whole-restore-reports-rows-absent.md)
- [A paused node served a half-restored cluster](backup/paused-node-serves-half-restored-cluster.md)
- [The first commits after a promotion were in no change feed](backup/promoted-feed-omits-first-commits.md)
- [Restarted nodes opened a half-restored cluster](backup/restarted-nodes-serve-half-restored-cluster.md)
- [`restore` trusted an isolated endpoint](backup/restore-trusts-isolated-endpoint.md)
- [A resumed restore wrote beside another client's rows](backup/resumed-restore-writes-beside-foreign-rows.md)
- [A superseded restore wrote into the opened cluster](backup/superseded-restore-writes-into-open-cluster.md)
- [A writer could commit into a cluster that was closed for a restore](backup/writer-role-writes-during-restore.md)
- [A standby could be promoted after an abandonment had lost its rows](backup/standby-survives-its-own-abandonment.md)
- [A backup could combine the rows from before and after an abandonment](backup/snapshot-spans-an-abandonment.md)
- [An abandonment beside a node of v0.1.1 ended no feed](backup/abandonment-beside-v0.1.1-ends-no-feed.md)
- [A rollback to v0.1.1 expired restored rows early](backup/rollback-expires-restored-rows.md)
- [A promotion that the cluster version refused still ended the standby](backup/refused-promotion-ends-the-standby.md)
- [The upgrade did not end a running backup that had passed an abandonment](backup/running-backup-passes-a-dated-abandonment.md)
- [The time of an abandonment could precede the commits that it lost](backup/abandonment-time-precedes-lost-commits.md)
- [A rollback to v0.1.1 directly after an abandonment ended no feed](backup/rollback-precedes-the-record-of-an-abandonment.md)
- [A restore combined the commits on both sides of an abandonment of v0.1.1](backup/restore-combines-both-sides-of-an-abandonment.md)
- [Beside an earlier release, timestamps from after an abandonment expired](backup/new-timestamps-expire-beside-an-earlier-release.md)
- [A change of the node ID offset stalled requests for a second](backup/offset-change-stalls-requests.md)
- [A follower replayed a marked backup before it failed](backup/follower-replays-a-marked-backup.md)
- [The finalization ended feeds too late, or not at all](backup/finalization-and-earlier-abandonments.md)
- [A backup's check for an abandonment passed without the system group](backup/abandonment-check-passes-without-the-system-group.md)
- [A cluster that served without its system group could not be backed up](backup/backup-cannot-finish-without-the-system-group.md)
- [A restart moves the time of a pending abandonment](backup/restart-moves-the-time-of-a-pending-abandonment.md)
- [After the finalization, a backup that had passed an abandonment was not marked](backup/finalization-hides-a-passed-abandonment.md)
- [An abandonment made recently deleted keys read as if they had never existed](backup/abandonment-forgets-recent-deletions.md)
- [`restore --abandon` skipped the check of the restored rows' ages](backup/abandoned-restore-skips-the-check-of-ages.md)
- [A second restore counted the delay of the first as age](backup/second-restore-counts-the-first-delay.md)
- [A full location could not be pruned](backup/full-location-cannot-be-pruned.md)
- [A restore expired the idempotency keys that its runbook relied on](backup/restore-counts-its-delay-as-age.md)
- [A restore applied expiry rules that the source lacked at its timestamp](backup/restore-applies-rules-of-another-time.md)
- [A backup that was resumed after a denial omitted the expiry rules](backup/denied-backup-omits-expiry-rules.md)
- [A paused follower set removed expiry rules on the promoted cluster](backup/paused-follower-sets-removed-rules.md)
- [A restore or promotion opened at the limit of an earlier command](backup/resumed-restore-keeps-another-limit.md)
- [`promote --skip-backup` opened an interrupted `restore --until`](backup/skip-backup-opens-an-interrupted-restore.md)
- [`backup changes` accepted the position of another cluster](backup/backup-changes-accepts-a-foreign-position.md)
- [`promote` and `restore` reported success for a cluster that lacked their backup](backup/repeated-command-trusts-an-open-cluster.md)
- [A standby dropped the intact segments before a damaged one](backup/standby-drops-intact-segments.md)
- [A standby could not continue after a power loss of the backup's machine](backup/standby-stuck-after-lost-manifest.md)
- [A corrected wall clock pruned a continuous backup within its retention](backup/clock-step-prunes-backup.md)
- [A backup adopted a snapshot without its files, and pruned the intact one](backup/copy-adopts-snapshot-without-files.md)
- [A snapshot that kept failing held history for good](backup/failing-snapshot-holds-history.md)
- [The recovery runbooks committed declined transfers and dropped acknowledged ones](backup/runbooks-move-money-wrongly.md)
- [The procedures for restarts failed on a standby](backup/standby-is-never-healthy.md)
- [A failed export on standard output looked complete](backup/partial-export-looks-complete.md)
- [An interim response ended a slow upload](backup/interim-response-ends-a-slow-upload.md)
- [A TLS session ticket ended a slow upload](backup/session-ticket-ends-a-slow-upload.md)
- [A server error after a long upload was not repeated](backup/server-error-after-a-long-upload-is-final.md)
- [Restored rows expired early if their rule was set after crashes of the source](backup/restored-rows-expire-early-after-crashes.md)

## Access control

- [A retry was denied on a key that it only read](access/retry-is-denied-on-a-read-only-key.md)
- [Pages of `ListRanges` revealed the boundary keys of others](access/list-ranges-reveals-boundaries.md)
- [A node started without its grants or revocations](access/node-starts-without-its-access-files.md)
- [An open transaction committed after its grant was removed](access/open-transaction-outlives-its-grant.md)
- [Connections that `--http-tls` refused left no audit line](access/refused-https-connections-are-not-audited.md)
- [Valid revocation lists revoked nothing](access/revocation-lists-that-revoke-nothing.md)
- [An unquoted prefix that starts with "!" granted all keys](access/yaml-tag-grants-all-keys.md)

## Operations

- [At a signal, `changes` truncated a line and printed no resolved timestamp](operations/changes-truncates-a-line-at-a-signal.md)
- [`transaction cancel` aborted a transaction although the node had refused the action](operations/cancel-ignores-a-refusal.md)
- [A delayed `expiry set` deleted rows after `expiry remove` had found no rule](operations/delayed-expiry-set-takes-effect.md)
- [`delete-span` and `CountRows` aborted a commit that waited for a lock](operations/deletion-aborts-a-waiting-commit.md)
- [`CountRows` counted a rewritten row, and `delete-span` reported too few rows](operations/deletion-counts-are-wrong.md)
- [The `grpcurl` example failed, and `init` lacked two documented settings](operations/documented-commands-that-fail.md)
- [A closed pipe killed a write command](operations/closed-pipe-kills-a-write-command.md)
- [A command that changed nothing did not supersede a delayed one](operations/command-without-effect-supersedes-nothing.md)
- [Commands failed behind a load balancer with one failed node](operations/commands-fail-behind-a-load-balancer.md)
- [Commands followed an address to another cluster](operations/commands-follow-an-address-to-another-cluster.md)
- [Commands missed a node whose first address dropped packets](operations/commands-miss-node-with-silent-first-address.md)
- [Commands stayed on an isolated node behind a load balancer](operations/commands-stay-on-an-isolated-backend.md)
- [A first connection failed during a certificate renewal](operations/connect-fails-during-certificate-renewal.md)
- [Data commands never connected through a gRPC load balancer](operations/data-commands-fail-behind-grpc-balancer.md)
- [A degraded group without ranges counted as healthy](operations/degraded-group-without-ranges-is-healthy.md)
- [An emptied node at another address is taken for an added one](operations/emptied-node-at-another-address-is-ready-without-rebuild.md)
- [An emptied node reported readiness before its replicas were rebuilt](operations/emptied-node-is-ready-before-rebuild.md)
- [Expiry fell behind time-ordered keys on idle cores](operations/expiry-falls-behind-ascending-keys.md)
- [The feed had a gap after it was turned off and on again](operations/feed-gap-after-off-and-on.md)
- [`init` stayed undecided after the initiator lost its disk](operations/init-stays-undecided-after-disk-loss.md)
- [`inspect` failed where a load balancer was the only route](operations/inspect-fails-behind-a-load-balancer.md)
- [An interrupted init stayed reserved after its node had moved](operations/interrupted-init-stays-reserved-after-address-change.md)
- [An interrupted read command waited for its output](operations/interrupted-read-waits-for-its-output.md)
- [A join asked a stalled node again and again](operations/join-repeats-a-stalled-node.md)
- [A log-only node reported readiness](operations/log-only-node-reports-readiness.md)
- [A node with another peer protocol was admitted](operations/node-with-another-peer-protocol-is-admitted.md)
- [A node with a full disk reported readiness](operations/node-with-full-disk-reports-readiness.md)
- [A start of 9d3c639 made later merges delete rows](operations/old-binary-compaction-loses-rows-across-tiers.md)
- [A start of e58cde6 marked every upgraded store as lost](operations/old-binary-marks-upgraded-stores-as-lost.md)
- [One expired certificate stopped the operator's commands](operations/one-expired-certificate-stops-operator-commands.md)
- [`delete-span` deleted rows that were written long after it began](operations/outage-delays-the-cutoff-of-delete-span.md)
- [`outcome` exited with code 1 for a committed transaction](operations/outcome-of-committed-transaction-exits-1.md)
- [Placement commands trusted an isolated endpoint](operations/placement-commands-trust-isolated-endpoint.md)
- [A quarantine at a start raised no alert](operations/quarantine-of-corrupt-log-raises-no-alert.md)
- [`/readyz` stayed 200 while an event loop was blocked](operations/readyz-stays-200-beside-a-blocked-loop.md)
- [A rolling upgrade refused large gets](operations/rolling-upgrade-refuses-large-gets.md)
- [A stream of short reading transactions starved expiry and `delete-span`](operations/short-readers-starve-deletions.md)
- [A signal after the commit killed the command](operations/signal-after-commit-kills-the-command.md)
- [Small steps of cluster time made rows expire early](operations/small-clock-steps-expire-rows-early.md)
- [Status advised `init` for nodes of an existing cluster](operations/status-advises-init-for-existing-cluster.md)
- [`status` failed where a load balancer was the only route](operations/status-fails-behind-a-load-balancer.md)
- [Status followed an outdated directory](operations/status-follows-an-outdated-directory.md)
- [A node that was wiped twice reported readiness too early](operations/twice-wiped-node-reports-ready-early.md)
- [Unusable buffer sizes were accepted](operations/unusable-buffer-sizes-are-accepted.md)
- [The upgrade keeps a replica that lacks rows](operations/upgrade-keeps-replica-without-rows.md)
- [A skipped directory version made three intact nodes quarantine their stores](operations/version-skip-quarantines-three-intact-nodes.md)
- [Commands that write ignored SIGTERM while their output was blocked](operations/write-command-ignores-signal-on-blocked-output.md)
- [After a clock correction, every restart suspended expiry](operations/restarts-suspend-expiry-after-a-clock-correction.md)

## Testing and code structure

- [Tests of the client failed in a stalled process](testing/client-tests-fail-in-a-stalled-process.md)
- [The test of an interrupted export failed under nohup](testing/export-test-fails-under-nohup.md)
- [A test of full disks fails in a starved process](testing/full-disk-test-fails-in-a-starved-process.md)
- [The test of large values sent megabytes in chunks of 256 bytes](testing/large-state-in-tiny-chunks.md)
- [A test of late responses lost its connection](testing/late-response-test-lost-its-connection.md)
- [A test of the merge threshold raced with the key filter](testing/merge-threshold-test-races-with-key-filter.md)
- [The test of an outdated copy hung on a slow disk](testing/outdated-copy-test-hangs-on-a-slow-disk.md)
- [The race detector stalled tests with large values](testing/race-detector-stalls-tests-with-large-values.md)
- [Real-time tests failed on contended cores](testing/real-time-tests-fail-on-contended-cores.md)
- [A test of reservations failed after a lease move](testing/reservation-test-fails-after-a-lease-move.md)
- [The test of a silent client behind unread input misses its lock](testing/unread-input-test-misses-its-lock.md)
- [A test of unread streams did not always pause its input](testing/unread-stream-test-never-pauses-its-input.md)
- [A transient error hid a wrong row of a statement](testing/transient-error-hides-a-wrong-statement-row.md)
