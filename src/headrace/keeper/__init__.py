"""Membership, closing rounds, and everything durable."""
