/* The arrays of a cut kind that are not on its mesh: those that are `shared`, and the `particles`. */
#pragma once
#include "fields.h"

headrace_status hr_check_uncut_names(const headrace_declaration *declared);

Role hr_role_of(const headrace_field *given, const headrace_declaration *declared);

/* Leaves only the mesh's arrays in `list`, and checks the shared ones. */
headrace_status hr_set_uncut_aside(Fields *fields, const headrace_declaration *declared);

/* Once the mesh's arrays have the axes that are cut first. */
headrace_status hr_check_particles(Fields *fields, const headrace_declaration *declared);
