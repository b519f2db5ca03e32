"""Teams under FSDP2, against PyTorch's hybrid sharding."""
