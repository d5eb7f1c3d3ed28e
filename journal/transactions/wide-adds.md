# Maximums and 128-bit adds

**Problem.** Amounts beyond 64 bits needed a locking read, which allowed 139 transfers/s with a shared fee account. An add had no upper bound.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where the width lives | Every delta, bound and base is an `int128.Int`. The 64-bit range is an ordinary pair of bounds, so both widths commute under the existing rule | A second kind of counter: it would repeat the bounds, the delta list and the checkpoint code, and the two kinds would conflict. `math/big`: it allocates on the transfer's path |
| The stored format | A value within 64 bits keeps its varint. Any other follows `80 00`, a form of zero that no encoder writes | A flag in the write's tag, which has no free bit and would not cover deltas and bases |
| The delta in the API | `Operation.value`, which earlier nodes refuse for an add | A new field: an earlier node would ignore it, add 0 and commit |

No gate is needed, because this release starts at cluster version 1 and earlier binaries refuse its data. An earlier node does ignore `maximum`.

**Cost.** A held delta grows from 16 to 24 bytes. `BenchmarkTransfer` took 195, 191, 173 and 177 µs of CPU per transfer before, and 215, 189, 166 and 148 after,
alternating on a busy machine. That shows no difference, and cannot resolve one of a few percent.

**What the tests found.** `Prepare.CountBytes` was no longer an upper bound, because four wide integers exceed the overhead of an item.
The enumeration of outcomes expected a rejection when no outcome lies between an add's two bounds. The lock table knows only the lowest and
the highest outcome, and makes that add wait, which is safe. The model now rejects only if all outcomes lie on one side.

One limit went away: the deltas of a transaction on one key had to sum within 64 bits, and now within 128.
