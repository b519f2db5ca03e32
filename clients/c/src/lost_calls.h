/* The note of a rank's calls of headrace_forget. ring/lost_calls.py says what it is for. */
#pragma once
#include "settings.h"
#include "writer.h"

/* Notes the calls that the ledger may lack, and that have no note yet. Returns whether there were any. */
bool hr_note_calls(const Settings *settings, Writer *writer);
