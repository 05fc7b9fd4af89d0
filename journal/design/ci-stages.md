# The order and cost of the CI stages

**Problem.** `.ci/run` built two sanitizer trees and ran clang-tidy beside the tests of real processes, under `nice`, which limits neither
memory nor writeback. It built 14 release binaries, took about 30 minutes and printed no stage's time. Three of five runs failed, each on another test.

| Option | Result |
|---|---|
| Keep the stages side by side | Rejected without a trial: the overlap is a suspected cause of the failures. |
| Run them in sequence | Chosen. clang-tidy then adds its whole time, about 28 s for `node/shard.cpp` alone. |
| Run clang-tidy only on changed files | Rejected: a changed header can break a file that did not change. |
| Skip a file that has passed with identical flags, checks and included files | Chosen (`scripts/run_clang_tidy.py`). Two files took 27.9 s at first and 0.5 s afterwards. A failure is never cached. |
| More pytest workers | One for every three cores instead of four. With 12 workers on 32 loaded cores, 1,311 tests took 724 s, and none failed on timing. |
| A precompiled header | Not used in CI, because it hides missing includes. On a loaded machine `node/shard.cpp` took 23 s with g++ `-O2`, 18 s with clang `-O1`, 16 s with the header too, and 10 s with the header and `-O0`. |

**One rare failure was a product bug.** `test_connections_beyond_the_limit_are_closed` timed out once under load. Each event loop compared the node's connection
count with `max_connection_count` and raised it afterwards, so two loops could both admit the last connection. They now reserve it in one atomic step.
That cause was found by reading; the race has no deterministic test.
