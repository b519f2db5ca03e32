# A feeder joins few puts a second (2120, still open)

**Found by** independent review and testing.

**How it shows.** With 64 boxes of 16 x 16 cells a node, in pairs, at ten steps a second, feeders fall behind, and 13,189 of 32,000 tiles were dropped as `ring_full`.

**Two causes.** Each put is assembled alone. And once boxes took half of a ring, every tick walked all waiting assemblies for each ring, so a feeder that was behind became slower still.

**What is mended.** Each history counts the puts that need each of its steps, so neither a tick nor the marks walk the assemblies.

**What is not.** On the simulator's feeders a put of that load takes 5.1 ms, its lender's part included, and the load allows 1.6. The profile is flat: for each put, 18 boxes are held against its one tile, and 12 pieces are read, sent and pasted one by one. To assemble a rank's puts of a step together would save most of the former and none of the latter, so by my reckoning about half. The pieces of many boxes must be read and pasted by one call too. That was not built.
