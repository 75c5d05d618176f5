# Admitting writes

## Problem

A replica delays its reply to an append while indexing is behind, but for at most 1 s and 1 µs per byte, since the writer takes a longer delay for a hung disk.
Each extent thus had a minimum rate. With 200 shards on two one-thread workers, the backlog reached 4.0 GiB in 45 s, and a query failed after 30 s.

## Options

| Option | Outcome |
|---|---|
| Delay the reply without a timeout | Rejected on paper. The writer could not tell it from a hung disk, and each new shard would still add a group. |
| Refuse the append above a limit | Kept only as the last limit, at three quarters of `--memory`. The writer sends the whole group again every 100 ms, and abandons its extent after 10 s. |
| Wait until the backlog is under a limit | Rejected on paper. All waiters would then send at once, and after a restart live traffic would wait for all recovered logs. |
| **Wait before the append, for credit that the indexing earns** | Kept. The same load had a backlog of 131, 151 and 132 MiB after 15, 30 and 45 s, and the query took 1.1 s. |

The reply to an append says whether its worker requires admission. Only then does the writer ask, for every extent on that worker, so a healthy cluster has no further message.
Above the limit each indexed byte earns half a byte of credit. The backlog therefore shrinks, and small writes go on meanwhile. A refusal after 10 s costs no extent, since nothing was sent.

## Order of the waiters

They are served in the order of their finish tags, as in fair queuing. The first version took the tag of the last admitted group as the virtual time.
Forty equal groups that arrive together have one tag, so a small batch then waited for all of them, and got a 429 in the test. The virtual time now advances by a group's size divided by the number of waiters.

With the load of 200 shards and a query every 2 s, each query took at most 1.7 s. A live writer's batches took 0.06 s in the median, and at most 3.9 s.

## Faults

If the backlog has not shrunk for 5 s, all waiters are admitted. Their appends then find a hung disk as they did before, or reach the last limit, and the writers move to other workers.
Prebuilt batches need no indexing, and do not wait. Their merges still have only the delay of the reply.
