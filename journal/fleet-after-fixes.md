# The fleet after the fixes to release 0.9.0

## Questions

One machine holds one metro, and at twice the peak its homes' cores are 90% busy. So only more machines can answer these:

1. Do write epochs, the job runner and voters from the signed table, none of which has left one machine, hold across metros at the peak? Three metros on 26 machines answer that, and rehearse the rest.
2. What does one full metro serve at three and ten times its peak, when its homes have cores to spare? That takes about 12 machines.
3. Is the fleet 99.5% clean at 9,000 requests/s through faults, and what does it serve at 15,000 and 27,000? That takes the 253 machines of [the last run](fleet-faults.md), once.
