"""The machines of a checked run, the processes on them, and what the operating system says of those."""
