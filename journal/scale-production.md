# Production's traffic on 50,000 nodes

Questions that one machine cannot answer, written before the runs:

1. On 20 machines: does the sequence run without help, and how many nodes and fetches does a machine carry before its cores, memory or tunnel are full? That sizes the full run.
2. `scenario production` has 480 nodes, whose tables hold much of the mesh. Do its latencies hold when most fetches need a referral, and when 8 seeds meet 6,000 new clients a second?
3. What do joining and probing cost with the tables of 50,000 nodes? Does a block reach the 3,000 nodes of its slot?
4. Is anything lost when 40% of the machines are erased and 60% of the nodes then hang? At which rate does the mesh break, and does it recover?
5. On 20 machines again: how much of the tunnels' cost do links with `envelopes=true` remove, at an MTU of 60,000?
