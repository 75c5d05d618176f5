# The baseline commit

The baseline is commit `ac240a30e2742d537caa23514299537796b2b230`. It is the first commit on which
`shardstat demo` and `shardstat bench` ran the main job from start to finish with every answer checked. Later versions are measured against it.

To time it with the current harness, let the current `bench` start the old executable:

```sh
git worktree add /tmp/baseline ac240a3 && (cd /tmp/baseline && go build ./cmd/shardstat)
shardstat bench --binary /tmp/baseline/shardstat --workload analyst --queries analyst
```
