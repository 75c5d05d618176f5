# A restart loaded old files with the live file's banner

- **Found by:** a model tester of the loader.
- **Symptom:** The second start stored the rotated files that the first had left out.
- **Cause:** The live file's load counted as theirs.
- **Fix:** A load counts only if a checkpoint after the banner agrees.
- **Test:** `TestRestartOmitsHistoryWithTheSameBanner`
