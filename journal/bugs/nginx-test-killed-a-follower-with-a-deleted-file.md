# The nginx test killed a follower that had not finished a deleted file

- **Found by:** a model developer, in 1 of 15 runs of `TestFollowNginxThroughRotationsAndKills/olddir` on a loaded machine.
- **How it showed:** Every request was stored once, but a gap was listed.
- **Cause:** The test was wrong. A restarted follower recorded that the rotation had deleted a file with unread lines, and then waited for a load of its killed predecessor. The test killed it after a second, and a gap is the documented result.
- **Fix:** After a rotation that deletes the file of a running follower, the test waits until a poll that has stored later requests has finished. Its assertions are unchanged, and kills still occur during traffic and rotations.
- **Test:** The same.
- **Cost:** Two more polls after each such rotation.
