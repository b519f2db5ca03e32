# The sweep of damaged disks
