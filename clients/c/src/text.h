/* Checks the caller's text. What the feeder could not read is refused here, where somebody can be told. */
#pragma once
#include <stdbool.h>

/* UTF-8 of 1 to MAX_NAME_BYTES bytes. */
bool hr_is_name(const char *text);

/* A name that can stand between quotes in JSON as it is. */
bool hr_is_plain_name(const char *text);

bool hr_is_json_object(const char *text);
