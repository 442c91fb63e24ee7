# The threads of a real hub

## The question

With 3,000 real processes, `dc-midwest` [stays 0.8 s behind](real-processes-after-bounded-search.md) after its trunk fails, on a machine with idle cores.
Which thread is the limit, and what does it do? The simulator charges neither locks nor computation, and one machine holds under 900 processes, so this takes 48 machines with 8 cores.
