# Bug 500: after a joint restart, a denial of a service's own flows reset the connections to it

**Found by** a tester of the fixes (a model).

**How it showed.** The service's host sent first after the restart. At a later denial of its prefix, 3 of 3 allowed connections were reset.

**Cause.** The service's gateway owned those flows, and closed them as denied. The branch then placed new ones at any site.

**Fix.** That of [bug 501](bug-501-service-site-after-a-joint-restart.md): the new flow returns to the recorded site.

**Test.** The cases of `TestFlowToAServiceKeepsItsSiteAfterAJointCrash` in which the service sends first failed without the fix. The script passes.
