/* Walks a TOML text and reports each value with its dotted path, however the tables were written.
 *
 * It reads whatever is valid, and stays within the text on whatever is not. Refusing all that is invalid is
 * left to the run's other processes, which read the same file in Python.
 */
#pragma once
#include "common.h"

enum { TOML_DEPTH = 8, TOML_TEXT_BYTES = 1024 };

typedef struct {
    int depth;
    char keys[TOML_DEPTH][TOML_TEXT_BYTES];
} TomlPath;

/* `value` is a number or a boolean as it was written, and empty for a string. `text` is a string's content, or
 * as much of it as fits. Returns whether it will do. */
typedef bool TomlVisitor(void *context, const TomlPath *path, const char *value, const char *text);

/* Returns 0, or the line at which it stopped. */
int hr_walk_toml(const char *text, TomlVisitor *visit, void *context);
