# A restored cluster's consumers joined the source's Kafka group

- **Found by:** a model tester.
- **How it showed:** Each cluster got two of four partitions, and stored 50 of 100 new messages. No consumer reported an error.
- **Cause:** The random part of the group's name is a follower mark, and a backup included all marks.
- **Fix:** A backup omits that mark, a restore ignores it in earlier backups, and the target keeps its own.
- **Test:** `TestRestoreNeverTakesTheKafkaGroupOfTheBackup`.
- **Cost:** A consumer reads the name at its start, so it needs a restart to join the group of a new cluster at the same address. Two clusters that an earlier release has left with one name need `--group`.
