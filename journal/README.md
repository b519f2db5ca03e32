# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
"Measured before the design" marks figures from short studies made in January 2027 on a 32-core EPYC virtual machine,
before any of this code; trust their ratios only. [bugs.md](bugs.md) lists each bug and what found it.
