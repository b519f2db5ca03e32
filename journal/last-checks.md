# The last checks
