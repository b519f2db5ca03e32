#include "status.h"

#include <stdarg.h>
#include <stdio.h>

static _Thread_local char message[1024];
_Thread_local bool hr_is_in_handler;

headrace_status hr_fail(headrace_status status, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(message, sizeof message, format, arguments);
    va_end(arguments);
    return status;
}

headrace_status hr_no_memory(void) {
    return hr_fail(HEADRACE_NO_RESOURCES, "This rank is out of memory: raise the limits in `ulimit -a`.");
}

const char *headrace_message(void) { return message; }
