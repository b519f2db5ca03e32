/* Starts the process that keeps a ring for the next feeder, as ring/holder.py does. */
#pragma once
#include "handover.h"

/* Returns whether it has begun an errand. */
bool hr_start_holder(Handover *handover, bool is_closing);
