# A rotated file with only a banner hid a gap

- **Found by:** a model tester of the loader.
- **Symptom:** A follower's file was deleted with 50 unread lines, and no gap was listed.
- **Cause:** Any file with the load's fingerprint stood for its file.
- **Fix:** The file must agree with a checkpoint after the banner.
- **Test:** `TestRotatedFileWithOnlyABannerHidesNoGap`
