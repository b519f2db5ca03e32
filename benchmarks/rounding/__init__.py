"""What rounding on the wire costs in held-out loss."""
