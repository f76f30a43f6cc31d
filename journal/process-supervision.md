# Supervising thousands of processes without a daemon

## Problem

`devnet down` must stop a process that a user restarted from its `argv` under a new PID, and must
never signal an unrelated process. With `pid_max` at 32,768 and thousands of multithreaded nodes,
PIDs wrap within one test run. Devnets must also not take each other's addresses while one is stopped.

## Finding processes

These options were compared on paper; only the last was built.

| Option | Drawback |
| --- | --- |
| PID and start time from the manifest | Misses restarted processes, and all of them if the supervisor dies before writing the manifest |
| A PID file in each data directory | Counts toward the cap, and fault tests replace or empty that directory |
| A shutdown request over HTTP | A paused process does not answer |
| Scan the process table for the role and `--data-dir` | Reads every process's command line |

On Linux the signal goes through a pidfd that is opened before the command line is checked again.
Two details would otherwise break an immediate restart: an exiting process loses its command line
before it closes its sockets, and its main thread can be a zombie while other threads hold its
files. `down` therefore waits until the process is gone or is a zombie with one thread.

## Detecting failures

`os.Process.Wait` blocks one thread per child, which would add 2,000 tasks for 2,000 nodes. One
goroutine per batch of children waits for SIGCHLD and polls them with `WNOHANG` instead.

Once the manifest exists, users kill processes on purpose. A child that exits with an error fails the
start; one that a signal ended fails it only if publishing stalls.

## Starting many processes

The first version started children one by one, on the wrong guess that this is cheap. On an already
loaded 32-core machine, 2,000 nodes took 57.5 s until 512 small blocks were saved, and printed
nothing for the 50 s in which processes started. Children now start 32 at a time, with progress; that
version has not been timed at this size. At 2,000 nodes, `status` took 0.26 s and `down` 3.0 s, and a
node had 8.5 threads on average.

## Addresses

Probing for unused ports cannot see a stopped devnet, and a machine-wide registry needs cleaning up
when a directory is deleted. A random /16 and port give 254 × 22,000 = 5.6 million blocks, so two
devnets collide with probability 2 × 10⁻⁷ and no shared state.

A volunteer's default ports are found by retrying the real bind. Probing first would give nodes that
start together the same port.
