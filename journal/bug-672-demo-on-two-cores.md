# Bug 672: the demo can fail on two cores (open, no time)

**Found by** a developer (a model), on two virtual AMD EPYC cores at 02e00df.

**How it showed.** Every run ended as not valid, with over 600,000 packets dropped by the emulator. In a run alone on the machine, both cores were about 98% busy. On 32 cores it passed.
268be96 and a5dadaf failed on two cores too, though beside other runs. 268be96 had passed on two cores of another machine.

**Likely cause,** not traced. The demo's 25 gateways need nearly two cores, and answer late packets with more probes, so it does not recover once it falls behind.

**Test.** None, because the result depends on the machine's speed.
