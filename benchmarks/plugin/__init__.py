"""What a step of very many Puts costs through the ADIOS2 plugin."""
