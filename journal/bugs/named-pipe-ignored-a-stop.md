# A follower of a named pipe ignored SIGTERM

- **Found by:** a model tester of the loader.
- **How it showed:** `ingest --follow FIFO` still ran 20 s after SIGTERM, if no writer had opened the pipe.
- **Cause:** The command's handler consumed the signal, and `os.Open` waits for a writer whatever the context.
- **Fix:** A named pipe is opened in a goroutine, which the loader abandons when its context ends. That also covers `ingest FIFO`. With `O_NONBLOCK`, the wait for a late writer would depend on the system's `poll`.
- **Test:** `TestCanceledLoaderDoesNotWaitForTheWriterOfANamedPipe`.
- **Cost:** One `stat` for each input.
