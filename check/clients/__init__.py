"""The ranks and trainers of a checked run: ordinary scripts that write down all that they do and see."""
