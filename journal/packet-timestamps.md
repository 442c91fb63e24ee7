# Arrival times from kernel timestamps

## Problem

Routine packets wait in the socket for up to one tick, and for any length of time while the process is paused. Their age must include that wait, and their delay must not.
The kernel stamps them with `CLOCK_REALTIME`, which can be stepped, while the core uses `CLOCK_BOOTTIME`.

## Options

These were compared by reasoning; only the last was built.

1. Read both clocks for every batch and subtract. A preemption between the two reads shifts the whole batch, and a backward step makes queued packets look young.
2. Compare the offset with the previous one. It misses a step forward and back during one pause.
3. Calibrate the offset once, because NTP slews both clocks alike, and let a timerfd with `TFD_TIMER_CANCEL_ON_SET` report every step. After a step, queued packets get the last time at which their socket was empty. That overstates their age by at most one tick unless the process was also paused, and never understates it. It costs one system call per batch.

The loop also takes its queued API requests before it reads the clock. In the other order, a pause between the two would decide a new request on old measurements.

## Check

The packaged service ran in a QEMU guest (Debian 12, Linux 6.1) in a six-site mesh, while the clock was stepped by +1 h, -2 h and +3 s.
The steps caused no path or uplink event and no loss, and mean round trips stayed between 2.9 and 6.4 ms.
The automated tests cover the conversion rule but step no real clock, because Linux has no namespace for `CLOCK_REALTIME`.
