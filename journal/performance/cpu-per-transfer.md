# CPU time and log bytes per transfer

## Problem

At the peak of 9 nodes, a transfer costs about 175 µs of CPU, and the target is 120. A Prepare was encoded twice, each replica decoded a Lock twice,
and the log took 1.7 KB per transfer and replica for 0.6 KB of keys and values.

## Where the time goes

```sh
go test ./internal/harness/commitbench -run '^$' -bench . -benchtime 200000x -rate 120000 -loop-interval 500us -cpuprofile cpu.out
```

This runs the nine nodes without sockets or syncs. On a quiet machine its loops take 105 µs per transfer, and its stores 30 µs in the background.
The rest of the 175 µs is the kernel and the client's stream.

| Part of the loops | Share |
|---|--:|
| Apply on three replicas, with the write buffer | 40% |
| Evaluation at the leaseholders | 20% |
| The coordinator, with its responses and resolutions | 20% |
| Encoding, copying and routing of messages, and the log | 20% |

No function has over 3% except `memmove` (6%) and the prefetch instruction (17%), which stalls on a TLB miss. The same binary took 177 µs instead of 105 while
other programs used the machine's shared cache. So the loops are bound by memory, not by instructions.

## Steps

Each row adds to the previous one. The five binaries ran at the same time, three times, so that they shared the machine's noise. Cells are the loops' µs per transfer.

| Step | Commit | µs | Bytes sent per transfer |
|---|---|---|--:|
| Before | d202974 | 103, 112, 116 | 4,822 |
| A shorter Lock, and one decoder instead of two | 754fd32 | 105, 109, 118 | 4,427 |
| The leaseholder copies the received Prepare | 195de7a | 105, 110, 118 | 4,427 |
| A Lock of one put is resolved without decoding | 18f7adf | 104, 107, 119 | 4,427 |
| Prefetch of the next free object, and of a batch's calls | 49cb30f | 102, 104, 109 | 4,427 |

`parakv bench --local --rate 0 --duration 7s` on an idle machine could not separate the first commit from the last. Its host took up to 9 cores, and the
quietest run of each committed 128,900/s at 176 µs and 128,800/s at 177 µs.

## Wrong guesses

- **That encoding and decoding were the cost.** The decoder's 250 ns per Lock were probably its first access to the entry, which any reader pays. The hand-written
  decoder gained nothing and is gone. The second and third steps gain nothing measurable either.
- **That fewer groups would raise the peak,** because a transfer then needs 5.4 Prepares instead of 6.6. With `--groups 9`, half of the loops lead nothing, and the quietest run committed 101,800/s.

## Not built

| Option | Estimate | Reason |
|---|---|---|
| A follower applies a Lock together with its Resolve | 7% of the CPU | It would apply 30 ms late or more, which a failover must first make up |
| A short record key in each Lock | 9% of the log | The client chooses it without the directory, so a prefix may be in another range |
| Compression of entries | Up to 25% of the log | Mostly the benchmark's run ID, which real keys lack |

The target of 120 µs would need the loops and the stores together to take about 80, where they take 135.
