# The schedule of CI, and what made it fail at random

## Problem

A run took 1,921 to 2,151 s on 32 cores, against a target of 1,200 s, and one run failed in two tests although the code was right. [ci-stages](ci-stages.md) has the earlier order.

## Duration

| Finding | Change |
|---|---|
| The process tests take 9,200 s in total. Sampled over one run, their workers and nodes used a third of a core for each worker. | 16 workers instead of 10 |
| The two longest tests (130 s each) were not in `tests/slow_tests.txt`, so they started late. | The list is rebuilt from measured times. |
| Under ASan, ctest took 442 s for 2,930 s of work. Two loops over seeds took 440 s and 350 s. | The same seeds are split into 3 and 4 tests. |
| Lint, models, mutations and both ctest runs ran one after another, each with an idle tail. | They run beside each other. One compiles at a time, and the simulator runs under `nice`. |

Running those stages beside the process tests would hide them entirely. It was not tried, because real processes have timeouts.
The fuzzers also run alone: their budget is time, so a busy machine would weaken them. No change was timed by itself, because the machine was never idle.

## Random failures

The process suite was repeated with 8 workers at load averages of 75 to 300.

| Test | Cause | Change |
|---|---|---|
| A refused join of a wrong build | [Bug 5601](../bugs/bug-5601-refused-join-leaves-files.md) in 1.5.0, whose leftover this build refused | The node formats such a directory. |
| The rollback of a divergent build: 21 of 40 runs failed | The first guess was a bug of 1.5.0. In fact `stored_bytes` becomes the compressed size from format 6, once the files are measured. | The test runs in format 5: 0 of 32 failed. |
| The memory of incomplete handshakes: 17 MiB once, usually 12 to 14 | Probably the spread of handshakes over the threads' arenas of malloc | One arena (11 or 12 MiB), and a limit of 15 MiB instead of 16 |
| A member of five learns of a clone: once | The test killed a peer before the clone had its proof. | It waits until each peer has stored the clone's generation, and for a further append. |
| A delayed batch: it passed, but took 124 s | The revert of an idle group waits for a quiescent heartbeat, which is twice the `failure_timeout` of 60 s. | The fixture reverts before it creates the topic. |

Three stages drew new inputs in each run or for each commit: the property tests, the fuzzers and the mutation sample. CI now fixes all three.
The cost is that successive runs no longer explore, so `make test-mutations` and longer fuzzing must be run separately.

Sharding `vsr_test` had silently disabled its check that every probe is reached, because that check needs all tests in one process. The optimized build no longer shards it.
