"""What a version costs a stager, in the shape of a large grid."""
