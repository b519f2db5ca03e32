/* How a call fails: it returns a status, and leaves one sentence for its thread to read. */
#pragma once
#include "headrace.h"

__attribute__((format(printf, 2, 3))) headrace_status hr_fail(headrace_status status, const char *format,
                                                              ...);
headrace_status hr_no_memory(void);

#define TRY(call)                                                                                            \
    do {                                                                                                     \
        headrace_status tried = (call);                                                                      \
        if (tried != HEADRACE_OK) return tried;                                                              \
    } while (0)

/* This close is a handler's, under which any lock may be held: so it must take no memory and start no thread. */
extern _Thread_local bool hr_is_in_handler;
