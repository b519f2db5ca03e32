// What an engine needs of ADIOS2 2.12, and its interface for plugins leaves out.
//
// Through that interface alone, an array with a memory selection or from Fortran would arrive scrambled, a
// span would be a null pointer, and Flush would throw. ADIOS2 does not install the headers that have these
// things, so internals.cpp reads them from its objects by their layout. No other file knows that layout.
// journal/adios2-plugin.md has the alternatives.
#pragma once
#include <adios2.h>

namespace headrace_adios2::internals {

// Whether this address is in the ADIOS2 that the plugin was linked to.
bool is_in_our_adios2(const void *address);

// Tries every use of the layout on objects of the plugin's own. Throws a Mistake if this ADIOS2 differs.
void check_layout();

// Supplies the calls that ADIOS2 does not pass on to a plugin's engine. Flush, and Puts of structs, would
// throw, and are made to do nothing. PerformDataWrite would do nothing, though the program may then reuse its
// arrays, and is made PerformPuts. Throws a Mistake if that cannot be done.
void supply_missing_calls();

// Makes BetweenStepPairs() of a plugin's engine say what it would of BP5: true from BeginStep, or from a Put
// outside a step, until EndStep. As it comes, it is always false.
void keep_between_step_pairs();

bool is_column_major(const adios2::IO &io);

// The first in the alphabet after this one, or nothing. AvailableAttributes would make text of every value, and a
// series keeps those of all its iterations.
std::string next_attribute_path(const adios2::IO &io, const std::string &after);

// What a Put is about. The interface has most of it, but makes copies that cost more than a small block does.
struct Selection {
    const std::string &name;
    adios2::ShapeID shape_id;
    const adios2::Dims &shape, &start, &count;
    // Where the block starts in the simulation's array, and that array's size. Both are empty if the block is
    // all of it.
    const adios2::Dims &memory_start, &memory_count;
};
Selection selection(const void *variable);

// Points the span that ADIOS2 has just made for this variable at `memory`, until one is made in another
// `step`.
template <class T> void lend(const adios2::Variable<T> &variable, char *memory, size_t step);

} // namespace headrace_adios2::internals
