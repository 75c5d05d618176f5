# The transport between nodes

## Problem

Every round of a query makes one call to every worker. On the test bed that is 1,000 single-threaded processes on 32
cores, each woken from idle for a message of a few hundred bytes. The cost of one such call sets the floor of every latency.

## gRPC or bare frames

The design's model results (not measured here) for an empty round through 1,000 processes on 16 cores: gRPC with defaults 26 ms,
tuned with one stream per peer 12 ms, bare length-prefixed TCP 8 ms. A 1.6 GB exchange took 0.82 s on tuned gRPC and 0.40 s on bare TCP.
Tuned gRPC already means multiplexing, cancellation and errors by hand inside one stream, so gRPC would have supplied only framing and flow control. We did not build it.

What we built is a 14-byte header with a CRC-32C, on one connection per peer and lane. `BenchmarkTreeRound -tree-fan-out 31`
(993 processes, 150-byte requests, 200-byte replies, 32 cores shared with other work) gave a p50 of 5.0 ms and a p99 of 13.9 ms in one run, and 12.0 and 29.5 ms
in another while the machine was busy. With 40 rounds in flight the same runs made 388 and 241 rounds/s.

## What each technique gains

Wall time was too noisy to compare: the same variant ran at 1.8 and 3.5 ms in consecutive runs. So we ran all variants at the same time, and compared the CPU time of
the whole process tree of `shardstat bench --workers 40 --records 2000 --queries mode --count 1500`. Each row removes one technique.

| Variant | CPU seconds, three runs | Against the first row |
|---|---|---|
| All techniques | 28.7, 31.5, 27.6 | |
| Ordinary system calls instead of raw ones | 33.7, 37.5, 33.3 | +19% |
| A writer goroutine instead of a write by the caller | 33.4, 37.3, 32.5 | +18% |
| A new goroutine per call instead of 4 idle ones with grown stacks | 31.9, 34.6, 31.1 | +11% |

The writer goroutine of the third row also makes an ordinary system call, so its loss overlaps with the second row's.
On the bare 993-process tree, raw calls took 94 and 92 CPU seconds, and ordinary ones 149 and 148.

A profile of the tree is flat: 65% kernel, of which half is context switches and wake-ups, and no function of ours above 1%. There are 1.6 context
switches per call. An echo within one single-threaded process takes 19 µs and 6 allocations, and 22 µs with TLS; 1 MiB echoes run at 2.0 GB/s, and 0.6 GB/s with TLS.

We considered skipping the read that returns `EAGAIN` after each frame. With edge-triggered polling that can miss a FIN that arrives with the data, and
the profile shows little to gain, so we did not.

## Raw system calls: a wrong guess

Go's monitor thread sleeps while a process is idle, and an ordinary system call wakes it. That is a second thread scheduled for each message, and raw calls avoid it.

We first turned raw calls on for every single-threaded process, expecting that a long handler would still be preempted soon. It is not: the monitor
thread does the preempting and the network polling, and sleeps until the next timer. With a handler that spins for 400 ms, a concurrent call took
350 ms in 3 of 3 trials, against 17 and 18 ms when the long call arrived through an ordinary read. That would put cheap queries and cancellations behind a long scan.

Raw calls are therefore off by default. A single-threaded worker turns them on while its segments total at most 256 MiB, which keeps its scans short, and checks that every 10 s.
The bulk lane always reads with ordinary calls. A ticker that keeps the monitor awake would cost an idle worker more than raw calls save a busy one; we did not measure it.

## Dead and paused peers

- A caller never blocks in a write. What the kernel does not take at once goes to a goroutine, and a canceled request that is still queued is removed, so a paused peer holds one frame of ours.
- The callee answers a cancellation at once, without waiting for the handler. Every call thus gets exactly one answer, which makes the byte count exact, and a cancellation doubles as a
  ping. After 10 s without a byte in reply, the next call replaces the connection. No timer runs per connection.
- `TCP_USER_TIMEOUT` covers a path that stops acknowledging. Keep-alive starts only after 2 minutes, because 1,000 workers have about 10^5 connections.

## The bandwidth limit

One token bucket per direction, with a burst of 2 ms. If every connection reserved its next chunk in one queue, a small frame would wait for one chunk per busy
connection: 128 ms behind 64 of them, by calculation. Instead each class of connection reserves one chunk at a time, and a transfer of up to 2 KiB skips the queue.

`BenchmarkLimitedLink`, with 32 bulk senders saturating a 100 Mbit/s node, on a machine with a load average of 100: small calls took 0.5, 1.5 and 1.8 ms on average, and the link carried
94.9, 94.6 and 92.0 Mbit/s. A process that is descheduled for longer than the burst loses that time, where a real interface would go on draining its queue. The limit errs on the slow side.

Against `tc`: a 25 MB upload to a worker, whose ideal time at 100 Mbit/s is 2.000 s, took 2.010, 2.012 and 2.016 s through the built-in limit. Through `tbf` at the same rate and burst,
with an MTU of 1,500, it took 2.136, 2.150 and 2.137 s. `tbf` also counts headers and, on loopback, the acknowledgements, so the built-in limit is 6% more generous than that link.
