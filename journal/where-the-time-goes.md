# Where the time goes

## Questions for separate machines

One machine of 32 cores cannot answer these, because its nodes share the cores and one disk.

1. On 60 machines at 50,000 transfers/s with cold accounts, how far is the latency from the hardware's limit, and which stages hold the rest? (60 machines)
2. Does the peak grow at 80% of linear from 15 to 60 machines? It was 58%. (15 machines, then 60)
3. Do the kill of a node, the loss and return of a zone, a zone's power loss and growth keep every answer right at that rate, and what do they cost? (60 machines for the kills, 15 for the power loss and as the start of the growth)
