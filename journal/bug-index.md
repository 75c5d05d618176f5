# Every bug of 0.3.0

Each file has the finder, the cause, the fix or the failed attempts, the test and the cost.
A file is in the first list if it names a test of the [known issues](../KNOWN_ISSUES.md) of that release. Release 0.4.0 has since replaced the mechanisms behind those of the [loader](exact-loader.md), of [foreign copies](extent-tokens.md) and of [earlier releases](earlier-releases.md). [Leads](leads.md) have their own page.

## Open, or fixed with an open remainder or cost

- [Retracting a batch left its rejects](bugs/batch-retraction-kept-rejects.md)
- [A follower skipped files of a busy log after ordinary rotations](bugs/busy-log-was-skipped-after-a-rotation.md)
- [After a backward step of the record times, rotated files were gaps](bugs/clock-step-makes-rotated-files-gaps.md)
- [An expression with COLLATE can read another key of grouping sets](bugs/collated-expression-reads-another-key.md)
- [The commit of a concatenation missed a part that was loaded concurrently](bugs/concatenation-with-a-concurrent-part.md)
- [A shorter copy, a restarted follower and a followed pipe ignored a load of another host name](bugs/copy-under-another-host-name-counted-twice.md)
- [A corrected request was a false duplicate of a legacy batch](bugs/corrected-request-was-a-false-duplicate.md)
- [Open: a file that comes and goes while no follower runs can be lost without a gap](bugs/deleted-rotated-file-is-no-gap.md)
- [A partition gave `timeout` if the coordinator was distant](bugs/distant-coordinator-discarded-an-outage.md)
- [A DISTINCT aggregate beside a mode or percentile sends all values](bugs/distinct-aggregate-beside-a-search-sends-all-values.md)
- [A follower stored a recent file again after an edit of every record](bugs/edit-of-every-record-was-stored-again.md)
- [Open: an independent file with an equal beginning is refused](bugs/equal-beginning-refuses-an-independent-file.md)
- [Small independent exports with one footer were refused](bugs/equal-footers-refused-exports.md)
- [Two spellings of one key of grouping sets become two keys](bugs/equivalent-grouping-keys-become-null.md)
- [An export failed on an oversized or unsupported sort key of a filtered record](bugs/export-failed-on-large-key-of-filtered-record.md)
- [Partly open: an export refuses a window partition of over 100,000 records](bugs/export-refuses-a-large-window-partition.md)
- [An export refuses records with further steps](bugs/export-refuses-nested-record-steps.md)
- [A record for which a generated column failed left its load complete](bugs/failed-generated-column-listed-no-load.md)
- [The files of a failed restore left no space for the next](bugs/failed-restore-filled-the-disks.md)
- [After a restore, a follower lists a gap for files that it then stores](bugs/false-gaps-for-files-stored-again-after-a-restore.md)
- [A few common windows made a follower skip a file](bugs/few-common-windows-made-a-follower-skip-a-file.md)
- [A follower stored a file of a concatenation that it could not repeat](bugs/follower-cannot-repeat-some-concatenations.md)
- [A follower stored the remaining lines of a trimmed log again](bugs/follower-doubled-the-tail-of-a-trimmed-log.md)
- [Open: a follower stores the one remaining record of an edited log again](bugs/follower-doubles-a-single-remaining-record.md)
- [A follower loaded another log with a number in its name](bugs/follower-loads-a-numbered-sibling-log.md)
- [A follower of a pattern listed false gaps](bugs/follower-of-a-pattern-listed-false-gaps.md)
- [A follower stores NULLs for a misspelled `--map` field](bugs/follower-stores-nulls-for-a-misspelled-mapped-field.md)
- [A follower took a rotated buffered log for a trimmed one](bugs/follower-took-a-rotated-buffered-log-for-a-trimmed-one.md)
- [GROUPING of a constant key got a false error](bugs/grouping-of-a-constant-key.md)
- [A log with only its header or banner hid a copytruncate to a distant directory](bugs/header-only-log-hid-copytruncate.md)
- [Open: a pipe with only an unterminated header stays listed as incomplete](bugs/header-only-pipe-stays-incomplete.md)
- [An idle live file is missing from a new table](bugs/idle-file-is-missing-from-a-new-table.md)
- [Some calls of GROUPING that PostgreSQL rejects are accepted](bugs/invalid-grouping-is-accepted.md)
- [The last bit of `exp` and `power` can differ from PostgreSQL](bugs/last-bit-of-exp.md)
- [A later generated column can fail on an earlier snapshot](bugs/later-generated-column-fails-on-earlier-snapshot.md)
- [Open: a request with other options shares the rejects of a legacy request](bugs/legacy-rejects-with-other-options.md)
- [A batch with optional fields timed out for 7 days after an upgrade](bugs/legacy-search-timed-out-on-optional-fields.md)
- [Partly open: a line that a full disk had cut was misread](bugs/line-fragment-is-misread.md)
- [Lines that were written after a power failure were skipped without a gap](bugs/lines-after-lost-log-tail.md)
- [Two followed logs with a common prefix share a load](bugs/logs-with-a-common-prefix-share-a-load.md)
- [The mark of an empty log accepted any archive](bugs/mark-of-an-empty-log-accepted-any-archive.md)
- [A missing `access.log.1` was no gap](bugs/missing-first-rotation-number-is-no-gap.md)
- [A coordinator at a new address served only once the leader had restarted](bugs/moved-coordinator-waits-for-the-others.md)
- [A link that dropped only large packets stalled writers repeatedly](bugs/mtu-black-hole-stalled-writers-repeatedly.md)
- [A negated key of grouping sets differed from PostgreSQL](bugs/negated-key-of-grouping-sets.md)
- [A newer file with the banner of a load of 0.2.0 is refused](bugs/newer-file-with-banner-of-old-load-refused.md)
- [log, ln and power of a numeric time out on 200,000 values](bugs/numeric-logarithm-times-out.md)
- [An older copy cleared the incomplete load of the grown file](bugs/older-copy-cleared-an-incomplete-load.md)
- [An outdated catalog destroyed correct copies, and some foreign copies passed the check](bugs/outdated-catalog-destroyed-correct-copies.md)
- [A new pin does not name a table that 0.2.0 dropped and purged](bugs/pin-omits-table-purged-by-earlier-release.md)
- [Open: a request that a proxy delays can change a later table](bugs/proxy-delays-request-to-later-table.md)
- [Purged files stayed on a worker after a recovery](bugs/purged-files-stayed-after-a-recovery.md)
- [Partly open: the quarantined files of extents that were purged before a restore stayed](bugs/quarantined-files-from-before-a-restore-stayed.md)
- [Some queries send over 1% of the raw size](bugs/queries-over-one-percent.md)
- [Open: a batch that got 410 can be stored by a late copy of its request](bugs/refused-batch-stored-after-longer-retention.md)
- [Repeated requests of a small rotated file are a false gap](bugs/repeated-requests-of-a-small-file-are-a-false-gap.md)
- [`--replace` retracted the lines that a follower stored while it ran](bugs/replace-retracted-lines-of-a-follower.md)
- [A restore lost the late lines of a deleted file without a gap](bugs/restore-loses-late-lines-of-a-deleted-file.md)
- [A retry of a retracted batch got 200](bugs/retracted-batch-came-back.md)
- [A follower stores a file again that an earlier release retracted](bugs/retraction-of-earlier-release-undone.md)
- [Partly open: coordinators from before a restore read the restored copies](bugs/rolled-back-catalog-read-restored-copies.md)
- [Partly open: a worker's directory from before the end of a restore was trusted](bugs/rolled-back-directory-kept-foreign-copies.md)
- [The evidence of a rotation misjudged some archives and backups](bugs/rotation-evidence-misjudged-archives-and-backups.md)
- [Open: the sample misses some overlaps](bugs/sample-misses-small-overlaps.md)
- [Shared health checks were taken for copies](bugs/shared-health-checks-were-taken-for-copies.md)
- [A short numeric suffix gives avoidable gaps (partly open)](bugs/short-suffix-is-ambiguous.md)
- [A log that was shredded right after its compression with xz was a false gap](bugs/shred-after-xz-was-a-false-gap.md)
- [A slow link between workers gave `shard_unavailable`](bugs/slow-link-gave-shard-unavailable.md)
- [After undrop, an earlier snapshot read another table](bugs/snapshot-reads-other-table.md)
- [ORDER BY and DISTINCT read another of two equal keys of grouping sets than PostgreSQL](bugs/sort-on-equal-keys-of-grouping-sets.md)
- [A stopped pipeline stored a truncated record](bugs/stopped-pipeline-stored-a-truncated-record.md)
- [A cast between text and varchar read another key of grouping sets](bugs/text-cast-reads-another-grouping-key.md)
- [The comparison of a copy's times timed out repairs](bugs/time-comparison-timed-out-repairs.md)
- [A query can time out on a cold or unconverted copy](bugs/timeout-on-a-cold-or-unconverted-copy.md)
- [A trimmed log with a busy last second counts twice](bugs/trimmed-log-with-a-busy-last-second-counts-twice.md)
- [Partly open: an epoch without a confirmed time was taken for a restore by 0.2.0](bugs/unconfirmed-epoch-was-taken-for-a-restore.md)
- [An unreferenced WITH query with a parameter was refused](bugs/unreferenced-with-query-with-a-parameter-was-refused.md)
- [A writer tested other zones with its clients' batches](bugs/writer-tested-zones-with-client-batches.md)
- [A partition between two zones gave `timeout` instead of `shard_unavailable`](bugs/zone-partition-gave-timeout.md)

## Fixed

- [The check of an interrupted ADD COLUMN slowed every later batch](bugs/abandoned-column-check-slowed-writes.md)
- [An abandoned command ran when its paused coordinator resumed](bugs/abandoned-command-applied-again.md)
- [The rejects of a failed attempt blocked ADD COLUMN](bugs/abandoned-rejects-blocked-generated-column.md)
- [`to_char` gave a fixed zone's name as its abbreviation](bugs/abbreviation-of-a-fixed-zone.md)
- [An aborted transaction accepted Parse and Bind](bugs/aborted-transaction-accepted-parse.md)
- [ADD COLUMN during a request doubled its expired rejects](bugs/add-column-doubled-expired-rejects.md)
- [Several ADD COLUMN statements made ingest exit](bugs/add-column-failed-ingest.md)
- [An access log left a new column NULL](bugs/added-column-stored-as-null.md)
- [An unavailable extent just outside a query's time range failed the query](bugs/adjacent-extent-fails-query.md)
- [Apache's empty user name was a bad record](bugs/apache-empty-user.md)
- [A literal in a cast array was read in the time zone of Execute](bugs/array-literal-escaped-the-zone-check.md)
- [The array of an unnest key cannot be used again](bugs/array-of-unnest-key-cannot-be-used-again.md)
- [An array parameter selected other records](bugs/array-parameter-text.md)
- [The audit log omitted replacements, accepted loads and removed workers](bugs/audit-log-omits-changes.md)
- [avg of intervals failed once their sum exceeded 20,000 years](bugs/average-of-intervals-overflowed.md)
- [The backlog check was off for a log that began in second 0 of a minute](bugs/backlog-check-was-off-in-second-zero.md)
- [A backup succeeded although a worker did not share the directory](bugs/backup-accepted-an-unshared-directory.md)
- [A backup did not wait for the other copy](bugs/backup-did-not-wait-for-the-other-copy.md)
- [A backup failed during a rolling restart](bugs/backup-failed-in-a-rolling-restart.md)
- [A stalled response hung a backup](bugs/backup-hung-on-a-stalled-location.md)
- [A backup shared a damaged object](bugs/backup-shared-a-damaged-object.md)
- [A backup shared the extents of another history](bugs/backup-shared-another-history.md)
- [Backups and restores waited for a worker's hung disk](bugs/backup-waited-for-a-hung-disk.md)
- [A banner hid the order of rotated files](bugs/banner-hid-the-order-of-files.md)
- [Rotated files with one banner were not found, and then refused](bugs/banner-log-in-other-directory-not-found.md)
- [A follower exited on a file that had only its banner](bugs/banner-only-file-stopped-follower.md)
- [A rotated file with only a banner hid a gap](bugs/banner-only-rotated-file-hides-gap.md)
- [A batch was stored in a table that had been renamed](bugs/batch-stored-in-renamed-table.md)
- [`bench` took an equal record of another shard for a batch](bugs/bench-mistakes-an-equal-record-for-a-batch.md)
- [`bench` took a failed scrape of a worker's metrics for zero](bugs/bench-takes-a-failed-scrape-for-zero.md)
- [A bit flip in the import marker stopped the worker](bugs/bit-flip-in-import-marker-stopped-worker.md)
- [A full disk ended the undo period of every table while deletes were blocked](bugs/blocked-delete-purged-every-table.md)
- [The condition that `expired` suggested did not quote the time column](bugs/bound-in-expired-error-lacked-quotes.md)
- [The bound that `expired` suggested was refused seconds later](bugs/bound-in-expired-error-was-stale.md)
- [asyncpg failed every `SELECT *` after `ADD COLUMN`](bugs/cached-statement-not-prepared-again.md)
- [A call on a subquery's constant column failed without a row](bugs/call-on-a-constant-column-fails-without-a-row.md)
- [A cast of a nested array turned its rows into texts](bugs/cast-of-a-nested-array-became-text.md)
- [A cast to a column's own length was another key of grouping sets](bugs/cast-to-declared-length-was-another-key.md)
- [The catalog's memory was not reserved](bugs/catalog-memory-is-not-reserved.md)
- [`cert create` overwrote the authority's key](bugs/cert-create-overwrote-the-authority-key.md)
- [`cert create` needed the old `node.key`, and accepted `--days 0`](bugs/certificate-renewal-needed-the-old-key.md)
- [The chart called intervals empty that the query had removed](bugs/chart-called-removed-intervals-empty.md)
- [The chart had wrong labels for series, gaps and small values](bugs/chart-mislabeled-series-gaps-and-maximum.md)
- [The chart had false empty intervals for a bucket in another zone](bugs/chart-of-a-bucket-in-another-zone.md)
- [The console's chart reported empty intervals that did not exist](bugs/chart-reported-false-empty-intervals.md)
- [The chart took a second aggregate for a series](bugs/chart-took-an-aggregate-for-a-series.md)
- [`cluster up` could fail right after it was killed](bugs/cluster-up-raced-with-exiting-nodes.md)
- [`WHERE coalesce(flag, NULL)` matched nothing](bugs/coalesce-with-null-condition.md)
- [A new rotated file with coarse times was refused as an edit](bugs/coarse-times-made-a-new-file-an-edit.md)
- [A key with `COLLATE` was merged with the plain one](bugs/collated-key-of-grouping-sets.md)
- [Keys of grouping sets that differ in COLLATE gave other answers than PostgreSQL](bugs/collated-keys-that-postgres-merges.md)
- [Column aliases failed on an earlier snapshot](bugs/column-aliases-failed-on-earlier-snapshot.md)
- [A column failed in a row that a join drops](bugs/column-fails-in-a-row-that-a-join-drops.md)
- [A column named `user` became a constant](bugs/column-named-user.md)
- [The position of a later column failed on an earlier snapshot](bugs/column-position-failed-on-earlier-snapshot.md)
- [`RESET` and `START TRANSACTION` had other command tags than in PostgreSQL](bugs/command-tags-of-reset-and-start-transaction.md)
- [UTF-16 inside gzip or zstd was refused](bugs/compressed-utf-16-refused.md)
- [A concatenation of two loaded files counted as growth of the first](bugs/concatenation-counted-as-growth.md)
- [A concatenation with a loaded file was counted twice](bugs/concatenation-with-a-loaded-file-counted-twice.md)
- [A file and its edited copy in one command were both loaded](bugs/concurrent-edited-copy.md)
- [One of two concurrent rounds reported readable extents as missing](bugs/concurrent-rounds-miss-extents.md)
- [Concurrent rankings of long keys got `overloaded`](bugs/concurrent-top-k-of-long-keys-was-overloaded.md)
- [The console's chart had wrong intervals, or no visible bars](bugs/console-chart-intervals.md)
- [The console could not run a receipt with parameters](bugs/console-could-not-run-a-receipt-with-parameters.md)
- [The console's banner claimed more than it knew](bugs/console-fault-banner.md)
- [The console's CSV did not guard a formula after a space](bugs/console-formula-guard.md)
- [A new query in the console read a link's snapshot](bugs/console-inherited-snapshot.md)
- [The console kept a link's time zone, and ignored a receipt during a query](bugs/console-kept-time-zone-of-link.md)
- [The console wrapped timestamps at two characters](bugs/console-narrow-columns.md)
- [The console downloaded a receipt's first rows as the answer](bugs/console-partial-download.md)
- [The console's Run on a receipt gave another answer](bugs/console-ran-a-receipt-in-another-zone.md)
- [The console showed an answer under another statement](bugs/console-stale-answer.md)
- [Folded constants were in no budget](bugs/constant-folding-memory.md)
- [A constant unnest key, or one under ROLLUP, is refused on many records](bugs/constant-or-rollup-unnest-key-is-refused.md)
- [Another shard's batch was a duplicate of a purged one](bugs/content-duplicate-of-a-purged-shard.md)
- [A coordinator that needed a full copy of a large catalog copied it forever](bugs/coordinator-copied-the-catalog-forever.md)
- [A coordinator with a hung or failed disk held every query](bugs/coordinator-with-failed-disk-held-queries.md)
- [Commands did not leave a coordinator that reached no worker](bugs/coordinator-without-workers-fails-queries.md)
- [Copies stayed in one zone after another had returned](bugs/copies-stayed-in-one-zone.md)
- [A copy of a load of 0.2.0 with a banner was counted twice](bugs/copy-of-old-load-with-banner-counted-twice.md)
- [A shorter copy of a reloaded log got a false gap](bugs/copy-of-reloaded-log-gets-false-gap.md)
- [A running follower missed the copy of a truncated log](bugs/copytruncate-copy-was-not-searched.md)
- [A corrected copy removed the gap of a log that the follower still skipped](bugs/corrected-copy-removed-gap.md)
- [A corrected file left its failed load incomplete](bugs/corrected-file-leaves-incomplete-load.md)
- [Two correlated subqueries that begin alike had one value](bugs/correlated-subqueries-merged.md)
- [With quarantine, a corrupt archive stored records](bugs/corrupt-archive-with-quarantine.md)
- [`count(alias.*)` counted the unmatched rows of an outer join](bugs/count-of-qualified-star.md)
- [A crash between renames split a foreign copy](bugs/crash-split-a-foreign-copy.md)
- [A different CSV header, or a title, was misread](bugs/csv-second-header.md)
- [The console's chart took its intervals from a bucket of a subquery](bugs/daily-chart-reports-empty-five-minute-intervals.md)
- [Two copies with different bad pages were not repaired](bugs/damaged-pages-were-not-combined.md)
- [`--date-order mdy` was ignored for dates with dots](bugs/date-order-with-dots.md)
- [A dead disk counted as a copy](bugs/dead-disk-counted-as-a-copy.md)
- [`DEALLOCATE` accepted an unknown name](bugs/deallocate-accepted-an-unknown-name.md)
- [The deletion of a rotated file that had been read was a gap](bugs/deleted-file-that-was-read-gets-false-gap.md)
- [A bounded dense_rank is refused over many groups](bugs/dense-rank-is-too-large.md)
- [Describe evaluated `now()` as the year 1](bugs/describe-had-no-clock.md)
- [Queries on a wide table held segment descriptors outside `--memory`](bugs/descriptors-of-wide-segments-outside-memory.md)
- [`DISCARD ALL` kept the prepared statements](bugs/discard-all.md)
- [A disk error made a restore keep the files of another backup](bugs/disk-error-made-a-restore-keep-foreign-files.md)
- [A distinct list beside a mode exceeded the memory](bugs/distinct-list-beside-mode-exceeds-memory.md)
- [A waiting drain ignored its cancellation while the worker was down](bugs/drain-ignored-cancel-of-down-worker.md)
- [The drain of a dead worker never ended](bugs/drain-of-a-dead-worker-never-ended.md)
- [A drain waited for the end of a backup](bugs/drain-waited-for-a-backup.md)
- [A driver that was cut off from the workers reported healthy shards as unavailable](bugs/driver-cut-off-from-workers.md)
- [A driver on a slow link was never replaced](bugs/driver-on-a-slow-link-was-never-replaced.md)
- [The dropped last line of a followed pipe was not listed](bugs/dropped-last-line-of-a-pipe-was-not-listed.md)
- [A load failed if its table of rejects was dropped during a commit](bugs/dropped-rejects-stopped-a-load.md)
- [A dropped table's keys made new batches duplicates](bugs/dropped-table-answered-duplicates.md)
- [A duplicate request made a coordinator copy a later state than it recorded](bugs/duplicate-request-changed-a-copied-state.md)
- [An edited file was counted twice](bugs/edited-file-counted-twice.md)
- [An empty JSON array failed a followed pipe](bugs/empty-json-array-failed-a-followed-pipe.md)
- [The follower of an empty pipe did not exit during an outage](bugs/empty-pipe-did-not-end-during-an-outage.md)
- [Equal intervals formed separate groups](bugs/equal-intervals-in-separate-groups.md)
- [Two equivalent Boolean keys of grouping sets differed from PostgreSQL](bugs/equivalent-boolean-keys-differ-from-postgres.md)
- [A value that no row needs was an error](bugs/error-in-a-value-that-no-row-needs.md)
- [An exchange waited for the memory of its own requests](bugs/exchange-waited-for-its-own-requests.md)
- [A file that was left out stopped the follower after it had expired](bugs/expired-history-stopped-follower.md)
- [An export that ran across a recovery timed out](bugs/export-across-a-recovery-timed-out.md)
- [An export continued after its token was revoked](bugs/export-continues-after-revocation.md)
- [An export evaluated a sort key for records that its WHERE removes](bugs/export-evaluated-sort-key-of-filtered-records.md)
- [A long export gave up at a later worker failure](bugs/export-gives-up-at-later-failure.md)
- [An export of identical long records exceeded the worker's memory](bugs/export-of-identical-records-memory.md)
- [An export failed if its worker was cut off from the workers and the leader](bugs/export-on-a-worker-without-the-leader.md)
- [An export on a worker that was cut off reported healthy shards as unavailable](bugs/export-on-an-isolated-worker.md)
- [`export --output` replaced a symbolic link and the permissions](bugs/export-output-replaces-link.md)
- [A failed export looked complete over HTTP/1.0](bugs/export-over-http-1.0.md)
- [An export refused a filter between two window functions](bugs/export-refused-a-filter-between-windows.md)
- [An export refused nested partitions, and a total in its sort key](bugs/export-refused-nested-partitions-and-sorted-totals.md)
- [An export refused a large partition in the order of its row number](bugs/export-refused-the-order-of-a-row-number.md)
- [An export refused groups that were ordered by their day](bugs/export-refuses-groups-by-day.md)
- [An export refused groups that were ordered by a key and a total](bugs/export-refuses-groups-by-key-and-total.md)
- [An export restarted a subquery that took over 2 s](bugs/export-restarts-slow-subquery.md)
- [An export of wide records waited for its own pages](bugs/export-starves-itself.md)
- [Every export failed after a recovery](bugs/exports-failed-after-a-recovery.md)
- [One call of `LIKE` or `btrim` outlived the query's timeout](bugs/expression-ignores-timeout.md)
- [A failed `ingest` did not name the files that it skipped](bugs/failed-ingest-hides-skipped-files.md)
- [Files of a failed restore became copies of another backup's extents](bugs/failed-restore-left-foreign-copies.md)
- [The calls of a failed round made the next strategy too large](bugs/failed-round-held-memory.md)
- [A condition that can fail ran before its guard](bugs/failing-condition-before-guard.md)
- [One hung disk delayed a query's next strategy by 10 s](bugs/fallback-waited-for-a-hung-disk.md)
- [A false gap followed the replacement of a followed file](bugs/false-gap-after-replacing-a-followed-file.md)
- [A rotation during the start of a follower left a false gap](bugs/false-gap-after-rotation-during-start.md)
- [A follower listed gaps although nothing was missing, and one gap was overwritten](bugs/false-gaps-after-a-mark.md)
- [Three kinds of query were refused although they can fit](bugs/false-too-large-for-dominant-groups.md)
- [Moving a condition through nested groupings was exponential](bugs/filter-pushdown-exponential.md)
- [A finished copy could not join a group that needed it for a quorum](bugs/finished-copy-needed-another-barrier.md)
- [The PostgreSQL port reserved memory that it did not need](bugs/finished-portal-held-sql-memory.md)
- [The first follower after an upgrade missed a retraction of 0.2.0](bugs/first-follower-missed-a-legacy-retraction.md)
- [One request sent the rest of its file to quarantine](bugs/first-request-decides-layout.md)
- [A first start was silent about the files in `olddir`](bugs/first-start-ignores-archive-directories.md)
- [The option `time_zone=GMT+02:00` meant two hours behind UTC](bugs/fixed-zone-outside-the-postgres-port.md)
- [`extra_float_digits` was accepted and ignored](bugs/float-digits-ignored.md)
- [`--follow --as-new` stored a log twice at a rotation](bugs/follow-as-new-doubles-archive.md)
- [A followed log was not recognized after an edit](bugs/followed-file-not-recognized.md)
- [`ingest --follow --format parquet -` exited before its input arrived](bugs/followed-parquet-pipe.md)
- [A followed pipe stored a loaded file again](bugs/followed-pipe-stored-a-loaded-file-again.md)
- [A restarted follower stored lines that had been loaded from a copy](bugs/follower-backlog-counted-twice.md)
- [A running follower blocked a restore](bugs/follower-blocked-a-restore.md)
- [A follower stored a file of a loaded concatenation again](bugs/follower-doubled-a-file-of-a-concatenation.md)
- [A follower doubled a small or old edited log](bugs/follower-doubled-a-small-edited-log.md)
- [A follower dropped the late lines of a file in `olddir`](bugs/follower-drops-late-lines.md)
- [A writing follower exited during a restore](bugs/follower-exited-during-a-restore.md)
- [A follower exited on a drop during its first poll](bugs/follower-exited-on-a-drop-during-its-first-poll.md)
- [A follower exited after its log was replaced by a longer copy](bugs/follower-exits-on-replaced-copy.md)
- [A follower hid a restore from itself by storing the live file again](bugs/follower-hid-a-restore-by-its-own-commit.md)
- [A follower ignored an added column](bugs/follower-ignores-added-column.md)
- [A follower that ran through a restore left lines out](bugs/follower-ignores-restore.md)
- [After an upgrade from 0.1.0, a follower lost the file that it had been reading](bugs/follower-loses-file-at-upgrade.md)
- [A follower refused a file as an edit of its own concurrent load](bugs/follower-refused-a-file-for-its-concurrent-load.md)
- [A follower stored a retracted file again](bugs/follower-revived-a-retracted-load.md)
- [A follower skipped a file that was rotated during an outage](bugs/follower-skips-file-rotated-during-outage.md)
- [A follower stalled after catching up on many files](bugs/follower-stalled-after-many-rotations.md)
- [A follower that started during a restore exited](bugs/follower-started-during-a-restore.md)
- [A follower that stopped before its first commit left out a rotated file](bugs/follower-stopped-before-first-commit.md)
- [A follower rejected valid records for a minute after a longer retention](bugs/follower-used-a-stale-retention-cutoff.md)
- [A follower did not name the files that it omitted after DROP and CREATE](bugs/follower-was-silent-after-drop-and-create.md)
- [A coordinator that could not call its leader stayed ready](bugs/follower-without-contact-stayed-ready.md)
- [Queries that PostgreSQL forbids were answered](bugs/forbidden-recursion-answered.md)
- [A forwarded list before `$http_host` was a bad record](bugs/forwarded-list-before-host-header.md)
- [One nearly full disk failed queries that the other copy could answer](bugs/full-disk-fails-queries.md)
- [A gap is listed after another follower has stored its file](bugs/gap-is-listed-after-another-follower-has-stored-the-file.md)
- [A generated column for a day made bounded queries `expired`](bugs/generated-bucket-hides-window.md)
- [A generated column was computed before its guard](bugs/generated-column-before-guard.md)
- [A generated column made stored records unreadable](bugs/generated-column-fails-for-stored-record.md)
- [After the upgrade, a generated column mixed stored and recomputed values](bugs/generated-column-mixed-two-evaluators.md)
- [A generated column of a table of rejects was not computed](bugs/generated-column-of-rejects-unchecked.md)
- [After the upgrade, a generated column refused every batch](bugs/generated-column-refused-batches-after-upgrade.md)
- [A generated column read its time literals in UTC](bugs/generated-time-literal-zone.md)
- [`GROUP BY` on an `unnest` item grouped by the array](bugs/group-by-unnest.md)
- [Grouping or collecting a shared long text took gigabytes outside `--memory`](bugs/group-step-memory.md)
- [An export of groups waited for its own output buffer](bugs/grouped-export-waits-for-its-own-buffer.md)
- [GROUPING was refused with a plain GROUP BY](bugs/grouping-refused-without-sets.md)
- [`ROLLUP` did not make a constant or a second name of a key NULL](bugs/grouping-set-key-identity.md)
- [A follower that started after a restore omitted lost late lines of an old file](bugs/grown-history-was-no-gap.md)
- [`ingest` stored a half-written last line](bugs/half-written-last-line.md)
- [`HAVING` on a `BETWEEN` key of `ROLLUP` drops a total that PostgreSQL keeps](bugs/having-on-a-conjunction-key-drops-the-total.md)
- [The next file's CSV header satisfied the mark of a lost file](bugs/header-satisfied-the-mark-of-a-lost-file.md)
- [Headers that ended with a time made a request a bad record](bugs/header-with-a-time-was-a-second-record.md)
- [A healed partition delayed the replacement of a paused driver](bugs/healed-partition-delays-driver-failover.md)
- [The health checks of another site made a restarted follower skip its log](bugs/health-checks-stopped-a-follower.md)
- [A replacement revealed a record for which a generated column fails](bugs/hidden-record-failed-generated-column.md)
- [An old rotated file in another format stopped the follower](bugs/history-in-another-format-stopped-follower.md)
- [A copy over a file of the history was skipped if it began in that file's last second](bugs/history-overwritten-within-one-second.md)
- [A hot writer that was alone in its zone stored every batch in one zone](bugs/hot-writer-defeats-zones.md)
- [Retracting a load over HTTP kept its rejects](bugs/http-retraction-keeps-rejects.md)
- [A worker with a hung disk never exited](bugs/hung-disk-blocked-the-exit.md)
- [A hung disk blocked every query whose tasks were all on it](bugs/hung-disk-blocks-queries.md)
- [A disk that hung during a query could delay every round](bugs/hung-disk-delays-every-round.md)
- [A replica's hung disk stalled a large batch for 11 s](bugs/hung-disk-stalled-large-batches.md)
- [Exports of idle clients held the memory for queries](bugs/idle-exports-hold-memory.md)
- [The follower of an idle pipe missed a restore](bugs/idle-pipe-follower-missed-a-restore.md)
- [Finished queries and lost hedges kept their keys in memory](bugs/idle-scans-keep-hash-windows.md)
- [Idle transactions held the memory of results that were sent](bugs/idle-transaction-memory.md)
- [IDs passed 2^53 after a few recoveries](bugs/ids-grew-with-each-recovery.md)
- [A batch that filled a new column was a duplicate of a legacy batch](bugs/ignored-field-made-legacy-duplicate.md)
- [A null or misspelled HTTP parameter was the empty text](bugs/ignored-request-fields.md)
- [An implicit cast or comparison was taken for a key of grouping sets](bugs/implied-grouping-set-key.md)
- [`NOT IN ((SELECT ...))` selected nothing for an empty subquery](bugs/in-with-double-parentheses.md)
- [`ingest` exited with 0 although a restore had lost one of its files](bugs/ingest-missed-the-rollback-of-a-finished-file.md)
- [An interrupted first `cluster up` never started again](bugs/interrupted-cluster-up-never-started.md)
- [One statement on one pin printed `1 mon` or `30 days`](bugs/interval-group-text-varies.md)
- [An interval kept a fraction that PostgreSQL drops](bugs/interval-kept-a-fraction-after-a-clock-time.md)
- [`1 day` and `24 hours` did not tie under `ORDER BY ... LIMIT`](bugs/interval-ties-under-limit.md)
- [A statement in Latin-1 matched nothing](bugs/invalid-utf8-statement.md)
- [A deposed leader could refuse a batch by an old retention](bugs/isolated-leader-refused-by-an-old-retention.md)
- [One worker's network fault put both copies of other writers in one zone](bugs/isolated-writer-defeats-zones.md)
- [An isolated writer waited for its probes in each attempt](bugs/isolated-writer-waited-for-its-probes.md)
- [pgJDBC did not recognize `inet[]` as an array](bugs/jdbc-did-not-recognize-array-types.md)
- [A JSON file that was indented again with tabs counted twice](bugs/json-with-tabs-counted-twice.md)
- [The drain of a worker with hundreds of extents never ended](bugs/large-drain-never-ended.md)
- [One large extent blocked the zone moves of all later ones](bugs/large-extent-blocks-zone-moves.md)
- [One large group under an outer grouping was refused](bugs/large-group-under-outer-grouping-was-too-large.md)
- [A large retry counted twice after an upgrade](bugs/large-legacy-retry-counted-twice.md)
- [A large reply made a worker look silent to its parent](bugs/large-reply-made-a-worker-look-silent.md)
- [A large result made each coordinator in turn unready](bugs/large-result-made-coordinators-unready.md)
- [Large results made their drivers look silent](bugs/large-results-made-drivers-look-silent.md)
- [A query that had its answer in time failed with `catalog_unavailable`](bugs/late-byte-count-discarded-the-answer.md)
- [A restart missed the late lines of an empty file in `olddir`](bugs/late-line-in-an-empty-rotated-file.md)
- [A partition sometimes gave `timeout` to a query of 6 s](bugs/late-reply-turned-a-partition-into-a-timeout.md)
- [The purge of a later batch made a complete snapshot fail](bugs/later-purge-expires-complete-snapshot.md)
- [A worker that was added after a cold copy stopped the restored coordinators](bugs/later-worker-stopped-a-restored-cold-copy.md)
- [A leader that no worker could call stopped all writes](bugs/leader-that-no-worker-can-call.md)
- [A legacy batch with rejects counted twice without quarantine](bugs/legacy-batch-resent-without-quarantine.md)
- [A retry stored a reject of 0.1.0 again](bugs/legacy-rejects-stored-twice.md)
- [A retry got 409 although it provably equals a legacy batch](bugs/legacy-retry-refused-although-equal.md)
- [A retry with `map` counted twice after an upgrade](bugs/legacy-retry-with-map-counted-twice.md)
- [A load of only startup lines served as a follower's position](bugs/load-without-a-row-was-a-position.md)
- [`loads` took the leader above its memory and deposed it](bugs/loads-exceeds-leader-memory.md)
- [A new local cluster took the ports of a stopped one](bugs/local-cluster-takes-ports-of-stopped-cluster.md)
- [More than 1 MiB of NUL bytes made a log unloadable](bugs/long-nul-run-stops-log.md)
- [An archive whose first line had an early time was lost](bugs/long-request-hid-a-rotated-file.md)
- [A user name full of separators was a bad record](bugs/long-user-name-refused.md)
- [After a recovery, values of a lost column appeared in the next one](bugs/lost-column-filled-the-next-one.md)
- [After a recovery, a new column got a lost column's ID](bugs/lost-column-id-was-reused.md)
- [The mark of an empty log hid a lost file](bugs/mark-of-an-empty-log-hid-a-lost-file.md)
- [A masked file was stored again beside its backup, or after a manual load](bugs/masked-file-beside-its-backup-was-stored-again.md)
- [The driver's merged group table is outside `--memory`](bugs/merged-group-table-outside-memory.md)
- [A log that rsync mirrored got a false gap](bugs/mirrored-log-false-gap.md)
- [A misspelled parent in `--map` gave NULLs](bugs/misspelled-parent-in-map.md)
- [An IN list with a column compared its constants in another type](bugs/mixed-in-list-compared-in-another-type.md)
- [Startup lines stopped a follower](bugs/multi-line-banner-stops-follower.md)
- [A scalar subquery with a set operation was named `?column?`](bugs/name-of-a-scalar-set-operation.md)
- [A nearly whole copy cleared a failed load](bugs/nearly-whole-copy-cleared-a-failed-load.md)
- [One export of an array of arrays ended most nodes](bugs/nested-array-ends-nodes.md)
- [`network_bytes` counted replies that were never sent](bugs/network-bytes-counted-unsent-replies.md)
- [`network_bytes` omitted refused rounds and replaced nodes](bugs/network-bytes-omit-lost-replies.md)
- [`network_bytes` omitted the answers to canceled calls](bugs/network-bytes-omitted-answers-to-canceled-calls.md)
- [After an upgrade, a new batch was acknowledged as a duplicate](bugs/new-batch-taken-for-legacy-duplicate.md)
- [A file was lost if `olddir` was introduced while the follower was down](bugs/new-olddir-hid-a-file.md)
- [Release 0.2.0 accepted a worker directory that it misread](bugs/new-stored-fields-had-no-version.md)
- [Creating a table again during a request doubled its rejects](bugs/new-table-doubled-rejects.md)
- [The next file continued a load that had only a banner](bugs/next-file-continues-banner-only-load.md)
- [The next file with the same banner erased a gap](bugs/next-file-with-one-banner-erased-a-gap.md)
- [A cast of a key of grouping sets to its own type was refused](bugs/no-op-cast-of-a-grouping-key-refused.md)
- [`ntile` was NULL in a whole partition if its first argument was](bugs/ntile-after-a-null-argument.md)
- [`GROUP BY nullif(varchar_column, $1)` was refused](bugs/nullif-key-with-a-parameter.md)
- [A follower of an earlier release repeated the rejects of a new loader](bugs/old-follower-repeated-the-rejects-of-a-new-loader.md)
- [A file that 0.1.0 had loaded was counted twice under a new host name](bugs/old-load-under-new-host-name.md)
- [One record decided how to read an ambiguous log](bugs/one-record-decided-an-ambiguous-layout.md)
- [A one-row CSV file counted twice without its title](bugs/one-row-file-without-its-title.md)
- [An open file without a complete record was not listed](bugs/open-file-without-a-record-not-listed.md)
- [Queries that waited for an outage made those on other times time out](bugs/outage-blocks-other-queries.md)
- [An outage gave `timeout` instead of `shard_unavailable`](bugs/outage-reported-as-timeout.md)
- [A corrected expression would have read an older release's stored values](bugs/outdated-generated-column-replaces-expression.md)
- [A top-k of an unnest key needed all groups in the driver's memory](bugs/outer-groups-exceed-driver-memory.md)
- [A file that began with the last records of a followed load counted them twice](bugs/overlap-at-the-end-of-a-followed-load.md)
- [A file that began with the last records of a load was counted twice](bugs/overlap-at-the-end-of-a-load.md)
- [A coordinator panicked when reopening its store failed late](bugs/panic-after-failed-store-open.md)
- [A request that panicked could keep a lock](bugs/panic-kept-a-lock.md)
- [The value of a parameter seemed to change the type of a sum](bugs/parameter-changed-the-type-of-a-sum.md)
- [A parameter as the origin of `date_bin` closed the PostgreSQL session](bugs/parameter-of-a-bucket-panicked-describe.md)
- [A parenthesized `DISTINCT ON` ignored the `ORDER BY` after it](bugs/parenthesized-select-loses-order.md)
- [DuckDB skipped the NaN rows of an exported Parquet file](bugs/parquet-bounds-hid-nan.md)
- [A Parquet export could not continue on a worker with other memory](bugs/parquet-export-differs-between-workers.md)
- [32-bit Parquet columns of DuckDB were stored with other values](bugs/parquet-wide-deltas.md)
- [A partial copy cleared an incomplete load](bugs/partial-copy-cleared-an-incomplete-load.md)
- [Queries failed in a partition although some worker reached every extent](bugs/partition-hid-the-workers-that-could-drive.md)
- [Queries that needed both sides of a partition kept taking all slots](bugs/partitioned-queries-held-their-slots.md)
- [A paused follower skipped files with the same banner](bugs/paused-follower-skipped-files-with-one-banner.md)
- [`percentile_disc(23 / 24.0)` returned the last of 24 values](bugs/percentile-of-quotient.md)
- [A day of a second timestamp was answered although records had expired](bugs/period-of-second-timestamp.md)
- [A trailing total covered expired days](bugs/period-of-window-frame.md)
- [An accepted pin did not keep its data](bugs/pin-does-not-keep-snapshot.md)
- [A pin held a table that its snapshot lacks](bugs/pin-held-table-outside-its-snapshot.md)
- [The follower of a pipe exited during a restore](bugs/pipe-follower-exited-during-a-restore.md)
- [A follower of a pipe failed after a retracted log was loaded again](bugs/pipe-follower-false-gap-after-reload.md)
- [A follower of a pipe or a Parquet file stored its retracted load again](bugs/pipe-follower-undid-retraction.md)
- [The follower of a pipe without a commit did not wait for a restore](bugs/pipe-follower-without-a-commit-missed-a-restore.md)
- [The disconnect of a pipelining client did not stop its query](bugs/pipelined-disconnect.md)
- [Small wrong values that reading the planner found](bugs/planner-audit-values.md)
- [A portal kept the time zone of its Describe](bugs/portal-kept-the-zone-of-describe.md)
- [A suspended portal outlived its transaction](bugs/portal-outlives-its-transaction.md)
- [One PostgreSQL session exceeded `--memory`](bugs/postgres-session-buffers.md)
- [A prepared statement read its time literals in the zone of each execution](bugs/prepared-literal-reads-the-current-zone.md)
- [A prepared statement's rows were decoded with their old types](bugs/prepared-statement-columns.md)
- [A default asyncpg pool exhausted the memory for SQL](bugs/prepared-statement-memory.md)
- [Release 0.2.0 panicked on a coordinator's directory of 0.3.0](bugs/previous-release-panicked-on-the-log.md)
- [A purge deleted the files of a running export](bugs/purge-deletes-files-of-running-export.md)
- [The renamed files of a rolled-back worker blocked its repair](bugs/quarantined-files-blocked-the-repair.md)
- [A query alone on an idle cluster waited for its own memory](bugs/query-waits-for-its-own-memory.md)
- [Replies that waited for a slow peer were outside --memory](bugs/queued-replies-outside-memory.md)
- [`max(x / 1e9)` was refused at some round values](bugs/quotient-refused-without-reordering.md)
- [`max(x / 300.0)` was below `min(x / 300.0)`](bugs/quotient-reorders-extremes.md)
- [A rank without a partition was refused over many groups](bugs/rank-without-partition-was-too-large.md)
- [A bounded rank was refused for a medium number of groups](bugs/ranking-of-mid-sized-table-too-large.md)
- [Rare expressions differed from PostgreSQL](bugs/rare-expression-values.md)
- [ADD COLUMN changed the queries of a pinned invoice](bugs/receipt-fails-after-add-column.md)
- [A receipt was lost after its ID was returned](bugs/receipt-lost-in-crash.md)
- [The receipt of a repeated receipt of 0.2.0 did not verify](bugs/receipt-of-repeated-receipt-mismatched.md)
- [The receipt of a slow query could not be verified](bugs/receipt-verify-fixed-timeout.md)
- [A receipt waited twice the documented 200 ms](bugs/receipt-waits-twice-its-delay.md)
- [Coordinators replicated the same receipts endlessly](bugs/receipt-writer-livelock.md)
- [A record that arrived during the scan of ADD COLUMN was not checked](bugs/record-arrived-during-column-check.md)
- [A record was both stored and quarantined](bugs/record-stored-with-its-reject.md)
- [`recover` overrode a running quorum](bugs/recover-overrode-a-running-leader.md)
- [`recover` skipped members that were slow for a second](bugs/recover-skipped-a-slow-member.md)
- [A recovered worker ranked below those that failed their probes](bugs/recovered-worker-ranked-below-failed-probes.md)
- [A recovered catalog ignored copies that had moved](bugs/recovery-ignored-moved-copies.md)
- [A batch that was acknowledged after a recovery lacked its rejects](bugs/recovery-lost-the-rejects-of-a-later-batch.md)
- [Regular expressions missed empty matches, and misread brackets and escapes](bugs/regexp-empty-matches-and-brackets.md)
- [Regular expressions chose other matches and groups than PostgreSQL](bugs/regexp-groups-and-lazy-matches.md)
- [A regular expression with a repeat count timed out](bugs/regexp-repeat-count-timed-out.md)
- [A partition that rejected connections started no search for a driver](bugs/rejected-connections-started-no-driver-search.md)
- [Quarantined records were stored nowhere after the table was created again](bugs/rejects-lost-after-table-is-recreated.md)
- [Rejects were revealed in a dropped table](bugs/rejects-revealed-in-dropped-table.md)
- [A removed worker rejoined after a recovery](bugs/removed-worker-rejoined-after-a-recovery.md)
- [A removed worker stopped the restored coordinators](bugs/removed-worker-stopped-restored-coordinators.md)
- [A repair called the old address of its source](bugs/repair-called-an-old-address.md)
- [A repair waited forever for a stalled target](bugs/repair-waited-for-a-stalled-target.md)
- [A repeated restore deleted the last intact copy of an extent](bugs/repeated-restore-deleted-the-last-copy.md)
- [`--replace` after `--as-new` kept both loads](bugs/replace-after-as-new-kept-both-loads.md)
- [`--replace` did nothing for records that a shorter retention had quarantined](bugs/replace-did-nothing-after-a-longer-retention.md)
- [`--replace` did nothing after a load was continued with corrected options](bugs/replace-ignores-mixed-options.md)
- [`--replace` refused a correction of a load of 0.2.0 with a banner](bugs/replace-refused-old-load-with-banner.md)
- [`--replace` refused a filtered copy](bugs/replace-refuses-filtered-copy.md)
- [`--replace` retracted a load that the file only overlapped](bugs/replace-retracted-an-overlapping-load.md)
- [A piped `--replace` retracted the load of another pipe](bugs/replace-retracted-another-pipe.md)
- [`--replace` retracted another file with the same banner](bugs/replace-retracts-file-with-same-banner.md)
- [`--replace` retracted a load that the file largely overlapped](bugs/replace-retracts-load-with-large-overlap.md)
- [`--replace` retracted a load that shared one row under another header](bugs/replace-took-one-equal-row-for-a-copy.md)
- [`--replace` loaded a corrected file beside the original](bugs/replace-without-a-match.md)
- [Coordinators that a recovery had replaced kept answering](bugs/replaced-coordinators-kept-serving.md)
- [A resumed replacement revealed its rejects in a dropped table](bugs/replacement-revealed-dropped-rejects.md)
- [A replica held incoming appends outside --memory](bugs/replica-appends-outside-memory.md)
- [A resumed node applied the request of a closed connection](bugs/request-of-closed-connection-applied.md)
- [A request whose first field began with `#` was skipped](bugs/request-skipped-as-comment.md)
- [A completed request was applied again after a restore](bugs/request-was-applied-again-after-a-restore.md)
- [Expired rejects that were sent again got 200](bugs/resent-expired-rejects-were-a-duplicate.md)
- [Quarantined records that were sent again were a duplicate](bugs/resent-rejects-were-a-duplicate.md)
- [A leader resigned every 7 s for a member that could not be elected](bugs/resignation-without-a-successor.md)
- [A resigned leader won every election while another coordinator was down](bugs/resigned-leader-won-again.md)
- [A worker's restart during a restore filled the small disks](bugs/restart-during-a-restore-filled-small-disks.md)
- [A restart forgot a corrupt archive](bugs/restart-forgot-a-corrupt-archive.md)
- [A restart loaded old files with the live file's banner](bugs/restart-loads-history-with-same-banner.md)
- [A restart removed the gap of a concatenated file](bugs/restart-removed-the-gap-of-a-concatenated-file.md)
- [A restarted follower skipped files with hexadecimal names](bugs/restart-skips-hexadecimal-names.md)
- [Workers deleted what a restore right after a purge had fetched](bugs/restore-after-purge-lost-copies.md)
- [A restore put both copies in one zone](bugs/restore-chose-one-zone.md)
- [A restore erased the gap of a skipped file](bugs/restore-erased-the-gap-of-a-skipped-file.md)
- [A restore erased a gap that an earlier follower had listed](bugs/restore-erased-the-gap-of-an-earlier-follower.md)
- [A restore failed if one zone could not hold a copy of everything](bugs/restore-failed-on-a-small-zone.md)
- [A restore onto nearly full disks failed after a permanent worker failure](bugs/restore-fails-after-a-permanent-worker-failure.md)
- [A restore's fallback filled one of three equal disks](bugs/restore-fallback-filled-one-disk.md)
- [A restore filled a small disk, so restorable records were purged](bugs/restore-filled-a-small-disk.md)
- [A restore kept choosing a failing worker](bugs/restore-kept-choosing-a-failing-worker.md)
- [A restore lost a rotated file that was empty at the backup](bugs/restore-lost-a-file-that-was-empty-at-the-backup.md)
- [A restore needed space for an extent's logs and their segments at once](bugs/restore-needs-space-for-a-log-and-its-segments.md)
- [A restore published copies that were lost while it ran](bugs/restore-published-lost-copies.md)
- [A restore returned a copy to the same failing worker](bugs/restore-returned-a-copy-to-a-failing-worker.md)
- [After a rollback, a follower stored a file again that 0.2.0 had retracted](bugs/restore-revived-a-legacy-retraction.md)
- [A restore reported too few workers on a coordinator that was not ready](bugs/restore-stayed-on-an-unready-coordinator.md)
- [After reset-time, a restore took an older backup](bugs/restore-took-an-older-backup.md)
- [A restore took the older backup of an abandoned cluster](bugs/restore-took-the-backup-of-an-abandoned-cluster.md)
- [A restore waited twice for one down worker](bugs/restore-waited-twice-for-a-down-worker.md)
- [A longer retention restored a record for which a generated column fails](bugs/restored-record-failed-generated-column.md)
- [The description of a result had no length, precision or scale](bugs/result-columns-had-no-type-modifier.md)
- [A result that fits the driver was refused](bugs/result-was-reserved-twice-on-the-driver.md)
- [A retracted load came back when a paused worker resumed](bugs/retracted-load-comes-back.md)
- [The retry of a retracted batch was told that its records differ](bugs/retracted-retry-misleading-error.md)
- [A retraction erased a stopped follower's position](bugs/retraction-erased-follower-position.md)
- [A retraction hid the files that were rotated after the retracted one](bugs/retraction-hid-later-files.md)
- [After a retraction, every query on an extent was `too_large`](bugs/retraction-made-queries-too-large.md)
- [A retry across an upgrade counted twice](bugs/retry-across-upgrade-counted-twice.md)
- [An identical retry counted twice after ADD COLUMN](bugs/retry-after-add-column-counted-twice.md)
- [A retry counted twice after ADD COLUMN by an earlier release](bugs/retry-after-legacy-add-column.md)
- [A retry after a lost reply reported its second result](bugs/retry-after-lost-reply-misreports.md)
- [A retry stored expired rejects twice](bugs/retry-stored-rejects-twice.md)
- [A retry with another `on_error` counted twice after ADD COLUMN](bugs/retry-with-another-on-error.md)
- [A retry with an ignored or quarantined field counted twice after ADD COLUMN](bugs/retry-with-ignored-field-counted-twice.md)
- [A returning coordinator was ready while far behind](bugs/returning-follower-was-ready-while-behind.md)
- [A parameter that was used twice had another type than in PostgreSQL](bugs/reused-parameter-took-its-type-from-where.md)
- [Revealed batches stayed in the catalog's memory](bugs/revealed-batches-stayed-in-memory.md)
- [Workers deleted the only copies after the coordinators' directories were put back](bugs/rolled-back-coordinators-deleted-moved-copies.md)
- [A worker that was rolled back to the end of a restore deleted intact copies](bugs/rolled-back-worker-deleted-restored-copies.md)
- [A worker that was rolled back to the end of a restore exited if its disk was full](bugs/rolled-back-worker-exited-with-a-full-disk.md)
- [A rolling restart made a writer avoid a whole zone](bugs/rolling-restart-avoided-a-zone.md)
- [A follower mishandled a rotated file that was overwritten in place](bugs/rotated-file-is-overwritten-in-place.md)
- [A cast that rounds or shortens a key of grouping sets was refused](bugs/rounding-cast-of-a-grouping-key-refused.md)
- [Two kinds of a load's tags had one prefix](bugs/row-tags-had-the-prefix-of-end-tags.md)
- [A running `ingest` blocked a restore](bugs/running-ingest-blocked-a-restore.md)
- [A running ingest undid the retraction of its load](bugs/running-ingest-undid-retraction.md)
- [A running worker joined a restored catalog without a check of its copies](bugs/running-worker-missed-a-restore.md)
- [Running workers confirmed copies that they had deleted](bugs/running-workers-confirm-deleted-copies.md)
- [Running workers did not rejoin a catalog with a lower revision](bugs/running-workers-did-not-rejoin-a-lower-revision.md)
- [Files without a common record were taken for copies](bugs/sample-ignored-field-boundaries.md)
- [A second follower took the first one's tag](bugs/second-follower-took-the-tag.md)
- [A second restore of one backup gave a false gap](bugs/second-restore-gave-a-false-gap.md)
- [Row selections and a driver's views were outside --memory](bugs/selections-and-views-outside-memory.md)
- [A separator in a URL moved its numbers into the size](bugs/separator-in-client-value.md)
- [Health checks in two logs stopped a follower](bugs/shared-health-checks-stop-follower.md)
- [A follower lost a short file with a banner](bugs/short-file-with-banner-lost.md)
- [Half a second of connection resets discarded a copy of the catalog](bugs/short-outage-restarted-a-copy.md)
- [A silent zone that had all four drivers failed a query](bugs/silent-zone-with-all-drivers.md)
- [A slow or restarting coordinator made a healthy one exceed `--memory`](bugs/slow-coordinator-exhausted-the-memory-of-another.md)
- [A slow copy of a refused backlog was stored](bugs/slow-copy-of-a-refused-backlog-was-stored.md)
- [A slow machine repeated an exchange, or made a round time out](bugs/slow-machine-repeated-or-failed-a-round.md)
- [A query waited for a machine that held most children of every parent](bugs/slow-machine-with-most-subtrees.md)
- [Some small results of over 100,000 groups are refused](bugs/small-result-of-many-groups-refused.md)
- [Rare forms had other values than in PostgreSQL](bugs/small-value-differences.md)
- [A sorted copy was counted twice](bugs/sorted-copy-counted-twice.md)
- [A stalled upload got 400, and ended its follower](bugs/stalled-body-gets-400.md)
- [Identical connections got different time zones](bugs/startup-setting-order.md)
- [The status omitted dropped tables](bugs/status-omitted-dropped-tables.md)
- [A stopped follower dropped the lines that it had taken from its pipe](bugs/stopped-follower-drops-piped-lines.md)
- [A repeated key of grouping sets with a subquery differed from PostgreSQL](bugs/subquery-in-a-grouping-key.md)
- [A repeated key with a subquery was refused although every grouping set had it](bugs/subquery-key-of-every-set-was-refused.md)
- [A subquery that started with a parenthesis was a syntax error](bugs/subquery-that-starts-with-a-parenthesis.md)
- [A failing subquery under a false `CASE` is an error](bugs/subquery-under-false-case.md)
- [`substring` read two untyped arguments as positions](bugs/substring-of-untyped-arguments.md)
- [A Parquet export stored a sum as text after a join or a set operation](bugs/sum-was-text-in-parquet-after-a-join.md)
- [The build of a summary exceeded a lowered --memory](bugs/summary-build-after-lowering-memory.md)
- [A load's summary counted the records of a dropped table](bugs/summary-counted-a-dropped-table.md)
- [A load's summary counted the records that a rollback had lost](bugs/summary-counted-records-that-a-rollback-lost.md)
- [An interrupted `--replace` stayed listed after another had completed](bugs/superseded-replacement-stays.md)
- [A superseded restore replaced published copies](bugs/superseded-restore-replaced-copies.md)
- [Aggregates of a system relation with over 100,000 rows were refused](bugs/system-relation-input-had-the-row-limit.md)
- [A query of `information_schema.columns` took many times `--memory`](bugs/system-relations-outside-memory.md)
- [A later `regexp_like` or `split_part` did not guard a cast](bugs/text-functions-did-not-guard.md)
- [Two uses of one subquery read different records](bugs/tied-records-differ-between-uses.md)
- [A provisional vote on the layout stopped a follower](bugs/tied-vote-stopped-follower.md)
- [A forward step of the clocks deleted keys and receipts](bugs/time-step-ended-keys-and-receipts.md)
- [A step of the time ended the lookup of legacy batches early](bugs/time-step-ended-legacy-lookup.md)
- [A step of the catalog time ended the day of undo](bugs/time-step-ends-undo-period.md)
- [After a short network fault, a writer avoided the other zone for 30 s](bugs/timed-out-append-kept-a-zone-avoided.md)
- [A node with TLS did not start if its clock was behind](bugs/tls-node-with-a-slow-clock-did-not-start.md)
- [`to_char` of a double or real printed other digits](bugs/to-char-of-floats.md)
- [A driver used the top-k bounds of a table from before a restore](bugs/top-k-bounds-outlived-a-restore.md)
- [A top-k by a rounded total returned other groups](bugs/top-k-by-rounded-total.md)
- [A top-k by sum of few groups took hundreds of rounds](bugs/top-k-of-few-sums-took-hundreds-of-rounds.md)
- [A top-k for each date sent all groups](bugs/top-objects-per-date-send-all-groups.md)
- [A retracted file with a new modification time was a false gap](bugs/touched-retracted-file-was-a-gap.md)
- [A truncated JSON record lost the earlier lines of a followed pipe](bugs/truncated-json-record-lost-earlier-lines-of-a-pipe.md)
- [A truncated record lost the last chunk of a followed pipe](bugs/truncated-pipe-lost-its-last-chunk.md)
- [Two clusters backed up to one location](bugs/two-clusters-shared-a-backup-location.md)
- [Two drains put both copies into one zone](bugs/two-drains-chose-one-zone.md)
- [Two paused drivers failed a query that needed neither](bugs/two-paused-drivers-failed-a-query.md)
- [Two time parameters of pgJDBC were refused or misread](bugs/undeclared-time-parameters.md)
- [An unnest key of two grouping sets was refused](bugs/unnest-key-in-two-grouping-sets.md)
- [`GROUP BY unnest(...)` was refused on a large table](bugs/unnest-key-read-every-record.md)
- [An unnest key with a count of distinct timestamps is refused after expiry](bugs/unnest-key-with-distinct-timestamps-is-expired.md)
- [`unnest` could count a partly expired period](bugs/unnest-selected-expired-period.md)
- [An unpaired surrogate became U+FFFD](bugs/unpaired-surrogate-in-request.md)
- [A worker that no node could call counted as a copy](bugs/unreachable-worker-counted-as-a-copy.md)
- [An unread aggregate failed as a key of finer groups](bugs/unread-aggregate-was-a-key-of-finer-groups.md)
- [An unread aggregate failed in a subquery that runs while it is bound](bugs/unread-column-of-a-materialized-subquery.md)
- [Unread damage counted as a copy after a start](bugs/unread-damage-counted-as-a-copy.md)
- [An unrelated pipe cleared an incomplete load](bugs/unrelated-pipe-cleared-an-incomplete-load.md)
- [A large file of few distinct records was refused as a copy of a small one](bugs/unrelated-repetitive-file-refused.md)
- [A version of a mirrored log got a false gap](bugs/unverified-mirror-version-gets-false-gap.md)
- [A pinned receipt read another table after the upgrade](bugs/upgrade-changed-table-of-pinned-receipt.md)
- [After an upgrade, a resumed load stored the rejects of its first batch twice](bugs/upgrade-doubled-rejects-of-a-first-batch.md)
- [Batches timed out for 7 days after an upgrade](bugs/upgrade-slowed-content-batches.md)
- [`variance` and its relatives rounded their inputs](bugs/variance-rounds-inputs.md)
- [The regular expression of an earlier generated column outlived a timeout](bugs/version0-regexp-outlives-its-timeout.md)
- [Each waiting query repeated the search for a driver, and delayed other searches](bugs/waiting-queries-repeated-the-driver-search.md)
- [A grouped exchange on a wide grid waits for the memory of its own requests](bugs/wide-grouped-exchange-waits-for-its-requests.md)
- [The merge of a wide table exceeded --memory, again after each restart](bugs/wide-table-merge-exceeds-memory.md)
- [A cast to a greater length read another key of grouping sets than in PostgreSQL](bugs/widening-cast-reads-another-grouping-key.md)
- [A window aggregate read the operand of its key](bugs/window-aggregate-reads-the-operand-of-its-key.md)
- [A window function evaluated its arguments for every row](bugs/window-argument-evaluated-for-every-row.md)
- [`WITH TIES` was refused on over 100,000 records](bugs/with-ties-refused-on-many-records.md)
- [Workers ignored a recovered catalog whose IDs had gone back](bugs/workers-ignored-a-recovered-catalog.md)
- [Two workers with one name replaced each other indefinitely](bugs/workers-with-one-name-evicted-each-other.md)
- [A batch during a restore got 404](bugs/write-during-restore-not-found.md)
- [The zone `GMT+00:00` was refused as ambiguous](bugs/zero-offset-refused-as-ambiguous.md)
- [Independent files of Zipfian records were refused](bugs/zipfian-files-refused.md)
- [Zone moves filled a disk, and the leader purged dropped tables](bugs/zone-moves-filled-a-disk.md)
- [Copies stayed in one zone although the other had 40 GB free](bugs/zone-moves-needed-a-fifth-of-a-large-disk.md)
