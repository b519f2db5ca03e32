# 64 nodes with a link each

## The questions, written before the machines were borrowed

[The full-size runs](full-size.md) put four nodes behind each link, and a trainer kept 0.67 of its pace among 8. One machine cannot say what it keeps with a link of its own:
64 trainers of 25 M parameters need about 150 cores, and the simulator's model of links has no TCP and no processors.

1. Does a trainer keep its pace among 64 nodes, against 8, at 1 M and 25 M parameters: calm, and with a node paused, one slow and one lossy? What does the peer keep?
2. At 10 M parameters, do the gaps with no fault (bug 747) and the bias by rank of 0.13 still show?

The smallest cluster for that has 64 training machines of 3 cores, three keepers, and eight simulation machines for the 512 feeders of the second question. The runs with 8 nodes use the same machines.
