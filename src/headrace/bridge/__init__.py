"""Reads an ADIOS2 SST stream, or an openPMD series over SST, into a run. bridge.py joins the parts."""
